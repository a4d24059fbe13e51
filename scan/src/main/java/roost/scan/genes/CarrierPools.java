package roost.scan.genes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.tails.Gatherings;
import roost.scan.tails.Shape;

/**
 * The pools of a linear phenotype from which a row's carriers draw. Each group in which they gather
 * is one. All other carriers share a blend of their strata.
 */
final class CarrierPools {
  /** A normal trait's group is wide if its variance is so many standard errors above the rest. */
  private static final double WIDE = 3;

  private final Gene gene;
  private final int slots;
  private final IntToDoubleFunction residuals;

  /** The slots of the row's usable carriers, but for slight dosages. */
  private final int[] carriers;

  /**
   * @param residuals by slot, and NaN outside the set's fit
   */
  CarrierPools(Subject subject, Gene.Row row, IntToDoubleFunction residuals) {
    gene = subject.gene();
    slots = subject.values().length;
    this.residuals = residuals;
    Gene.Column burden = gene.columns().get(row.burden());
    IntStream.Builder found = IntStream.builder();
    gene.forCarriers(
        burden,
        (carrier, copies) -> {
          if (2 * copies >= Math.min(1, burden.usualCopies())) {
            found.add(gene.slots()[carrier]);
          }
        });
    carriers = found.build().filter(this::isUsable).toArray();
  }

  private boolean isUsable(int slot) {
    return !Double.isNaN(residuals.applyAsDouble(slot));
  }

  /**
   * Null if normal scores will do.
   *
   * @param variance that of all residuals
   */
  @Nullable Draws draws(Shape shape, double variance) {
    List<int[]> groups =
        Gatherings.of(shape, carriers).stream()
            .map(members -> Arrays.stream(members).filter(this::isUsable).toArray())
            .filter(members -> members.length > 1)
            .toList();
    List<Law> pools = new ArrayList<>(groups.stream().map(this::lawOf).toList());
    if (shape.isNormal()
        && IntStream.range(0, groups.size())
            .noneMatch(i -> isWide(pools.get(i).variance / variance, groups.get(i).length))) {
      return null;
    }
    byte[] poolOfSlot = new byte[slots];
    for (int i = 0; i < groups.size(); i++) {
      for (int slot : groups.get(i)) {
        poolOfSlot[slot] = (byte) (i + 1);
      }
    }
    pools.addFirst(blend(shape.strata(), poolOfSlot));
    return new Draws.FromPools(
        pools,
        carrier -> poolOfSlot[gene.slots()[carrier]],
        carrier -> residuals.applyAsDouble(gene.slots()[carrier]));
  }

  private static boolean isWide(double ratio, int size) {
    return (ratio - 1) * Math.sqrt(size / 2.0) > WIDE;
  }

  private Law lawOf(int[] members) {
    return Law.of(members.length, i -> residuals.applyAsDouble(members[i]), _ -> 1);
  }

  /** Each stratum counts by the carriers outside the groups that it has. */
  private Law blend(IntUnaryOperator strata, byte[] poolOfSlot) {
    double[] carried = new double[1 << Byte.SIZE];
    int[] sizes = new int[carried.length];
    int[] ofSlots = new int[slots];
    for (int slot = 0; slot < slots; slot++) {
      if (isUsable(slot)) {
        ofSlots[slot] = strata.applyAsInt(slot);
        sizes[ofSlots[slot]]++;
      }
    }
    int[] others = Arrays.stream(carriers).filter(slot -> poolOfSlot[slot] == 0).toArray();
    Arrays.stream(others).forEach(slot -> carried[ofSlots[slot]]++);
    return Law.of(
        slots,
        residuals,
        slot -> others.length == 0 ? 1 : carried[ofSlots[slot]] / sizes[ofSlots[slot]]);
  }
}
