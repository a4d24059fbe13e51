package roost.scan.rows;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import roost.api.TaskContext;

/** Holds the panels' residuals: on the heap while there is room, and then in unnamed files. */
final class PanelStore {
  private static final int DOUBLES_PER_WRITE = 1 << 17;

  /** One panel's residuals. Any thread may fetch them. */
  @FunctionalInterface
  interface Stored {
    /** Returns them, in the buffer unless they are on the heap already. */
    double[] fetch(Buffer buffer);
  }

  /** One reducer's room for a panel from a file. */
  static final class Buffer {
    private double[] values = {};

    private double[] reserve(int length) {
      if (values.length < length) {
        values = new double[length];
      }
      return values;
    }
  }

  private final TaskContext context;
  private long heapLeft;

  PanelStore(TaskContext context, long heapBytes) {
    this.context = context;
    heapLeft = heapBytes;
  }

  Stored add(double[] residuals) throws IOException {
    int length = residuals.length;
    heapLeft -= (long) Double.BYTES * length;
    if (heapLeft >= 0) {
      return _ -> residuals;
    }
    MemorySegment mapped = write(residuals);
    return buffer -> {
      double[] values = buffer.reserve(length);
      MemorySegment.copy(mapped, ValueLayout.JAVA_DOUBLE, 0, values, 0, length);
      return values;
    };
  }

  /** Writing comes before mapping, so that a full disk is an error and not a crash. */
  private MemorySegment write(double[] values) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(context.workFolder(), "panel", ""),
            READ,
            WRITE,
            DELETE_ON_CLOSE)) {
      ByteBuffer bytes =
          ByteBuffer.allocate(Double.BYTES * DOUBLES_PER_WRITE).order(ByteOrder.nativeOrder());
      for (int from = 0; from < values.length; from += DOUBLES_PER_WRITE) {
        int count = Math.min(DOUBLES_PER_WRITE, values.length - from);
        bytes.clear().limit(Double.BYTES * count).asDoubleBuffer().put(values, from, count);
        while (bytes.hasRemaining()) {
          file.write(bytes);
        }
      }
      return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.ofAuto());
    }
  }
}
