package roost.scan.table;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.text.SampleName;

/**
 * The table's rows that a file of --keep or --remove lists. A line has an IID and perhaps a date,
 * or starts with a FID and an IID, unless a header says where they are. The row names of R and
 * pandas are passed over. All other text goes to {@link Mentions}.
 */
final class ListedSamples {
  /** What R and pandas call columns that have no names. */
  private static final Pattern STOCK_NAMES = Pattern.compile(" ?(x|V1( V\\d+)*)| 0( \\d+)*");

  private static final Pattern DATE =
      Pattern.compile("\\d{1,4}([-/.])(\\d\\d?|\\p{Alpha}{3})\\1\\d{1,4}([T ]\\d\\d?:\\d\\d.*)?");

  /** The cells of a pedigree that follow a FID and an IID: two parents, a sex and a phenotype. */
  private static final Pattern PEDIGREE = Pattern.compile("\\S+ \\S+ ([012MF]|-9|NA)( \\S+)?");

  private static final Pattern RELATIVES_HEADING =
      Pattern.compile("(?i)#?(fid|pat|mat|father|mother)([ _.]?i?id)?");

  /** So many that number their people alike are sure to repeat an IID in one list. */
  private static final int MOST_CLINICS = 10;

  /** A row that a line names by its IID, under another FID. */
  private record Guess(int row, String family, long line) {}

  private final TableFile file;
  private final SampleIds ids;
  private final boolean keeps;
  private final boolean hasTable;

  /** False if a line may name its IID under another FID, as files have plates. */
  private final boolean trustsFids;

  private final Lookalikes lookalikes;
  private final Mentions mentions;
  private final BitSet rows = new BitSet();
  private final Set<String> listedFids = new HashSet<>();
  private final List<Guess> guesses = new ArrayList<>();

  /** The lines of --keep whose FID can't be compared, since their sample has none. */
  private final List<Guess> unchecked = new ArrayList<>();

  /** The IIDs that --keep has under each FID, whether any sample has them or not. */
  private final Map<String, Set<String>> keptByFid = new HashMap<>();

  private int unknown;
  private @Nullable String firstUnknown;
  private int lines;

  /**
   * @param keeps whether it is a --keep, where a guess would add people
   * @param hasTable false if the ids are only those of the genotype files
   */
  ListedSamples(TableFile file, SampleIds ids, boolean keeps, boolean hasTable) throws IOException {
    this.keeps = keeps;
    this.hasTable = hasTable;
    trustsFids = keeps || hasTable;
    lookalikes = new Lookalikes(file, ids);
    this.file = file;
    this.ids = ids;
    mentions = new Mentions(file, ids, lookalikes);
    try (TableText text = new TableText(file)) {
      Header first = text.readFirstRow();
      if (first != null) {
        read(text, first);
      }
    }
    refuseGuessesInListedFamilies();
    refuseKeptNamesakes();
    noteComments();
    mentions.refuseUnlessAmong(rows);
    lookalikes.compareOutside(rows);
  }

  /** A FID that the list itself uses is no plate, so the line may be about a namesake. */
  private void refuseGuessesInListedFamilies() throws BadInputException {
    for (Guess guess : guesses) {
      String family = ids.family(guess.row());
      if (family != null && listedFids.contains(family)) {
        throw file.error(
            guess.line(),
            "it has FID %s, but may mean sample %s. If it does, give that sample's FID. If not, take the line out of the list"
                .formatted(Spelling.shown(guess.family()), Spelling.shown(ids.full(guess.row()))));
      }
    }
  }

  /**
   * An IID alone must not let in another clinic's namesake. A list that repeats an IID shows that
   * it has such. Unless a table vouches for it, a short number is anyone's, and so is P1 where the
   * FIDs are too large for families.
   */
  private void refuseKeptNamesakes() throws BadInputException {
    Map<String, Set<Integer>> rowsByFid =
        unchecked.stream().collect(groupingBy(Guess::family, mapping(Guess::row, toSet())));
    IntSummaryStatistics sizes =
        rowsByFid.values().stream().mapToInt(Set::size).summaryStatistics();
    boolean repeats = sizes.getSum() > unchecked.stream().mapToInt(Guess::row).distinct().count();
    boolean ofClinics =
        isTooLargeForAFamily(sizes.getMax(), sizes.getSum())
            || keptByFid.values().stream().anyMatch(own -> isTooLargeForAFamily(own.size(), lines));
    for (Guess guess : unchecked) {
      String id = ids.id(guess.row());
      String iid = SampleName.withoutFiller(id);
      boolean isAnyones = Lookalikes.isShortNumber(ofClinics ? iid.replaceAll("\\D", "") : iid);
      if (repeats || (!hasTable && isAnyones)) {
        throw file.error(
            guess.line(),
            "it has FID %s, but sample %s has no FID, so it may be a namesake. List only the people of these samples' own study, by their IIDs alone"
                .formatted(Spelling.shown(guess.family()), Spelling.shown(id)));
      }
    }
  }

