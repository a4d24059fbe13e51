package roost.scan;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.join.Batches;
import roost.scan.joined.People;
import roost.scan.ploidy.CohortSexes;
import roost.scan.table.Table;
import roost.scan.table.TableOptions;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;
import roost.scan.text.SampleName;
import roost.scan.vcf.Sexes;
import roost.scan.vcf.VcfHeader;

/** The distinct headers of a job's files, numbered, and matched with the table. Immutable. */
final class SampleLists implements Batches {
  /** A header, and one file that has it. */
  record Listed(VcfHeader header, String path) {}

  private interface RowFinder {
    int[] rowsOf(int list, List<String> names, String path) throws IOException;
  }

  private static final class Matched {
    private final int[] rows;
    private final long batch;

    Matched(int[] rows, long batch) {
      this.rows = rows;
      this.batch = batch;
    }
  }

  private final long[] digests;

  /** An open hash table by digest, of each list's number plus one. Every record is looked up. */
  private final int[] slots;

  private final List<Matched> matched;
  private final BitSet inBoth = new BitSet();
  private final BitSet genotyped = new BitSet();
  private final CohortSexes sexes;

  /** For each list, the rows that --keep and --remove have taken from it. */
  private final List<int[]> leftOut = new ArrayList<>();

  private final int strangers;
  private final int[] batchOfList;
  private final int batches;

  /** Writes what {@link #of} reads. */
  static void write(List<Listed> lists, OutputStream out) throws IOException {
    ByteWriter bytes = new ByteWriter().putVarint(lists.size());
    for (Listed list : lists) {
      bytes.putLong(list.header().digest()).putSized(Bytes.of(list.path()));
      list.header().sexes().write(bytes).putSized(list.header().sampleIds()).view().writeTo(out);
      bytes.clear();
    }
  }

  /** For a job without a table. Made once on each machine. */
  static People everyone(TaskContext context) throws IOException {
    return context.shared(People.class, () -> new People(namesOf(context)));
  }

  private static List<People.Listed> namesOf(TaskContext context) throws IOException {
    List<People.Listed> lists = new ArrayList<>();
    try (InputStream gathered = context.gathered()) {
      ByteReader in = new ByteReader().open(gathered.readAllBytes(), 0);
      for (int left = in.getCount(); left > 0; left--) {
        var _ = in.getLong();
        String path = in.getSized(new Bytes()).toString();
        var _ = Sexes.read(in);
        List<String> names = VcfHeader.split(in.getSized(new Bytes()));
        lists.add(new People.Listed(path, names.stream().map(SampleName::decode).toList()));
      }
    }
    return lists;
  }

  /** Matches the gathered lists once on each machine. */
  static SampleLists of(TaskContext context, Table table, String tablePath) throws IOException {
    People everyone = tablePath.equals(TableOptions.EVERYONE) ? everyone(context) : null;
    if (everyone != null && everyone.count() != table.rows()) {
      throw new BadInputException(
          "Some samples' ids can't be told apart in a table, as when they start or end with spaces. Rename them.");
    }
    RowFinder finder =
        (list, names, path) -> everyone == null ? table.rowsOf(names, path) : everyone.rowsOf(list);
    return context.shared(
        SampleLists.class,
        () -> {
          try (InputStream in = context.gathered()) {
            return new SampleLists(
                new ByteReader().open(in.readAllBytes(), 0), table, tablePath, finder);
          }
        });
  }

