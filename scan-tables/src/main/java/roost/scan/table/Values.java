package roost.scan.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import roost.scan.support.Indexes;

/**
 * A column of doubles, NaN for missing, which is filled, finished and then read. Thousands may be
 * held at once, so each run of rows takes the fewest bytes that give its values back exactly: 1, 2,
 * 4 or 8 each. A value of up to 4 bytes is a count of units of 1/scale, and the lowest count is
 * NaN.
 */
final class Values {
  /** Short, since every column has one on the heap while the table is read. */
  private static final int RUN_ROWS = ValueStore.BLOCK_BYTES;

  /** Reading a value by itself costs about as much as reading so many in order. */
  private static final int COST_ALONE = 16;

  private static final double[] SCALES = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};
  private static final int FIELD_BITS = 4;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final ValueStore store;

  /** For each run: its place in the store, then its width, then its scale's index. */
  private long[] runs = {};

  private double[] lastRun = new double[RUN_ROWS];
  private int size;

  /** The counts of its runs, as unsigned bytes, while all of those are of bytes. */
  private @Nullable BitSet byteValues = new BitSet();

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

  private static long place(long run) {
    return run >> (2 * FIELD_BITS);
  }

  private static int width(long run) {
    return (int) (run >> FIELD_BITS) & FIELD_MASK;
  }

  private static double ofByte(byte units) {
    return units == Byte.MIN_VALUE ? Double.NaN : units;
  }

  private static double ofShort(short units, long run) {
    return units == Short.MIN_VALUE ? Double.NaN : ofInt(units, run);
  }

  private static double ofInt(int units, long run) {
    return units == Integer.MIN_VALUE ? Double.NaN : units / SCALES[(int) run & FIELD_MASK];
  }

  double get(int row) {
    long run = runs[row / RUN_ROWS];
    long units = store.get(place(run) + (long) (row % RUN_ROWS) * width(run), width(run));
    return switch (width(run)) {
      case Double.BYTES -> Double.longBitsToDouble(units);
      case Integer.BYTES -> ofInt((int) units, run);
      case Short.BYTES -> ofShort((short) units, run);
      default -> ofByte((byte) units);
    };
  }

  /** Unpacks whole runs. The last ends in NaNs. */
  private final class RunReader {
    private final ByteBuffer bytes = ByteBuffer.allocate(RUN_ROWS * Double.BYTES);
    private final byte[] block = new byte[ValueStore.BLOCK_BYTES];
    private final int[] units = new int[RUN_ROWS];
    private final double[] values = new double[RUN_ROWS];

    /** Valid until the next call. */
    double[] startingAt(int row) {
      long run = runs[row / RUN_ROWS];
      store.read(place(run), RUN_ROWS * width(run), bytes, block);
      switch (width(run)) {
        case Double.BYTES -> bytes.asDoubleBuffer().get(values);
        case Integer.BYTES -> {
          bytes.asIntBuffer().get(units);
          for (int i = 0; i < RUN_ROWS; i++) {
            values[i] = ofInt(units[i], run);
          }
        }
        case Short.BYTES -> {
          for (int i = 0; i < RUN_ROWS; i++) {
            values[i] = ofShort(bytes.getShort(Short.BYTES * i), run);
          }
        }
        default -> {
          byte[] small = bytes.array();
          for (int i = 0; i < RUN_ROWS; i++) {
            values[i] = ofByte(small[i]);
          }
        }
      }
      return values;
    }
  }

  double[] toArray() {
    double[] all = new double[size];
    RunReader reader = new RunReader();
    for (int row = 0; row < size; row += RUN_ROWS) {
      System.arraycopy(reader.startingAt(row), 0, all, row, Math.min(RUN_ROWS, size - row));
    }
    return all;
  }

  /** A new array with the values of some rows. */
  double[] get(int[] rows) {
    if (rows.length < size / COST_ALONE) {
      return Arrays.stream(rows).mapToDouble(this::get).toArray();
    }
    return Indexes.pick(toArray(), rows);
  }

  /** The first distinct values of some rows, without NaN. */
  NavigableSet<Double> firstDistinct(int wanted, IntPredicate rows) {
    // A disease has two values, and would otherwise be read to its end in search of a third.
    int most = byteValues == null ? wanted : Math.min(wanted, byteValues.cardinality());
    double[] distinct = new double[most];
    int count = 0;
    RunReader reader = new RunReader();
    for (int row = 0; row < size && count < most; row += RUN_ROWS) {
      double[] run = reader.startingAt(row);
      for (int i = 0; i < RUN_ROWS && count < most; i++) {
        int at = 0;
        while (at < count && distinct[at] != run[i]) {
          at++;
        }
        if (at == count && !Double.isNaN(run[i]) && rows.test(row + i)) {
          distinct[count++] = run[i];
        }
      }
    }
    return new TreeSet<>(Arrays.stream(distinct, 0, count).boxed().toList());
  }

  /** A new set of the rows that are not NaN. */
  BitSet present() {
    long[] words = new long[runs.length * (RUN_ROWS / Long.SIZE)];
    RunReader reader = new RunReader();
    for (int row = 0; row < size; row += RUN_ROWS) {
      double[] run = reader.startingAt(row);
      for (int i = 0; i < RUN_ROWS; i += Long.SIZE) {
        words[(row + i) / Long.SIZE] = present(run, i);
      }
    }
    return BitSet.valueOf(words);
  }

  private static long present(double[] run, int from) {
    long word = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      word |= (Double.isNaN(run[from + i]) ? 0L : 1L) << i;
    }
    return word;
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
    int width = scale == SCALES.length ? Double.BYTES : widthOf(units, scale);
    ByteBuffer bytes = ByteBuffer.allocate(RUN_ROWS * width);
    switch (width) {
      case Double.BYTES -> bytes.asDoubleBuffer().put(lastRun);
      case Integer.BYTES -> bytes.asIntBuffer().put(units);
      case Short.BYTES -> {
        for (int i = 0; i < RUN_ROWS; i++) {
          bytes.putShort(Short.BYTES * i, (short) Math.max(units[i], Short.MIN_VALUE));
        }
      }
      default -> {
        for (int i = 0; i < RUN_ROWS; i++) {
          bytes.put(i, (byte) Math.max(units[i], Byte.MIN_VALUE));
        }
      }
    }
    noteByteValues(bytes, width);
    try {
      return (store.add(bytes) << FIELD_BITS | width) << FIELD_BITS | scale;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void noteByteValues(ByteBuffer run, int width) {
    if (width > 1) {
      byteValues = null;
    }
    for (int i = 0; byteValues != null && i < RUN_ROWS; i++) {
      byte units = run.get(i);
      if (!byteValues.get(units & 0xFF) && units != Byte.MIN_VALUE) {
        byteValues.set(units & 0xFF);
      }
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

  private static int widthOf(int[] units, int scale) {
    int largest = 0;
    for (int unit : units) {
      largest = Math.max(largest, Math.abs(unit)); // That of NaN's count stays negative.
    }
    if (largest > Short.MAX_VALUE) {
      return Integer.BYTES;
    }
    return scale == 0 && largest <= Byte.MAX_VALUE ? 1 : Short.BYTES;
  }
}