  private static boolean isTooLargeForAFamily(int members, long all) {
    return members > Math.max(1, all / MOST_CLINICS);
  }

  /** Those above the first row, which a table's reader drops. */
  private void noteComments() throws IOException {
    try (BufferedReader in = file.open().reader()) {
      long number = 1;
      for (String line;
          (line = in.readLine()) != null && (line.startsWith("##") || line.isBlank()); ) {
        mentions.addAmongValues(List.of(line), number++);
      }
    }
  }

  private void read(TableText text, Header first) throws BadInputException {
    boolean stockHeader =
        STOCK_NAMES.matcher(String.join(" ", first.names())).matches()
            && !ids.hasIid(first.names().getFirst());
    // R's write.table leaves the row names' own heading out.
    long namedColumns = first.names().stream().filter(name -> !name.isEmpty()).count();
    if (first.namesIds()) {
      mentions.addAmongValues(first.names(), text.linesRead());
    } else if (!stockHeader) {
      addUnheaded(first.names(), text.linesRead());
    }
    Cells cells = text.newCells();
    try {
      for (Iterator<Cells> rest = text.remainingRows(cells);
          rest.hasNext() && !TableText.isEndMark(rest.next()); ) {
        long line = text.linesRead() + cells.line();
        if (first.namesIds()) {
          first.checkFits(cells, line);
          addHeaded(first, textsOf(cells), line);
        } else {
          List<String> texts = textsOf(cells);
          boolean named = stockHeader && !cells.isEmptyFrom((int) namedColumns) && !isDated(texts);
          addUnheaded(texts.subList(named ? 1 : 0, texts.size()), line);
          if (named && !SampleIds.isRowNumber(texts.getFirst())) {
            mentions.add(texts.subList(0, 1), line);
          }
        }
      }
    } catch (CsvParseException _) {
      throw file.error(text.linesRead() + cells.line(), "a quote is not closed");
    }
  }

  private static List<String> textsOf(Cells cells) {
    return IntStream.range(0, cells.count())
        .mapToObj(column -> cells.text(cells.firstOfRow() + column))
        .toList();
  }

  private void addHeaded(Header header, List<String> cells, long line) throws BadInputException {
    List<String> own =
        IntStream.of(header.familyColumn(), header.idColumn())
            .filter(column -> column != Header.ABSENT)
            .mapToObj(cells::get)
            .toList();
    boolean found = add(own, !cells.get(header.idColumn()).isEmpty() && own.size() == 2, line);
    // A line with its cells in another order, or a quote that has swallowed lines.
    List<String> others =
        header.valueColumns().stream()
            .filter(column -> !RELATIVES_HEADING.matcher(header.name(column)).matches())
            .map(cells::get)
            .filter(cell -> !found || cell.lines().count() > 1)
            .toList();
    mentions.addAmongValues(others, line);
  }

  private void addUnheaded(List<String> cells, long line) throws BadInputException {
    var _ = add(cells, false, line);
  }

  /**
   * Returns whether the table has the sample.
   *
   * @param startsWithFid whether a header says so
   */
  private boolean add(List<String> cells, boolean startsWithFid, long line)
      throws BadInputException {
    List<String> words = cells.stream().filter(cell -> !cell.isEmpty()).toList();
    String whole = String.join(" ", words);
    int row = rowOfOneId(whole, line);
    if (row == Table.NO_ROW) {
      // Lists that were joined may differ in their separators.
      List<String> parts = words.size() == 1 ? List.of(whole.split("[ \t,;]+", -1)) : words;
      if (parts.size() > 1) {
        row = rowOfSeveralCells(parts, startsWithFid, line);
      } else {
        mentions.add(parts, line);
        addUnknownId(whole, line);
      }
    }
    lines++;
    if (row != Table.NO_ROW) {
      rows.set(row);
    } else if (unknown++ == 0) {
      firstUnknown = Spelling.shown(whole);
    }
    return row != Table.NO_ROW;
  }

  /** Without a table, nothing shows that OSL_42 is a whole IID, and not F3_42 on a plate. */
  private void addUnknownId(String id, long line) {
    lookalikes.addId(id, line);
    if (!trustsFids) {
      lookalikes.addJoined(id, line);
    }
  }

  private int rowOfOneId(String id, long line) throws BadInputException {
    if (ids.isRepeated(id)) {
      throw file.error(
          line,
          "several families have IID %s. List each sample as FID and IID"
              .formatted(Spelling.shown(id)));
    }
    int row = ids.rowOf(id);
    if (row != Table.NO_ROW) {
      return row;
    }
    String iid = SampleName.withoutFiller(id);
    if (Lookalikes.isShortNumber(iid) && !iid.equals(id)) {
      return Table.NO_ROW;
    }
    return ids.hasIid(iid) && !ids.needsFid(iid) ? ids.rowOf(iid) : ids.rowBehindFiller(iid);
  }

