package roost.scan;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Reducer;
import roost.api.TaskContext;
import roost.scan.shuffle.Census;
import roost.scan.shuffle.KeyKind;
import roost.scan.shuffle.SampleSet;
import roost.scan.shuffle.VariantKey;
import roost.scan.shuffle.VariantValue;
import roost.scan.stats.GenotypeSums;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** Adds up each variant's values, and writes its row for each phenotype. */
final class ScanReducer implements Reducer<Bytes, Bytes> {
  /** A sample that would be counted twice. The files' paths come after the last variant. */
  private record Conflict(String sample, String variant, long firstFile, long secondFile) {}

  private final TaskContext context;
  private final Table table;
  private final KnownSets sets;
  private final VariantValue decoder;
  private final PhenotypePart[] parts;
  private final Tally tally;
  private final VariantRecords records = new VariantRecords();
  private final VariantKey variant = new VariantKey();
  private final ByteWriter site = new ByteWriter();
  private final int[] uncalledRows;
  private KnownSets.Entry[] entries = {};
  private @Nullable Conflict conflict;

  private ScanReducer(TaskContext context, Table table) throws IOException {
    this.context = context;
    this.table = table;
    sets = new KnownSets(table);
    decoder = new VariantValue(table);
    tally = new Tally(table.phenotypes().size());
    uncalledRows = new int[table.rows()];
    parts = new PhenotypePart[table.phenotypes().size()];
    for (int i = 0; i < parts.length; i++) {
      String name = table.phenotypes().get(i).name();
      parts[i] =
          new PhenotypePart(
              table.model(i),
              parts.length == 1 ? context.output() : context.output(name),
              tally.of(i));
      if (context.task() == 0) {
        parts[i].writeHeader();
      }
    }
  }

  static Reducer<Bytes, Bytes> create(TaskContext context, ScanOptions options) throws IOException {
    return new ScanReducer(context, Study.of(context, options).table());
  }

  @Override
  public void reduce(Bytes key, Iterable<Bytes> values) throws IOException {
    switch (KeyKind.of(key)) {
      case SAMPLE_SETS -> values.forEach(sets::add);
      case VARIANT -> {
        if (conflict == null) {
          variant.decode(key);
          records.collect(values);
          reduceVariant();
        }
      }
      case FILE_PATHS -> {
        if (conflict != null) {
          throw describe(conflict, values);
        }
      }
      case CENSUS -> {
        Census census = new Census();
        values.forEach(census::addEncoded);
        tally.countSamples(census, table);
      }
    }
  }

  private void reduceVariant() throws IOException {
    int count = records.count();
    if (entries.length < count) {
      entries = Arrays.copyOf(entries, 2 * count);
    }
    int covered = 0;
    for (int i = 0; i < count; i++) {
      long setId = records.open(i).getLong();
      // Neighbouring variants mostly come from the same batches.
      if (entries[i] == null || entries[i].set().id() != setId) {
        entries[i] = sets.get(setId);
      }
      covered += entries[i].usableSamples();
    }
    KnownSets.Overlap overlap = sets.findOverlap(entries, count);
    if (overlap != null) {
      conflict =
          new Conflict(
              table.shownId(overlap.row()),
              variant.toString(),
              records.file(overlap.first()),
              records.file(overlap.second()));
      return;
    }
    tally.countVariant(covered, records.repeated());
    int uncalled = addRecords();
    variant.print(records.id(), site.clear());
    for (PhenotypePart part : parts) {
      part.writeRow(site.view(), uncalledRows, uncalled, variant.isHaploid(), records.repeated());
    }
  }

  /** Returns the number of uncalled samples. */
  private int addRecords() {
    int uncalled = 0;
    for (int i = 0; i < records.count(); i++) {
      SampleSet set = entries[i].set();
      ByteReader in = records.open(i);
      in.getLong(); // The set's id.
      uncalled = decoder.readUncalled(in, set, uncalledRows, uncalled);
      GenotypeSums[] sums = decoder.readSums(in, set);
      for (int phenotype = 0; phenotype < parts.length; phenotype++) {
        parts[phenotype].add(entries[i].totals(phenotype), sums[phenotype]);
      }
    }
    return uncalled;
  }

  private static BadInputException describe(Conflict conflict, Iterable<Bytes> paths) {
    String first = "";
    String second = "";
    ByteReader in = new ByteReader();
    for (Bytes value : paths) {
      long file = in.open(value).getVarint();
      if (file == conflict.firstFile()) {
        first = in.getSized(new Bytes()).toString();
      } else if (file == conflict.secondFile()) {
        second = in.getSized(new Bytes()).toString();
      }
    }
    return new BadInputException(
        "Sample %s has variant %s in both %s and %s, so it would be counted twice. Remove it from one of them, or from the table."
            .formatted(conflict.sample(), conflict.variant(), first, second));
  }

  @Override
  public void finish() throws IOException {
    if (conflict != null) {
      throw new IllegalStateException("no map sent the paths for " + conflict);
    }
    for (PhenotypePart part : parts) {
      part.flush();
    }
    context.note(tally.encode());
  }
}
