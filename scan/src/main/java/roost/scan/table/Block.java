package roost.scan.table;

import java.util.Arrays;
import java.util.List;

/** Some consecutive rows, whose chosen cells have been tried as numbers. */
final class Block {
  private final Cells cells;
  private final int[] chosen;
  private int[] firstCells = new int[16];
  private long[] lines = new long[16];
  private double[] numbers;
  private int rows;
  private long linesBefore;

  Block(Cells cells, List<Column> columns) {
    this.cells = cells;
    chosen = columns.stream().mapToInt(Column::index).toArray();
    numbers = new double[firstCells.length * chosen.length];
  }

  /** Takes the row that the parser has just added to the cells. */
  void addRow() {
    if (rows == firstCells.length) {
      firstCells = Arrays.copyOf(firstCells, 2 * rows);
      lines = Arrays.copyOf(lines, 2 * rows);
      numbers = Arrays.copyOf(numbers, 2 * rows * chosen.length);
    }
    int first = cells.firstOfRow();
    firstCells[rows] = first;
    lines[rows] = cells.line();
    for (int slot = 0; slot < chosen.length; slot++) {
      numbers[rows * chosen.length + slot] = cells.number(first + chosen[slot]);
    }
    rows++;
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

  /** NaN if the cell is not a number. A slot is a place among the chosen columns. */
  double number(int row, int slot) {
    return numbers[row * chosen.length + slot];
  }

  String text(int row, int column) {
    return cells.text(firstCells[row] + column);
  }
}
