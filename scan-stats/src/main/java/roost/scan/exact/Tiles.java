package roost.scan.exact;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;

/**
 * A study's covariates as floats, tile after tile and within one column after column. Immutable.
 */
public final class Tiles {
  /** Gives a value for each slot of a tile. */
  @FunctionalInterface
  public interface Factors {
    void set(int firstSlot, int slots, float[] into);
  }

  /** The slots of a tile. Its covariates stay in the first cache. */
  public static final int TILE = 256;

  /** Partial sums move to doubles after so many. */
  private static final int TILES_IN_FLOATS = 16;

  /** A fit's partial sums go with the square of this, so larger designs are fitted in doubles. */
  private static final int MOST_SLOPES = 128;

  /** With fewer slots, doubles are quick enough. */
  private static final int LEAST_SLOTS = 1024;

  final RawCovariates raw;
  final Design design;
  final int slopes;
  final int levels;
  final int count;
  final float[] values;
  final List<Factor> factors;

  /** No slot's covariates are longer. */
  final double radius;

  public Tiles(RawCovariates raw) {
    this.raw = raw;
    design = raw.design();
    slopes = design.layout().slopes();
    levels = design.layout().levels();
    count = Math.ceilDiv(design.slots(), TILE);
    values = new float[Math.multiplyExact(count * TILE, slopes)];
    factors = areUsable() ? Factor.of(raw) : List.of();
    radius = Math.sqrt(IntStream.range(0, count).mapToDouble(this::fill).max().orElse(0));
  }

  /** Returns the largest squared length. */
  private double fill(int tile) {
    double largest = 0;
    for (int slot = tile * TILE; slot < end(tile); slot++) {
      double squares = 0;
      for (int j = 0; j < slopes; j++) {
        double value = design.covariate(slot, j);
        values[start(tile) + j * TILE + slot % TILE] = (float) value;
        squares += value * value;
      }
      largest = Math.max(largest, squares);
    }
    return largest;
  }

  /** Whether fits on this design may be made in floats. */
  boolean areUsable() {
    return slopes <= MOST_SLOPES && design.slots() >= LEAST_SLOTS;
  }

  /** Σvx for the slopes and then the levels, with a v for each slot. */
  public double[] sum(float[] factors) {
    return sum((first, slots, into) -> System.arraycopy(factors, first, into, 0, slots));
  }

  /** The same, with the factors of one tile at a time. */
  public double[] sum(Factors factors) {
    double[] sums = newVector();
    float[] row = new float[TILE];
    float[] strips = new float[slopes * Strips.STRIP];
    float[] room = new float[Strips.STRIP];
    for (int tile = 0; tile < count; tile++) {
      int first = tile * TILE;
      factors.set(first, end(tile) - first, row);
      Arrays.fill(row, end(tile) - first, TILE, 0);
      for (int from = first; from < end(tile); from = endOfRun(from)) {
        sums[slopes + design.level(from)] +=
            Strips.sum(row, from - first, endOfRun(from) - first, room);
      }
      Patches.multiplyInOrder(row, values, start(tile), slopes, strips);
      if (tile % TILES_IN_FLOATS == TILES_IN_FLOATS - 1 || tile == count - 1) {
        for (int j = 0; j < slopes; j++) {
          sums[j] += Strips.total(strips, j * Strips.STRIP);
        }
        Arrays.fill(strips, 0);
      }
    }
    return sums;
  }

  int start(int tile) {
    return tile * TILE * slopes;
  }

  /** The slot after its last. */
  int end(int tile) {
    return Math.min(design.slots(), (tile + 1) * TILE);
  }

  /** Where the run of one level ends that starts at a slot, within its tile. */
  int endOfRun(int slot) {
    return Math.min(design.endOfLevel(slot), (slot / TILE + 1) * TILE);
  }

  /** For the slopes, and then the levels. */
  double[] newVector() {
    return new double[slopes + levels];
  }
}
