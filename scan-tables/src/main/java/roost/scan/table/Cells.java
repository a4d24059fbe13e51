package roost.scan.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import java.nio.charset.Charset;
import java.util.Arrays;
import roost.scan.text.Decimals;

/**
 * Collects what FastCSV parses, as bytes, so that no cell costs an object. "The row" is the last.
 */
final class Cells extends CsvCallbackHandler<Cells> {
  private static final Charset WINDOWS = Charset.forName("windows-1252");

  private final boolean decoded;
  private final boolean runsOfSpaces;

  private byte[] bytes = new byte[1024];

  /** Cell i is from bounds[i] to bounds[i + 1]. */
  private int[] bounds = new int[64];

  private int total;
  private int firstOfRow;
  private long line;
  private boolean hasLineBreak;

  Cells(boolean decoded, boolean runsOfSpaces) {
    this.decoded = decoded;
    this.runsOfSpaces = runsOfSpaces;
  }

  /** UTF-8, or else the code page in which Excel saves CSV. */
  static String decode(byte[] text, int from, int to) {
    String utf8 = new String(text, from, to - from, UTF_8);
    return utf8.indexOf('\uFFFD') < 0 ? utf8 : new String(text, from, to - from, WINDOWS);
  }

  /** The row's number of cells. */
  int count() {
    return total - firstOfRow;
  }

  int firstOfRow() {
    return firstOfRow;
  }

  /** The bytes and cells held. */
  int size() {
    return bounds[total] + total;
  }

  void clear() {
    total = 0;
    firstOfRow = 0;
  }

  /**
   * The line in which the row starts. After the last line's end, it is the one that would follow.
   */
  long line() {
    return line;
  }

  boolean hasLineBreak() {
    return hasLineBreak;
  }

  boolean isEmptyFrom(int column) {
    return column >= count() || bounds[firstOfRow + column] == bounds[total];
  }

  String text(int cell) {
    return decode(bytes, bounds[cell], bounds[cell + 1]);
  }

  /** NaN if the cell is not a number. */
  double number(int cell) {
    return Decimals.parse(bytes, bounds[cell], bounds[cell + 1]);
  }

  /** Negative unless the cell is one digit. */
  int digit(int cell) {
    int digit = bounds[cell + 1] - bounds[cell] == 1 ? bytes[bounds[cell]] - '0' : -1;
    return digit <= 9 ? digit : -1;
  }

  Grouping.Form form(int cell) {
    return Grouping.Form.of(bytes, bounds[cell], bounds[cell + 1]);
  }

  boolean isEmptyOrNa(int cell) {
    int start = bounds[cell];
    int length = bounds[cell + 1] - start;
    return length == 0 || (length == 2 && bytes[start] == 'N' && bytes[start + 1] == 'A');
  }

  /** Makes each word of the row's only cell a cell. */
  void splitOnWhiteSpace() {
    int start = bounds[firstOfRow];
    String[] words =
        new String(bytes, start, bounds[total] - start, ISO_8859_1).split("[ \t]+", -1);
    total = firstOfRow;
    for (String word : words) {
      append(word.toCharArray(), 0, word.length());
    }
  }

  @Override
  protected void beginRecord(long startingLineNumber) {
    line = startingLineNumber;
    firstOfRow = total;
    hasLineBreak = false;
  }

  @Override
  protected void addField(char[] text, int offset, int length, boolean quoted) {
    int from = offset;
    int to = offset + length;
    if (quoted) {
      for (int at = from; at < to; at++) {
        hasLineBreak |= text[at] == '\n' || text[at] == '\r';
      }
    } else {
      while (from < to && (text[from] == ' ' || text[from] == '\t')) {
        from++;
      }
      while (from < to && (text[to - 1] == ' ' || text[to - 1] == '\t')) {
        to--;
      }
      if (from == to && runsOfSpaces) {
        return;
      }
      // After a space, as in a, "b", quotes are no longer the parser's business.
      if (to - from >= 2 && text[from] == '"' && text[to - 1] == '"') {
        from++;
        to--;
      }
    }
    if (decoded) {
      byte[] utf8 = new String(text, from, to - from).getBytes(UTF_8);
      append(new String(utf8, ISO_8859_1).toCharArray(), 0, utf8.length);
    } else {
      append(text, from, to);
    }
  }

  private void append(char[] text, int from, int to) {
    int start = bounds[total];
    int end = start + to - from;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * end);
    }
    if (++total == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * total);
    }
    for (int at = start; at < end; at++) {
      bytes[at] = (byte) text[from + at - start];
    }
    bounds[total] = end;
  }

  @Override
  protected void setComment(char[] text, int offset, int length) {
    throw new IllegalStateException("comments are not enabled");
  }

  @Override
  protected void setEmpty() {}

  /** Spreadsheets save an empty row as its separators. */
  @Override
  protected RecordType getRecordType() {
    return isEmptyFrom(0) ? RecordType.EMPTY : RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return count();
  }

  @Override
  protected Cells buildRecord() {
    return this;
  }
}
