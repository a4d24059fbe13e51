package roost.scan.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A column of doubles, NaN for missing. Thousands may be held at once, so each run of rows takes
 * the fewest bytes that give its values back exactly: 1, 4 or 8 each.
 */
final class Values {
  private static final int RUN_ROWS = 1024;
  private static final float LARGEST_SCALE = 1e9f;

  /** A value of 1 or 4 bytes is a count of units of 1/scale, and the lowest count is NaN. */
  private record Run(ValueStore.Slab slab, int offset, int width, float scale) {
    double get(int index) {
      long units = slab.get(offset + index * width, width);
      if (width == Double.BYTES) {
        return Double.longBitsToDouble(units);
      }
      if (width == Integer.BYTES) {
        return units == Integer.MIN_VALUE ? Double.NaN : (int) units / (double) scale;
      }
      return units == Byte.MIN_VALUE ? Double.NaN : (byte) units;
    }
  }

  private final ValueStore store;
  private final List<Run> runs = new ArrayList<>();
  private final double[] lastRun = new double[RUN_ROWS];
  private int size;

  Values(ValueStore store) {
    this.store = store;
  }

  /** Raises {@link UncheckedIOException} if the store fails. */
  void add(double value) {
    lastRun[size++ % RUN_ROWS] = value + 0.0; // Adding turns -0 into 0.
    if (size % RUN_ROWS == 0) {
      runs.add(packLastRun());
    }
  }

  int size() {
    return size;
  }

  double get(int row) {
    int run = row / RUN_ROWS;
    return run < runs.size() ? runs.get(run).get(row % RUN_ROWS) : lastRun[row % RUN_ROWS];
  }

  /** A new set of the rows that are not NaN. */
  BitSet present() {
    long[] words = new long[Math.ceilDiv(size, Long.SIZE)];
    for (int row = 0; row < size; ) {
      Run run = row / RUN_ROWS < runs.size() ? runs.get(row / RUN_ROWS) : null;
      for (int index = 0; index < RUN_ROWS && row < size; index++, row++) {
        double value = run == null ? lastRun[index] : run.get(index);
        words[row / Long.SIZE] |= Double.isNaN(value) ? 0 : 1L << row;
      }
    }
    return BitSet.valueOf(words);
  }

  private Run packLastRun() {
    int[] units = new int[RUN_ROWS];
    float scale = 1;
    while (scale <= LARGEST_SCALE && !toUnits(scale, units)) {
      scale *= 10;
    }
    int width =
        scale > LARGEST_SCALE ? Double.BYTES : scale == 1 && fitBytes(units) ? 1 : Integer.BYTES;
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
      ValueStore.Place place = store.add(bytes);
      return new Run(place.slab(), place.offset(), width, scale);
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
