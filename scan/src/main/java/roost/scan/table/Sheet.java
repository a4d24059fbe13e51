package roost.scan.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import roost.api.BadInputException;

/**
 * Reads one file's ids and chosen columns. Blocks of lines are parsed on all cores, as long as each
 * line is a well-formed row. From the first block where that fails, one thread reads on, which can
 * follow a cell over several lines and word an error. See journal/table-reading.md.
 */
final class Sheet {
  private static final int BLOCKS_AT_ONCE = 16;

  interface Chooser {
    List<Column> choose(Header header) throws BadInputException;
  }

  private final TableFile file;
  private final TableText text;
  private final Header header;
  private final List<Column> columns;
  private final SampleIds ids;
  private final List<String> notes = new ArrayList<>();
  private long linesRead;

  private Sheet(TableFile file, TableText text, Chooser chooser) throws IOException {
    this.file = file;
    this.text = text;
    header = text.readHeader();
    linesRead = text.linesRead();
    columns = chooser.choose(header);
    ids = new SampleIds(file);
  }

  /**
   * Fills the chosen columns, which are yet to be checked. Some failures to read or store are
   * unchecked.
   */
  static Sheet read(TableFile file, Chooser chooser) throws IOException {
    try (TableText text = new TableText(file)) {
      Sheet sheet = new Sheet(file, text, chooser);
      sheet.readPlainRows();
      sheet.readRemainingRows();
      sheet.checkIds();
      if (text.separator() == ';') {
        sheet.notes.add(
            "%s is separated by semicolons. Points were read as decimal points, so 1.234 is not 1234"
                .formatted(file.name()));
      }
      return sheet;
    }
  }

  private void readPlainRows() throws IOException {
    for (List<char[]> texts = nextTexts(); !texts.isEmpty(); texts = nextTexts()) {
      List<Optional<Block>> parsed = texts.parallelStream().map(this::parsePlain).toList();
      List<Block> blocks =
          parsed.stream().takeWhile(Optional::isPresent).map(Optional::orElseThrow).toList();
      for (Block block : blocks) {
        block.startsAfter(linesRead);
        linesRead += block.cells().line() - 1;
      }
      add(blocks);
      if (blocks.size() < texts.size()) {
        text.unread(texts.subList(blocks.size(), texts.size()));
        return;
      }
    }
  }

  private List<char[]> nextTexts() throws IOException {
    List<char[]> texts = new ArrayList<>();
    for (char[] block; texts.size() < BLOCKS_AT_ONCE && (block = text.nextBlock()) != null; ) {
      texts.add(block);
    }
    return texts;
  }

  private Optional<Block> parsePlain(char[] lines) {
    Cells cells = text.newCells();
    Block block = new Block(cells, columns);
    try {
      for (Iterator<Cells> rows = text.rowsOf(lines, cells); rows.hasNext(); block.addRow()) {
        if (rows.next().hasLineBreak() || !header.fits(cells)) {
          return Optional.empty();
        }
      }
      return Optional.of(block);
    } catch (CsvParseException _) {
      return Optional.empty();
    }
  }

  private void readRemainingRows() throws IOException {
    Cells cells = text.newCells();
    Block block = new Block(cells, columns);
    try {
      for (Iterator<Cells> rows = text.remainingRows(cells);
          rows.hasNext() && !TableText.isEndMark(rows.next()); ) {
        long line = linesRead + cells.line();
        if (cells.hasLineBreak() && notes.isEmpty()) {
          notes.add(
              "Warning: %s, line %d: a cell in quotes holds line breaks. If these quotes are strays, the rows between them were not read"
                  .formatted(file.name(), line));
        }
        header.checkFits(cells, line);
        block.addRow();
        if (cells.size() > TableText.BLOCK_CHARS) {
          addLast(block);
          cells.clear();
          block = new Block(cells, columns);
        }
      }
    } catch (CsvParseException e) {
      if (e.getCause() instanceof Error error) {
        throw error; // The library wraps even a lack of memory.
      }
      throw file.error(
          linesRead + cells.line(),
          "a cell starts with a quote but does not end with one. Remove that quote, or enclose the cell in quotes and double those inside it");
    }
    addLast(block);
  }

  private void addLast(Block block) throws BadInputException {
    block.startsAfter(linesRead);
    add(List.of(block));
  }

  private void add(List<Block> blocks) throws BadInputException {
    int familyColumn = header.familyColumn();
    for (Block block : blocks) {
      for (int row = 0; row < block.rows(); row++) {
        String family = familyColumn == Header.ABSENT ? null : block.text(row, familyColumn);
        ids.add(block.text(row, header.idColumn()), family, block.line(row));
      }
    }
    IntStream.range(0, columns.size())
        .parallel()
        .forEach(slot -> blocks.forEach(block -> columns.get(slot).add(block, slot)));
  }

  private void checkIds() throws BadInputException {
    if (ids.size() == 0) {
      throw file.error("it has a header but no rows");
    }
    String last = ids.id(ids.size() - 1);
    if (Spelling.isTotal(last)) {
      // Its values would turn a case/control phenotype into a linear one.
      throw file.error(
          "its last row, '%s', sums up the others and is no sample. Remove it".formatted(last));
    }
    if (header.namesIds()) {
      return;
    }
    String name = header.name(0);
    if ((name.isEmpty() || name.equals("Unnamed: 0")) && ids.areRowNumbers()) {
      throw file.error(
          "no column is named IID, and the first holds row numbers, as R and pandas add them. Name the column of the samples' ids IID");
    }
    notes.add(
        "%s has no column IID, so the ids are those of its first column, '%s'"
            .formatted(file.name(), Spelling.shown(name)));
  }

  TableFile file() {
    return file;
  }

  SampleIds ids() {
    return ids;
  }

  /** Lines for the summary. */
  List<String> notes() {
    return notes;
  }
}
