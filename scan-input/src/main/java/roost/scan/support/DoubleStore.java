package roost.scan.support;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import roost.scan.text.CheckedBytes;

/** Holds large arrays: on the heap while there is room, and then in unnamed files. Thread-safe. */
public final class DoubleStore {
  private static final int BLOCK_DOUBLES = 1 << 10;

  /**
   * One array. Any thread may read it. A damaged file raises {@link java.io.UncheckedIOException}.
   */
  public interface Stored {
    /** Copies a range. */
    void read(int from, int count, double[] into, int at);

    /** All of it, in the buffer unless it is on the heap already. Not to be changed. */
    double[] fetch(Buffer buffer);
  }

  /** The same for floats. */
  public interface StoredFloats {
    void read(int from, int count, float[] into, int at);

    float[] fetch(Buffer buffer);

    /** What that takes of the buffer. */
    default long fetchedBytes() {
      return 0;
    }
  }

  /** An array of longs, which is only fetched whole. */
  @FunctionalInterface
  public interface StoredLongs {
    long[] fetch(Buffer buffer);
  }

  /** An array of bytes. */
  @FunctionalInterface
  public interface StoredBytes {
    /** A new array with a range. */
    byte[] read(int from, int count);
  }

  /** One thread's room for an array from a file. */
  public static final class Buffer {
    private double[] values = {};
    private float[] floats = {};
    private long[] longs = {};
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record OnHeap(double[] values) implements Stored {
    @Override
    public void read(int from, int count, double[] into, int at) {
      System.arraycopy(values, from, into, at, count);
    }

    @Override
    public double[] fetch(Buffer buffer) {
      return values;
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record FloatsOnHeap(float[] values) implements StoredFloats {
    @Override
    public void read(int from, int count, float[] into, int at) {
      System.arraycopy(values, from, into, at, count);
    }

    @Override
    public float[] fetch(Buffer buffer) {
      return values;
    }
  }

  private record FloatsInFile(CheckedBytes file, int length) implements StoredFloats {
    @Override
    public void read(int from, int count, float[] into, int at) {
      copy(file, Float.BYTES, from, count, MemorySegment.ofArray(into), at);
    }

    @Override
    public float[] fetch(Buffer buffer) {
      if (buffer.floats.length < length) {
        buffer.floats = new float[length];
      }
      read(0, length, buffer.floats, 0);
      return buffer.floats;
    }

    @Override
    public long fetchedBytes() {
      return (long) Float.BYTES * length;
    }
  }

  private record InFile(CheckedBytes file, int length) implements Stored {
    @Override
    public void read(int from, int count, double[] into, int at) {
      copy(file, Double.BYTES, from, count, MemorySegment.ofArray(into), at);
    }

    @Override
    public double[] fetch(Buffer buffer) {
      if (buffer.values.length < length) {
        buffer.values = new double[length];
      }
      read(0, length, buffer.values, 0);
      return buffer.values;
    }
  }

  private final Path folder;
  private final long heapBytes;
  private final AtomicLong heapLeft;

  /** The files outlive the folder. */
  public DoubleStore(Path folder, long heapBytes) {
    this.folder = folder;
    this.heapBytes = heapBytes;
    heapLeft = new AtomicLong(heapBytes);
  }

  /** On the heap and in files. */
  public long bytes() {
    return heapBytes - heapLeft.get();
  }

  /** Takes the array over. */
  public Stored add(double[] values) throws IOException {
    if (heapLeft.addAndGet((long) -Double.BYTES * values.length) >= 0) {
      return new OnHeap(values);
    }
    return new InFile(write(MemorySegment.ofArray(values)), values.length);
  }

  public StoredFloats add(float[] values) throws IOException {
    if (heapLeft.addAndGet((long) -Float.BYTES * values.length) >= 0) {
      return new FloatsOnHeap(values);
    }
    return new FloatsInFile(write(MemorySegment.ofArray(values)), values.length);
  }

  public StoredLongs add(long[] values) throws IOException {
    int length = values.length;
    if (heapLeft.addAndGet((long) -Long.BYTES * length) >= 0) {
      return _ -> values;
    }
    CheckedBytes file = write(MemorySegment.ofArray(values));
    return buffer -> {
      if (buffer.longs.length < length) {
        buffer.longs = new long[length];
      }
      copy(file, Long.BYTES, 0, length, MemorySegment.ofArray(buffer.longs), 0);
      return buffer.longs;
    };
  }

  public StoredBytes add(byte[] values) throws IOException {
    if (heapLeft.addAndGet(-values.length) >= 0) {
      return (from, count) -> Arrays.copyOfRange(values, from, from + count);
    }
    CheckedBytes file = write(MemorySegment.ofArray(values));
    return (from, count) -> {
      byte[] some = new byte[count];
      copy(file, Byte.BYTES, from, count, MemorySegment.ofArray(some), 0);
      return some;
    };
  }

  /** Copies a range of values that have so many bytes each. */
  private static void copy(
      CheckedBytes file, long size, int from, int count, MemorySegment into, int at) {
    byte[] block = new byte[Double.BYTES * BLOCK_DOUBLES];
    for (long done = 0, step; done < size * count; done += step) {
      long first = (size * from + done) % block.length;
      step = Math.min(block.length - first, size * count - done);
      file.read((size * from + done) / block.length, block);
      MemorySegment.copy(MemorySegment.ofArray(block), first, into, size * at + done, step);
    }
  }

  private CheckedBytes write(MemorySegment bytes) throws IOException {
    try (FileChannel file =
        FileChannel.open(Files.createTempFile(folder, "panel", ""), READ, WRITE, DELETE_ON_CLOSE)) {
      return CheckedBytes.append(file, bytes, Double.BYTES * BLOCK_DOUBLES);
    }
  }
}