  private int rowOfPair(String family, String id, long line) throws BadInputException {
    if (!trustsFids) {
      listedFids.add(family);
    }
    if (keeps && !hasTable && !SampleName.isFiller(family, id)) {
      keptByFid.computeIfAbsent(family, _ -> new HashSet<>()).add(id);
    }
    int row = ids.rowOfListed(family, id);
    String joined = new SampleName(family, id).joined();
    if (row != Table.NO_ROW) {
      return family.equals(ids.family(row)) ? row : byIidAlone(row, family, id, line);
    }
    if (ids.hasIid(joined)) {
      return ids.rowOf(joined);
    }
    if (!ids.hasIid(id)) {
      return byIidAlone(ids.rowBehindFiller(id), family, id, line);
    }
    if (trustsFids || ids.isRepeated(id) || ids.areNumberedWithinFamilies()) {
      return Table.NO_ROW;
    }
    guesses.add(new Guess(ids.rowOf(id), family, line));
    return guesses.getLast().row();
  }

  private int byIidAlone(int row, String family, String id, long line) {
    if (keeps && row != Table.NO_ROW && !SampleName.isFiller(family, id)) {
      unchecked.add(new Guess(row, family, line));
    }
    return row;
  }

  private boolean onlyFidDiffers(String id) {
    return !ids.areNumberedWithinFamilies()
        && !(ids.isRepeated(id) && Lookalikes.isShortNumber(id));
  }

  private int rowOfSeveralCells(List<String> cells, boolean startsWithFid, long line)
      throws BadInputException {
    String first = cells.getFirst();
    List<String> rest = cells.subList(2, cells.size());
    int row = rowOfPair(first, cells.get(1), line);
    boolean pedigree = PEDIGREE.matcher(String.join(" ", rest)).matches();
    boolean inFamily =
        ids.rowInFamily(first, cells.get(1)) != Table.NO_ROW
            || ids.hasIid(first + "_" + cells.get(1));
    if (!inFamily && cells.stream().allMatch(ids::hasIid)) {
      mentions.add(rest, line);
    } else if (!pedigree) {
      mentions.addAmongValues(rest, line);
    }
    if (row == Table.NO_ROW && isDated(cells)) {
      mentions.add(List.of(first), line);
      row = rowOfOneId(first, line);
      if (row == Table.NO_ROW) {
        addUnknownId(first, line);
      }
      return row;
    }
    if (row == Table.NO_ROW) {
      refuseIfOnlyFidDiffers(first, cells.get(1), line);
    }
    // A family may be named after a member, or have a number that is someone's IID.
    boolean isFid =
        startsWithFid
            || pedigree
            || inFamily
            || (ids.hasFamily(first) && Spelling.hasDigit(cells.get(1)));
    if (row == Table.NO_ROW) {
      mentions.add(isFid ? cells.subList(1, 2) : cells, line);
      addUnknownPair(first, cells.get(1), line);
    } else if (!isFid) {
      mentions.add(List.of(first), line);
    }
    return row;
  }

  private void addUnknownPair(String first, String second, long line) {
    // Before a word, the first may be an IID. A short number may be a part of any id.
    if (!Spelling.hasDigit(second) && Spelling.hasDigit(first)) {
      lookalikes.addId(first, line);
    } else if (!Lookalikes.isShortNumber(second) || SampleName.isFiller(first, second)) {
      lookalikes.addId(second, line);
    } else {
      lookalikes.addJoined(first + "_" + second, line);
    }
  }

  private static boolean isDated(List<String> cells) {
    return cells.size() > 1 && DATE.matcher(cells.get(1)).matches();
  }

  /** It may be that person under a plate or a row number, or a namesake from another study. */
  private void refuseIfOnlyFidDiffers(String family, String id, long line)
      throws BadInputException {
    if (ids.hasIid(id) && (family.equals("0") || onlyFidDiffers(id))) {
      throw file.error(
          line,
          "the table has IID %s, but not with FID %s. Give the table's FID, or the IID alone"
              .formatted(Spelling.shown(id), Spelling.shown(family)));
    }
  }

  /** See {@link Lookalikes#refuseAny}. */
  void refuseLookalikes(BitSet genotyped, Set<String> strangers) throws BadInputException {
    lookalikes.refuseAny(genotyped, strangers);
  }

  BitSet rows() {
    return rows;
  }

  /** Lines for the summary, which call the known samples by this name. */
  List<String> notes(String known) {
    if (lines == 0) {
      return List.of("Warning: %s lists no samples".formatted(file.name()));
    }
    return unknown == 0
        ? List.of()
        : List.of(
            "Warning: %d of the samples in %s, such as '%s', are not in %s"
                .formatted(unknown, file.name(), firstUnknown, known));
  }
}
