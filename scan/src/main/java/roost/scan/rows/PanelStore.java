package roost.scan.rows;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import roost.api.TaskContext;
import roost.scan.text.CheckedBytes;

/** Holds the panels' residuals: on the heap while there is room, and then in unnamed files. */
final class PanelStore {
  private static final int BLOCK_DOUBLES = 1 << 10;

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
    CheckedBytes file = write(residuals);
    return buffer -> {
      double[] values = buffer.reserve(length);
      byte[] block = new byte[Double.BYTES * BLOCK_DOUBLES];
      DoubleBuffer doubles = ByteBuffer.wrap(block).order(ByteOrder.nativeOrder()).asDoubleBuffer();
      for (int from = 0; from < length; from += BLOCK_DOUBLES) {
        file.read(from / BLOCK_DOUBLES, block);
        doubles.get(0, values, from, Math.min(BLOCK_DOUBLES, length - from));
      }
      return values;
    };
  }

  private CheckedBytes write(double[] values) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(context.workFolder(), "panel", ""),
            READ,
            WRITE,
            DELETE_ON_CLOSE)) {
      return CheckedBytes.append(file, MemorySegment.ofArray(values), Double.BYTES * BLOCK_DOUBLES);
    }
  }
}
