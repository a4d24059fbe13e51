package roost.scan.table;

import java.util.Arrays;
import java.util.List;

/** Some consecutive rows, whose chosen cells have been tried as numbers. It is reused. */
final class Block {
  /** In place of a number, for a cell whose text needs a closer look. */
  static final double OTHER = Double.POSITIVE_INFINITY;

  /** Among a column's {@link #kinds}: some cell is neither one digit, nor empty, nor NA. */
  static final int NO_DIGIT = 1 << 10;

  private final Cells cells;
  private final int[] chosen;
  private int[] firstCells = new int[16];
  private long[] lines = new long[16];

  /** Column after column, each as long as firstCells. */
  private double[] numbers;

  /** For each column, a bit for each digit that is a whole cell, and {@link #NO_DIGIT}. */
  private final int[] kinds;

  private int rows;
  private long linesBefore;

  Block(Cells cells, List<Column> columns) {
    this.cells = cells;
    chosen = columns.stream().mapToInt(Column::index).toArray();
    numbers = new double[firstCells.length * chosen.length];
    kinds = new int[chosen.length];
  }

  /** Takes the row that the parser has just added to the cells. */
  void addRow() {
    if (rows == firstCells.length) {
      grow();
    }
    int first = cells.firstOfRow();
    firstCells[rows] = first;
    lines[rows] = cells.line();
    for (int slot = 0; slot < chosen.length; slot++) {
      int cell = first + chosen[slot];
      int digit = cells.digit(cell);
      double number = digit;
      if (digit >= 0) {
        kinds[slot] |= 1 << digit;
      } else if (cells.isEmptyOrNa(cell)) {
        number = Double.NaN;
      } else {
        kinds[slot] |= NO_DIGIT;
        number = cells.number(cell);
        number = Double.isNaN(number) ? OTHER : number;
      }
      numbers[slot * firstCells.length + rows] = number;
    }
    rows++;
  }

  private void grow() {
    int capacity =
        2 * rows
            + 8; // No power of two, at which the columns would evict each other from the cache.
    double[] grown = new double[capacity * chosen.length];
    for (int slot = 0; slot < chosen.length; slot++) {
      System.arraycopy(numbers, slot * rows, grown, slot * capacity, rows);
    }
    numbers = grown;
    firstCells = Arrays.copyOf(firstCells, capacity);
    lines = Arrays.copyOf(lines, capacity);
  }

  void clear() {
    cells.clear();
    Arrays.fill(kinds, 0);
    rows = 0;
  }

  /** Says how many of the file's lines came before the parser's first. */
  void startsAfter(long fileLines) {
    linesBefore = fileLines;
  }

  Cells cells() {
    return cells;
  }

  int rows() {
    return rows;
  }

  long line(int row) {
    return linesBefore + lines[row];
  }

  /**
   * NaN if the cell is empty or NA, or {@link #OTHER}. A slot is a place among the chosen columns.
   */
  double number(int row, int slot) {
    return numbers[slot * firstCells.length + row];
  }

  int kinds(int slot) {
    return kinds[slot];
  }

  /** Adds a column's numbers as they are. */
  void copyTo(Values values, int slot) {
    values.add(numbers, slot * firstCells.length, rows);
  }

  /** Of a cell that is a number. */
  Grouping.Form form(int row, int column) {
    return cells.form(firstCells[row] + column);
  }

  Example example(int row, int column) {
    return new Example(Spelling.shown(text(row, column)), line(row));
  }

  String text(int row, int column) {
    return cells.text(firstCells[row] + column);
  }
}
