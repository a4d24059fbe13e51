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
  private final TableFile file;
  private final SampleIds ids;
  private final BitSet rows = new BitSet();
  private int unknown;
  private @Nullable String firstUnknown;
  private boolean startsWithIid;

  ListedSamples(TableFile file, SampleIds ids) throws IOException {
    this.file = file;
    this.ids = ids;
    try (TableText text = new TableText(file)) {
      Header first = text.readFirstRow();
      if (first != null) {
        read(text, first);
      }
    }
    if (rows.isEmpty() && startsWithIid) {
      throw file.error(
          "its lines start with an IID and have more cells, so they don't match as FID and IID. Keep only the ids, or add a header that names their column IID");
    }
  }

  private void read(TableText text, Header first) throws BadInputException {
    if (!first.namesIds()) {
      add(first.names(), text.linesRead());
    }
    Cells cells = text.newCells();
    try {
      for (Iterator<Cells> lines = text.remainingRows(cells);
          lines.hasNext() && !TableText.isEndMark(lines.next()); ) {
        long line = text.linesRead() + cells.line();
        IntStream columns = IntStream.range(0, cells.count());
        if (first.namesIds()) {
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
    }
    if (row != Table.NO_ROW) {
      rows.set(row);
    } else if (unknown++ == 0) {
      firstUnknown = Spelling.shown(whole);
    }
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
