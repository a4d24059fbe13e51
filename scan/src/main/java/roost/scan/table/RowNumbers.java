package roost.scan.table;

import java.util.BitSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds out whether a column holds the row numbers that R and pandas put before the ids. */
final class RowNumbers {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,8}");

  private final int column;
  private final BitSet seen = new BitSet();
  private final boolean headed;
  private boolean possible;

  RowNumbers(int column, Header header) {
    this.column = column;
    headed = column < header.idColumn() && Spelling.mayHeadRowNumbers(header.name(column));
    possible = headed;
  }

  /** Sorting and filtering leave the numbers in any order and with gaps, but repeat none. */
  void add(Block block) {
    for (int row = 0; row < block.rows() && possible; row++) {
      possible = isNew(Spelling.trimmed(block.text(row, column)), seen);
    }
  }

  /** Whether they would be found if the column had only these cells. */
  boolean areFoundIn(Stream<String> cells) {
    BitSet seenInCells = new BitSet();
    return headed && cells.allMatch(cell -> isNew(cell, seenInCells)) && !seenInCells.isEmpty();
  }

  private static boolean isNew(String cell, BitSet seen) {
    if (!NUMBER.matcher(cell).matches()) {
      return false;
    }
    int number = Integer.parseInt(cell);
    boolean isNew = !seen.get(number);
    seen.set(number);
    return isNew;
  }

  boolean areFound() {
    return possible;
  }
}
