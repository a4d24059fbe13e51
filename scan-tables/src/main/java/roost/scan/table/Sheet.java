package roost.scan.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.api.BadInputException;
import roost.scan.support.Lookups;

/**
 * Reads one file's ids and chosen columns. Blocks of lines are parsed on all cores, as long as each
 * line is a well-formed row. From the first block where that fails, one thread reads on, which can
 * follow a cell over several lines and word an error. See journal/table-reading.md.
 */
final class Sheet {
  static final String ROW_NUMBERS_FOR_IDS =
      "no column is named IID, and the first holds row numbers, as R and pandas add them. Name the column of the samples' ids IID";

  interface Chooser {
    List<Column> choose(Header header) throws BadInputException;
  }

  private final TableFile file;
  private final TableText text;
  private final TableRoom room;
  private final Header header;
  private final List<Column> columns;
  private final SampleIds ids;
  private final List<String> notes = new ArrayList<>();
  private long linesRead;

  private Sheet(TableFile file, TableText text, TableRoom room, Chooser chooser)
      throws IOException {
    this.room = room;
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
  static Sheet read(TableFile file, TableRoom room, Chooser chooser) throws IOException {
    try (TableText text = new TableText(file)) {
      Sheet sheet = new Sheet(file, text, room, chooser);
      sheet.readPlainRows();
      sheet.readRemainingRows();
      sheet.checkIds();
      sheet.columns.forEach(column -> column.values().finish());
      return sheet;
    }
  }

  private void readPlainRows() throws IOException {
    List<Block> all =
        Stream.generate(() -> new Block(text.newCells(), columns))
            .limit(room.blocksAtOnce())
            .toList();
    List<CharBuffer> texts = nextTexts(List.of());
    List<CharBuffer> spares = List.of();
    // Inflating takes one thread as long as all else takes the others, so it never waits for them.
    try (ExecutorService reader = Executors.newSingleThreadExecutor()) {
      while (!texts.isEmpty()) {
        List<CharBuffer> unused = spares;
        Future<List<CharBuffer>> reading = reader.submit(() -> nextTexts(unused));
        int plain = addPlain(texts, all);
        List<CharBuffer> next = Lookups.resultOf(reading);
        if (plain < texts.size()) {
          text.unread(next);
          text.unread(texts.subList(plain, texts.size()));
          return;
        }
        spares = texts;
        texts = next;
      }
    }
  }

  /** Adds the texts up to the first that is not plain, and counts them. */
  private int addPlain(List<CharBuffer> texts, List<Block> all) throws BadInputException {
    List<Block> blocks = parsePlain(texts, all);
    ForkJoinTask<?> filling = ForkJoinTask.adapt(() -> fillColumns(blocks)).fork();
    try {
      addIds(blocks);
    } finally {
      filling.join();
    }
    checkRoom();
    return blocks.size();
  }

  private List<CharBuffer> nextTexts(List<CharBuffer> spares) throws IOException {
    List<CharBuffer> texts = new ArrayList<>();
    for (int i = 0; i < room.blocksAtOnce(); i++) {
      CharBuffer next = text.nextBlock(i < spares.size() ? spares.get(i).array() : new char[0]);
      if (next == null) {
        break;
      }
      texts.add(next);
    }
    return texts;
  }

  /** Returns the blocks up to the first that is not plain. */
  private List<Block> parsePlain(List<CharBuffer> texts, List<Block> blocks) {
    List<Boolean> plain =
        IntStream.range(0, texts.size())
            .parallel()
            .mapToObj(i -> parsePlain(texts.get(i), blocks.get(i)))
            .toList();
    List<Block> parsed =
        blocks.subList(0, plain.contains(false) ? plain.indexOf(false) : plain.size());
    for (Block block : parsed) {
      block.startsAfter(linesRead);
      linesRead += block.cells().line() - 1;
    }
    return parsed;
  }

  private boolean parsePlain(CharBuffer lines, Block block) {
    block.clear();
    Cells cells = block.cells();
    try {
      for (Iterator<Cells> rows = text.rowsOf(lines, cells); rows.hasNext(); block.addRow()) {
        if (rows.next().hasLineBreak() || !header.fits(cells)) {
          return false;
        }
      }
      return true;
    } catch (CsvParseException _) {
      return false;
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
          block.clear();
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
    addIds(List.of(block));
    fillColumns(List.of(block));
    checkRoom();
  }

  private void checkRoom() throws BadInputException {
    long cells = columns.stream().mapToLong(column -> column.values().size()).sum();
    room.checkReadable(file, columns.size(), cells);
  }

  private void addIds(List<Block> blocks) throws BadInputException {
    int familyColumn = header.familyColumn();
    for (Block block : blocks) {
      for (int row = 0; row < block.rows(); row++) {
        String family = familyColumn == Header.ABSENT ? null : block.text(row, familyColumn);
        ids.add(block.text(row, header.idColumn()), family, block.line(row));
      }
    }
  }

  private void fillColumns(List<Block> blocks) {
    IntStream.range(0, columns.size())
        .parallel()
        .forEach(slot -> blocks.forEach(block -> columns.get(slot).add(block, slot)));
  }

  private void checkIds() throws BadInputException {
    if (ids.size() == 0) {
      throw file.error("it has a header but no rows");
    }
    if (header.namesIds()) {
      return;
    }
    if (header.mayHaveRowNumbersForIds() && ids.rowsWithoutRowNumber().findAny().isEmpty()) {
      throw file.error(ROW_NUMBERS_FOR_IDS);
    }
    notes.add(
        "%s has no column IID, so the ids are those of its first column, '%s'"
            .formatted(file.name(), Spelling.shown(header.name(0))));
  }

  TableFile file() {
    return file;
  }

  Header header() {
    return header;
  }

  SampleIds ids() {
    return ids;
  }

  /** Lines for the summary. */
  List<String> notes() {
    return notes;
  }
}
