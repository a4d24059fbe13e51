package roost.scan.tails;

import java.util.List;
import java.util.stream.IntStream;
import roost.scan.support.DoubleStore;
import roost.scan.tails.Cells.Cell;

/** The {@link Cells} in which a set's carriers gather. */
public final class Gatherings {
  private Gatherings() {}

  /**
   * The slots of each, without the cell of all others.
   *
   * @param carriers slots that have the phenotype. Of very many, an even part is looked at
   */
  public static List<int[]> of(Shape shape, int[] carriers) {
    int count = Math.min(carriers.length, Cells.MOST_CARRIERS);
    int[] some =
        IntStream.range(0, count)
            .map(i -> carriers[(int) ((long) i * carriers.length / count)])
            .toArray();
    return Cells.of(some, shape.grades, shape.grades.bySlot(new DoubleStore.Buffer())).stream()
        .filter(cell -> !cell.isRest())
        .map(Cell::members)
        .toList();
  }
}
