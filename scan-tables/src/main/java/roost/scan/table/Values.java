package roost.scan.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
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

  /** By unsigned byte. */
  private static final double[] BYTE_VALUES =
      IntStream.range(0, 1 << Byte.SIZE)
          .mapToDouble(code -> (byte) code == Byte.MIN_VALUE ? Double.NaN : (byte) code)
          .toArray();

  private static final int FIELD_BITS = 4;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final ValueStore store;

  /** For each run: its place in the store, then its width, then its scale's index. */
  private long[] runs = {};

  private double[] lastRun = new double[RUN_ROWS];
  private int size;

  /** Which unsigned bytes its runs have, while all of those are of bytes. */
  private boolean @Nullable [] byteValues = new boolean[BYTE_VALUES.length];

  Values(ValueStore store) {
    this.store = store;
  }

  /** A finished column. Fails as {@link #add} does. */
  static Values of(ValueStore store, double[] all) {
    Values values = new Values(store);
    values.add(all, 0, all.length);
    values.finish();
    return values;
  }

  /** The most that the places of so many values take. */
  static long heapBytes(long values) {
    return values / RUN_ROWS * Long.BYTES * 3 / 2;
  }

  /** Raises {@link UncheckedIOException} if the store fails. */
  void add(double value) {
    lastRun[size++ % RUN_ROWS] = value;
    if (size % RUN_ROWS == 0) {
      storeLastRun();
    }
  }

  /** The same for a range. */
  void add(double[] some, int from, int count) {
    for (int done = 0, step; done < count; done += step) {
      int at = size % RUN_ROWS;
      step = Math.min(count - done, RUN_ROWS - at);
      System.arraycopy(some, from + done, lastRun, at, step);
      size += step;
      if (size % RUN_ROWS == 0) {
        storeLastRun();
      }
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
    return BYTE_VALUES[units & 0xFF];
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

    /** Valid until the next call of either. */
    ByteBuffer packedAt(int row) {
      long run = runs[row / RUN_ROWS];
      store.read(place(run), RUN_ROWS * width(run), bytes, block);
      return bytes;
    }

    double[] startingAt(int row) {
      long run = runs[row / RUN_ROWS];
      var _ = packedAt(row);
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

  /** Takes some rows' values, which are valid until it returns. */
  @FunctionalInterface
  interface RunTaker {
    void take(int firstRow, double[] values, int count);
  }

  void forEachRun(RunTaker taker) {
    RunReader reader = new RunReader();
    for (int row = 0; row < size; row += RUN_ROWS) {
      taker.take(row, reader.startingAt(row), Math.min(RUN_ROWS, size - row));
    }
  }

  double[] toArray() {
    double[] all = new double[size];
    forEachRun((row, run, count) -> System.arraycopy(run, 0, all, row, count));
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
    int most = byteValues == null ? wanted : Math.min(wanted, numbersAmong(byteValues));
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

  private static int numbersAmong(boolean[] codes) {
    return Indexes.below(codes.length, code -> codes[code] && !Double.isNaN(BYTE_VALUES[code]))
        .length;
  }

  /** A new set of the rows that are not NaN. */
  BitSet present() {
    return between(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
  }

  /** A new set of the rows with one value. */
  BitSet equalTo(double value) {
    return between(value, value);
  }

  private BitSet between(double least, double most) {
    long[] words = new long[runs.length * (RUN_ROWS / Long.SIZE)];
    byte[] bitOfByte = new byte[BYTE_VALUES.length];
    for (int code = 0; code < bitOfByte.length; code++) {
      bitOfByte[code] = (byte) (BYTE_VALUES[code] >= least && BYTE_VALUES[code] <= most ? 1 : 0);
    }
    RunReader reader = new RunReader();
    for (int row = 0; row < size; row += RUN_ROWS) {
      if (width(runs[row / RUN_ROWS]) == Byte.BYTES) {
        byte[] run = reader.packedAt(row).array();
        for (int i = 0; i < RUN_ROWS; i += Long.SIZE) {
          words[(row + i) / Long.SIZE] = bitsOf(bitOfByte, run, i);
        }
      } else {
        double[] run = reader.startingAt(row);
        for (int i = 0; i < RUN_ROWS; i += Long.SIZE) {
          words[(row + i) / Long.SIZE] = between(least, most, run, i);
        }
      }
    }
    return BitSet.valueOf(words);
  }

  /** A disease's cases are sought many times a night, so its bytes are not unpacked for that. */
  private static long bitsOf(byte[] bitOfByte, byte[] run, int from) {
    long word = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      word |= (long) bitOfByte[run[from + i] & 0xFF] << i;
    }
    return word;
  }

  /** Without a branch, since no order of cases can be foreseen. */
  private static long between(double least, double most, double[] run, int from) {
    long word = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      double value = run[from + i];
      word |= ((value >= least ? 1L : 0L) & (value <= most ? 1L : 0L)) << i;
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
    byte[] small = new byte[RUN_ROWS];
    if (toBytes(small)) {
      for (int i = 0; byteValues != null && i < RUN_ROWS; i++) {
        byteValues[small[i] & 0xFF] = true;
      }
      return stored(ByteBuffer.wrap(small), 0);
    }
    byteValues = null;
    int[] units = new int[RUN_ROWS];
    int scale = 0;
    while (scale < SCALES.length && !toUnits(SCALES[scale], units)) {
      scale++;
    }
    int width = scale == SCALES.length ? Double.BYTES : widthOf(units);
    ByteBuffer bytes = ByteBuffer.allocate(RUN_ROWS * width);
    switch (width) {
      case Double.BYTES -> {
        Arrays.setAll(lastRun, i -> lastRun[i] + 0.0); // Adding turns -0 into 0.
        bytes.asDoubleBuffer().put(lastRun);
      }
      case Integer.BYTES -> bytes.asIntBuffer().put(units);
      default -> {
        for (int i = 0; i < RUN_ROWS; i++) {
          bytes.putShort(Short.BYTES * i, (short) Math.max(units[i], Short.MIN_VALUE));
        }
      }
    }
    return stored(bytes, scale);
  }

  private long stored(ByteBuffer run, int scale) {
    try {
      return (store.add(run) << FIELD_BITS | run.capacity() / RUN_ROWS) << FIELD_BITS | scale;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean toBytes(byte[] units) {
    for (int i = 0; i < RUN_ROWS; i++) {
      double value = lastRun[i];
      units[i] = Double.isNaN(value) ? Byte.MIN_VALUE : (byte) value;
      if (ofByte(units[i]) != value && !Double.isNaN(value)) {
        return false;
      }
    }
    return true;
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

  private static int widthOf(int[] units) {
    int largest = 0;
    for (int unit : units) {
      largest = Math.max(largest, Math.abs(unit)); // That of NaN's count stays negative.
    }
    return largest > Short.MAX_VALUE ? Integer.BYTES : Short.BYTES;
  }
}
