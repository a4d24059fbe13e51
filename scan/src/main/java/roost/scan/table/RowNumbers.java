package roost.scan.table;

import java.util.BitSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds out whether a column holds the row numbers that R and pandas add. Sorting and filtering
 * leave them in any order and with gaps, but repeat none. Where tables were stacked, they start
 * again.
 */
final class RowNumbers {
  private static final Pattern NUMBER = Pattern.compile("\\d{1,8}");

  /**
   * If n values lie within n² over this, measurements would repeat one in 9,999 of 10,000 cases.
   */
  private static final int CROWDING = 20;

  /** Fewer may be the rows of a plate, or other codes. */
  private static final int FEWEST_IF_REPEATED = 20;

  /** Stacked and then sorted, more of them look like a measurement. */
  private static final int MOST_SHUFFLED_TABLES = 4;

  private final int column;
  private final boolean headed;

  /** With a usual heading and before the ids, it needs no more than numbers that never repeat. */
  private final boolean inUsualPlace;

  private final BitSet seen = new BitSet();
  private boolean possible;
  private boolean lacksSome;
  private int numbers;
  private int last;

  /** How many of the numbers are one more than the last. */
  private int countingOn;

  RowNumbers(int column, Header header) {
    this(
        column,
        Spelling.mayHeadMergedRowNumbers(header.name(column)),
        column < header.idColumn() && Spelling.mayHeadRowNumbers(header.name(column)));
  }

  private RowNumbers(int column, boolean headed, boolean inUsualPlace) {
    this.column = column;
    this.headed = headed;
    this.inUsualPlace = inUsualPlace;
    possible = headed || inUsualPlace;
  }

  void add(Block block) {
    for (int row = 0; row < block.rows() && possible; row++) {
      add(Spelling.trimmed(block.text(row, column)));
    }
  }

  private boolean add(String cell) {
    if (NUMBER.matcher(cell).matches()) {
      int number = Integer.parseInt(cell);
      numbers++;
      countingOn += number == last + 1 ? 1 : 0;
      last = number;
      seen.set(number);
    } else {
      lacksSome = true;
      possible = Spelling.isMissing(cell);
    }
    return possible;
  }

  /** Whether they would be found if the column had only these cells. */
  boolean areFoundIn(Stream<String> cells) {
    RowNumbers among = new RowNumbers(column, headed, inUsualPlace);
    return among.possible && cells.allMatch(among::add) && among.areFound();
  }

  boolean areFound() {
    if (!possible || numbers == 0) {
      return false;
    }
    long distinct = seen.cardinality();
    boolean usual = inUsualPlace && !lacksSome;
    if (distinct == numbers) {
      return usual || distinct * distinct >= (long) CROWDING * seen.length();
    }
    return distinct >= FEWEST_IF_REPEATED
        && (2L * countingOn > numbers || (usual && numbers <= MOST_SHUFFLED_TABLES * distinct));
  }
}
