package roost.scan.exact;

import static roost.scan.exact.Patches.COLUMNS;
import static roost.scan.exact.Patches.ROWS;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;

/**
 * A study's covariates as floats, tile after tile and within one column after column. Immutable.
 */
public final class Tiles {
  /** Gives a value for each slot of a tile, from a place on. There is room for a whole tile. */
  @FunctionalInterface
  public interface Factors {
    void set(int firstSlot, int slots, float[] into, int at);
  }

  /** The slots of a tile. Its covariates stay in the first cache. */
  public static final int TILE = 256;

  /**
   * So many tiles stay in the second cache while each sum of a batch has its turn. Then the partial
   * sums move to doubles, after 16 additions and 16 more.
   */
  static final int STRETCH = 16;

  /** A fit's partial sums go with the square of this, so larger designs are fitted in doubles. */
  static final int MOST_SLOPES = 128;

  /** With fewer slots, doubles are quick enough. */
  private static final int LEAST_SLOTS = 1024;

  final RawCovariates raw;
  final Design design;
  final int slopes;
  final int levels;
  final int count;

  /** With room for a patch to reach past the last column. */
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
    values = new float[Math.multiplyExact(count * slopes + COLUMNS, TILE)];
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
    Factors copied = (first, slots, into, at) -> System.arraycopy(factors, first, into, at, slots);
    return sum(List.of(copied), () -> {})[0];
  }

  /** The same for several v, for which the covariates come from memory once. */
  public double[][] sum(List<Factors> factors, Runnable progress) {
    double[][] sums = new double[factors.size()][slopes + levels];
    float[] rows = new float[ROWS * TILE];
    float[] patches = new float[(slopes / COLUMNS + 1) * Patches.SIZE];
    float[] room = new float[Strips.STRIP];
    for (int first = 0; first < count; first += STRETCH) {
      progress.run();
      for (int from = 0; from < sums.length; from += ROWS) {
        int used = Math.min(ROWS, sums.length - from);
        Arrays.fill(patches, 0);
        for (int tile = first; tile < Math.min(count, first + STRETCH); tile++) {
          for (int row = 0; row < used; row++) {
            setRow(factors.get(from + row), tile, rows, row * TILE);
            addByLevel(tile, rows, row * TILE, room, sums[from + row]);
          }
          multiply(rows, tile, slopes, patches, 0);
        }
        for (int row = 0; row < used; row++) {
          Patches.addRow(patches, 0, row, slopes, sums[from + row], 0);
        }
      }
    }
    return sums;
  }

  private void setRow(Factors factors, int tile, float[] rows, int at) {
    int slots = end(tile) - tile * TILE;
    factors.set(tile * TILE, slots, rows, at);
    Arrays.fill(rows, at + slots, at + TILE, 0);
  }

  /** Adds a tile's values, from a place on, to their levels in a vector. Takes a strip of room. */
  void addByLevel(int tile, float[] values, int at, float[] room, double[] vector) {
    int origin = at - tile * TILE;
    for (int from = tile * TILE; from < end(tile); from = endOfRun(from)) {
      vector[slopes + design.level(from)] +=
          Strips.sum(values, origin + from, origin + endOfRun(from), room);
    }
  }

  /** Adds the products of three rows with a tile's first columns to patches, from a place on. */
  void multiply(float[] rows, int tile, int columns, float[] patches, int at) {
    for (int column = 0; column < columns; column += COLUMNS, at += Patches.SIZE) {
      Patches.multiply(rows, values, start(tile) + column * TILE, patches, at);
    }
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
