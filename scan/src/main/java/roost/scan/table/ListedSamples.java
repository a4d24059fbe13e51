package roost.scan.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;

/**
 * The table's rows that a file of --keep or --remove lists. A line has an IID, or starts with a FID
 * and an IID, unless a header says where they are.
 */
final class ListedSamples {
  /** A line of a pedigree names so many samples. */
  private static final int WITH_PARENTS = 3;

  private final TableFile file;
  private final SampleIds ids;
  private final BitSet rows = new BitSet();
  private int unknown;
  private @Nullable String firstUnknown;
  private boolean startsWithIid;
  private boolean headed;
  private int lines;
  private boolean hasPairOfIids;

  ListedSamples(TableFile file, SampleIds ids) throws IOException {
    this.file = file;
    this.ids = ids;
    try (TableText text = new TableText(file)) {
      Header first = text.readFirstRow();
      if (first != null) {
        read(text, first);
      }
    }
    if (lines == 1 && hasPairOfIids) {
      throw severalOnALine(1);
    }
    if (rows.isEmpty() && startsWithIid) {
      throw file.error(
          "its lines start with an IID and have more cells, so they don't match as FID and IID. Keep only the ids, or add a header that names their column IID");
    }
  }

  private void read(TableText text, Header first) throws BadInputException {
    headed = first.namesIds();
    if (!headed) {
      add(first.names(), text.linesRead());
    }
    Cells cells = text.newCells();
    try {
      for (Iterator<Cells> rest = text.remainingRows(cells);
          rest.hasNext() && !TableText.isEndMark(rest.next()); ) {
        long line = text.linesRead() + cells.line();
        IntStream columns = IntStream.range(0, cells.count());
        if (headed) {
          first.checkFits(cells, line);
          columns =
              IntStream.of(first.familyColumn(), first.idColumn()).filter(c -> c != Header.ABSENT);
        }
        add(columns.mapToObj(column -> cells.text(cells.firstOfRow() + column)).toList(), line);
      }
    } catch (CsvParseException _) {
      throw file.error(text.linesRead() + cells.line(), "a quote is not closed");
    }
  }

  private void add(List<String> cells, long line) throws BadInputException {
    List<String> words = cells.stream().filter(cell -> !cell.isEmpty()).toList();
    String whole = String.join(" ", words);
    if (ids.isRepeated(whole)) {
      throw file.error(
          line,
          "several families have IID %s. List each sample as FID and IID"
              .formatted(Spelling.shown(whole)));
    }
    int row = ids.rowOf(whole);
    // Lists that were joined may differ in their separators.
    List<String> parts = words.size() == 1 ? List.of(whole.split("[ \t,;]+", -1)) : words;
    if (row == Table.NO_ROW && parts.size() > 1) {
      row = ids.rowOfListed(parts.get(0), parts.get(1));
      startsWithIid |= ids.hasIid(parts.get(0));
      if (!headed && ids.rowInFamily(parts.get(0), parts.get(1)) == Table.NO_ROW) {
        checkIsOneSample(parts, line);
      }
    }
    lines++;
    if (row != Table.NO_ROW) {
      rows.set(row);
    } else if (unknown++ == 0) {
      firstUnknown = Spelling.shown(whole);
    }
  }

  private void checkIsOneSample(List<String> cells, long line) throws BadInputException {
    long samples = cells.stream().distinct().filter(ids::hasIid).count();
    if (samples > WITH_PARENTS || (samples == cells.size() && samples > 2)) {
      throw severalOnALine(line);
    }
    hasPairOfIids |= samples == cells.size();
  }

  private BadInputException severalOnALine(long line) {
    return file.error(
        line,
        "it seems to list several samples. Give each a line of its own, or add a header that names the column IID");
  }

  BitSet rows() {
    return rows;
  }

  /** Lines for the summary. */
  List<String> notes() {
    return unknown == 0
        ? List.of()
        : List.of(
            "Warning: %d of the samples in %s, such as '%s', are not in the table"
                .formatted(unknown, file.name(), firstUnknown));
  }
}
