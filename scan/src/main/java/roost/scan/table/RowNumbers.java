package roost.scan.table;

import java.util.BitSet;
import java.util.regex.Pattern;

/** Finds out whether a column holds the row numbers that R and pandas put before the ids. */
final class RowNumbers {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,8}");

  private final int column;
  private final BitSet seen = new BitSet();
  private boolean possible;

  RowNumbers(int column, Header header) {
    this.column = column;
    possible = column < header.idColumn() && Spelling.mayHeadRowNumbers(header.name(column));
  }

  /** Sorting and filtering leave the numbers in any order and with gaps, but repeat none. */
  void add(Block block) {
    for (int row = 0; row < block.rows() && possible; row++) {
      String cell = Spelling.trimmed(block.text(row, column));
      possible = NUMBER.matcher(cell).matches() && isNew(Integer.parseInt(cell));
    }
  }

  private boolean isNew(int number) {
    boolean isNew = !seen.get(number);
    seen.set(number);
    return isNew;
  }

  boolean areFound() {
    return possible;
  }
}
