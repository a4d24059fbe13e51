package roost.scan.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * A column of doubles, NaN for missing, which is filled, finished and then read. Thousands may be
 * held at once, so each run of rows takes the fewest bytes that give its values back exactly: 1, 4
 * or 8 each. A value of 1 or 4 bytes is a count of units of 1/scale, and the lowest count is NaN.
 */
final class Values {
  /** Short, since every column has one on the heap while the table is read. */
  private static final int RUN_ROWS = 256;

  private static final double[] SCALES = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};
  private static final int FIELD_BITS = 4;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final ValueStore store;

  /** For each run: its place in the store, then its width, then its scale's index. */
  private long[] runs = {};

  private double[] lastRun = new double[RUN_ROWS];
  private int size;

  Values(ValueStore store) {
    this.store = store;
  }

  /** A finished column. Fails as {@link #add} does. */
  static Values of(ValueStore store, double[] all) {
    Values values = new Values(store);
    for (double value : all) {
      values.add(value);
    }
    values.finish();
    return values;
  }

  /** The most that the places of so many values take. */
  static long heapBytes(long values) {
    return values / RUN_ROWS * Long.BYTES * 3 / 2;
  }

  /** Raises {@link UncheckedIOException} if the store fails. */
  void add(double value) {
    lastRun[size++ % RUN_ROWS] = value + 0.0; // Adding turns -0 into 0.
    if (size % RUN_ROWS == 0) {
      storeLastRun();
    }
  }

  /** Fails as {@link #add} does. */
  void finish() {
    if (size % RUN_ROWS > 0) {
      Arrays.fill(lastRun, size % RUN_ROWS, RUN_ROWS, Double.NaN);
      storeLastRun();
    }
    runs = Arrays.copyOf(runs, Math.ceilDiv(size, RUN_ROWS));
    lastRun = new double[0];
  }

  int size() {
    return size;
  }

  double get(int row) {
    long run = runs[row / RUN_ROWS];
    int width = (int) (run >> FIELD_BITS) & FIELD_MASK;
    long units = store.get((run >> (2 * FIELD_BITS)) + (long) (row % RUN_ROWS) * width, width);
    if (width == Double.BYTES) {
      return Double.longBitsToDouble(units);
    }
    if (width == Integer.BYTES) {
      return units == Integer.MIN_VALUE ? Double.NaN : (int) units / SCALES[(int) run & FIELD_MASK];
    }
    return units == Byte.MIN_VALUE ? Double.NaN : (byte) units;
  }

  double[] toArray() {
    double[] all = new double[size];
    Arrays.setAll(all, this::get);
    return all;
  }

  /** The first distinct values of some rows, without NaN. */
  NavigableSet<Double> firstDistinct(int most, IntPredicate rows) {
    NavigableSet<Double> distinct = new TreeSet<>();
    double last = Double.NaN;
    for (int row = 0; row < size && distinct.size() < most; row++) {
      double value = rows.test(row) ? get(row) : Double.NaN;
      if (value != last && !Double.isNaN(value)) {
        distinct.add(value);
        last = value;
      }
    }
    return distinct;
  }

  /** A new set of the rows that are not NaN. */
  BitSet present() {
    long[] words = new long[Math.ceilDiv(size, Long.SIZE)];
    for (int row = 0; row < size; row++) {
      words[row / Long.SIZE] |= Double.isNaN(get(row)) ? 0 : 1L << row;
    }
    return BitSet.valueOf(words);
  }

  private void storeLastRun() {
    int run = (size - 1) / RUN_ROWS;
    if (run == runs.length) {
      runs = Arrays.copyOf(runs, run + run / 2 + 1);
    }
    runs[run] = packLastRun();
  }

  private long packLastRun() {
    int[] units = new int[RUN_ROWS];
    int scale = 0;
    while (scale < SCALES.length && !toUnits(SCALES[scale], units)) {
      scale++;
    }
    int width =
        scale == SCALES.length ? Double.BYTES : scale == 0 && fitBytes(units) ? 1 : Integer.BYTES;
    ByteBuffer bytes = ByteBuffer.allocate(RUN_ROWS * width);
    switch (width) {
      case Double.BYTES -> bytes.asDoubleBuffer().put(lastRun);
      case Integer.BYTES -> bytes.asIntBuffer().put(units);
      default -> {
        for (int i = 0; i < RUN_ROWS; i++) {
          bytes.put(i, (byte) Math.max(units[i], Byte.MIN_VALUE));
        }
      }
    }
    try {
      return (store.add(bytes) << FIELD_BITS | width) << FIELD_BITS | scale;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean toUnits(double scale, int[] units) {
    for (int i = 0; i < RUN_ROWS; i++) {
      double rounded = Math.rint(lastRun[i] * scale);
      if (Double.isNaN(rounded)) {
        units[i] = Integer.MIN_VALUE;
      } else if (rounded / scale == lastRun[i] && Math.abs(rounded) <= Integer.MAX_VALUE) {
        units[i] = (int) rounded;
      } else {
        return false;
      }
    }
    return true;
  }

  private static boolean fitBytes(int[] units) {
    for (int unit : units) {
      if (unit != Integer.MIN_VALUE && Math.abs(unit) > Byte.MAX_VALUE) {
        return false;
      }
    }
    return true;
  }
}