  private SampleLists(ByteReader in, Table table, String tablePath, RowFinder finder)
      throws IOException {
    String[] paths = new String[in.getCount()];
    Bytes[] ids = new Bytes[paths.length];
    List<Sexes> given = new ArrayList<>();
    digests = new long[paths.length];
    slots = new int[4 * Integer.highestOneBit(paths.length | 1)];
    for (int list = 0; list < paths.length; list++) {
      digests[list] = in.getLong();
      slots[slotOf(digests[list])] = list + 1;
      paths[list] = in.getSized(new Bytes()).toString();
      given.add(Sexes.read(in));
      ids[list] = in.getSized(new Bytes());
    }
    Set<String> strangerIds = ConcurrentHashMap.newKeySet();
    Set<String> strangerNames = ConcurrentHashMap.newKeySet();
    try {
      matched =
          IntStream.range(0, ids.length)
              .parallel()
              .mapToObj(
                  list -> {
                    List<String> names = VcfHeader.split(ids[list]);
                    try {
                      return match(
                          names,
                          finder.rowsOf(list, names, paths[list]),
                          table,
                          strangerIds,
                          strangerNames);
                    } catch (IOException e) {
                      throw new UncheckedIOException(e);
                    }
                  })
              .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    strangers = strangerIds.size();
    long[] hashes = matched.stream().mapToLong(list -> list.batch).distinct().sorted().toArray();
    batches = hashes.length;
    batchOfList =
        matched.stream().mapToInt(list -> Arrays.binarySearch(hashes, list.batch)).toArray();
    int[] lastSeen = new int[table.rows()];
    Arrays.fill(lastSeen, -1);
    for (int list = 0; list < paths.length; list++) {
      for (int row : matched.get(list).rows) {
        if (row == Table.NO_ROW) {
          continue;
        }
        if (lastSeen[row] == list) {
          throw new BadInputException(
              "%s has sample %s twice, by its IID and by its FID_IID. Remove one of the columns."
                  .formatted(paths[list], table.shownId(row)));
        }
        lastSeen[row] = list;
        inBoth.set(row);
      }
    }
    if (inBoth.isEmpty()) {
      throw noOverlap(strangerIds, table, tablePath);
    }
    table.checkLists(inBoth, strangerNames);
    sexes = new CohortSexes(given, rows());
    genotyped.or(inBoth);
    genotyped.and(table.chosen());
    for (int[] rows : rows()) {
      leftOut.add(
          Arrays.stream(rows).filter(row -> row != Table.NO_ROW && !genotyped.get(row)).toArray());
      Arrays.setAll(
          rows, i -> rows[i] == Table.NO_ROW || genotyped.get(rows[i]) ? rows[i] : Table.NO_ROW);
    }
  }

  /** Files with the same people are one batch, however each spells them. */
  private static Matched match(
      List<String> names,
      int[] rows,
      Table table,
      Set<String> strangerIds,
      Set<String> strangerNames) {
    List<SampleName> strangers =
        IntStream.range(0, rows.length)
            .filter(column -> rows[column] == Table.NO_ROW)
            .mapToObj(column -> SampleName.decode(names.get(column)))
            .toList();
    Map<String, Long> uses =
        strangers.stream().collect(Collectors.groupingBy(SampleName::id, Collectors.counting()));
    long batch =
        Arrays.stream(rows)
            .parallel()
            .filter(row -> row != Table.NO_ROW)
            .mapToLong(row -> Names.hash(table.uniqueId(row)))
            .sum();
    for (SampleName stranger : strangers) {
      String id = uses.getOrDefault(stranger.id(), 0L) > 1 ? stranger.joined() : stranger.id();
      strangerIds.add(id);
      strangerNames.add(stranger.encode());
      batch += Names.hash(id);
    }
    return new Matched(rows, batch);
  }

  private static BadInputException noOverlap(Set<String> ids, Table table, String tablePath) {
    return new BadInputException(
        ids.stream()
            .min(String::compareTo)
            .map(
                id ->
                    "None of the %d samples of the VCF files, such as '%s', is in %s, whose first id is '%s'. Ids must match exactly."
                        .formatted(ids.size(), Names.shown(id), tablePath, table.shownId(0)))
            .orElse("The VCF files have no samples, so there is no call to test. Check --input."));
  }

  private int slotOf(long digest) {
    int slot = (int) digest & (slots.length - 1);
    while (slots[slot] != 0 && digests[slots[slot] - 1] != digest) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  @Override
  public int numberOf(long digest) {
    int list = slots[slotOf(digest)] - 1;
    if (list < 0) {
      throw new IllegalStateException("a record refers to a header that no map posted");
    }
    return list;
  }

  /** The label of a list's records. */
  long digest(int list) {
    return digests[list];
  }

  /** For each list, the table's row of each of its columns, or {@link Table#NO_ROW}. */
  List<int[]> rows() {
    return matched.stream().map(list -> list.rows).toList();
  }

  /** The lists whose files have any of these rows, whatever --keep and --remove say. */
  BitSet listsWithAny(BitSet rows) {
    BitSet lists = new BitSet();
    for (int list = 0; list < matched.size(); list++) {
      IntStream all =
          IntStream.concat(Arrays.stream(matched.get(list).rows), Arrays.stream(leftOut.get(list)));
      lists.set(list, all.anyMatch(row -> row != Table.NO_ROW && rows.get(row)));
    }
    return lists;
  }

  @Override
  public int samples(int list) {
    return matched.get(list).rows.length;
  }

  @Override
  public long batch(int list) {
    return batchOfList[list];
  }

  @Override
  public int count() {
    return batches;
  }

  CohortSexes sexes() {
    return sexes;
  }

  /** The table's rows that some file has. */
  BitSet inBoth() {
    return inBoth;
  }

  /** Those of them that --keep and --remove leave. The lists have no others. */
  BitSet genotyped() {
    return genotyped;
  }

  int genotypedAmong(BitSet rows) {
    BitSet both = (BitSet) rows.clone();
    both.and(genotyped);
    return both.cardinality();
  }

  /** How many distinct samples of the files the table lacks. */
  int strangers() {
    return strangers;
  }
}
