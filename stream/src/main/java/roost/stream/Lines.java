package roost.stream;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Emitter;

/** Turns a command's output into pairs or a part, and pairs back into lines. */
final class Lines {
  static final int PIPE_BYTES = 64 << 10;

  private static final int MOST_LINE_BYTES = 64 << 20;
  private static final long ONES = 0x0101010101010101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Lines() {}

  static void write(Bytes key, Iterable<Bytes> values, OutputStream out) throws IOException {
    for (Bytes value : values) {
      key.writeTo(out);
      value.writeTo(out);
    }
  }

  /**
   * Emits a mapper's lines. Those of a command that reads lines may hold any bytes, but no packed
   * file.
   *
   * @throws BadInputException if they turn out to be no lines, which sorting would destroy
   */
  static void emitText(InputStream in, boolean ofWholeFile, Emitter<Bytes, Bytes> out)
      throws IOException {
    WatchedOutput output = new WatchedOutput(in);
    emit(output, out);
    if (output.isBinary() && (ofWholeFile || output.endsWithinALine())) {
      throw binary();
    }
  }

  private static BadInputException binary() {
    return new BadInputException(
        "Its output is binary, and sorting it as lines would destroy it. Give --reduces 0 to save"
            + " a mapper's unchanged, or have the command write text.");
  }

  static void emit(InputStream in, Emitter<Bytes, Bytes> out) throws IOException {
    Bytes key = new Bytes();
    Bytes value = new Bytes();
    byte[] buffer = new byte[2 * PIPE_BYTES];
    int filled = 0;
    while (true) {
      if (filled >= MOST_LINE_BYTES) {
        throw new BadInputException(
            "It wrote a line of over %d MiB, which is more than the shuffle takes."
                .formatted(MOST_LINE_BYTES >> 20));
      }
      if (filled == buffer.length) {
        buffer = Arrays.copyOf(buffer, 2 * filled);
      }
      int read = in.read(buffer, filled, Math.min(PIPE_BYTES, buffer.length - filled));
      if (read < 0 && filled == 0) {
        return;
      }
      int fresh = filled;
      if (read < 0) {
        buffer[filled++] = '\n';
      } else {
        filled += read;
      }
      int start = 0;
      for (int end = find(buffer, fresh, filled, '\n'); end < filled; ) {
        // At any line, since a combiner's have been sorted.
        if (Signatures.begins(buffer, start, end)) {
          throw binary();
        }
        int tab = find(buffer, start, end, '\t');
        out.emit(key.set(buffer, start, tab - start), value.set(buffer, tab, end + 1 - tab));
        start = end + 1;
        end = find(buffer, start, filled, '\n');
      }
      if (start > 0) {
        filled -= start;
        System.arraycopy(buffer, start, buffer, 0, filled);
      }
    }
  }

  /**
   * Returns the first index of the byte in [from, to), or {@code to}. Unlike {@code ByteSearch}, it
   * loads words that reach past {@code to}, which is faster on short lines.
   */
  static int find(byte[] bytes, int from, int to, char wanted) {
    int at = from;
    for (; at < to && at <= bytes.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at) ^ (ONES * wanted);
      long zeros = (word - ONES) & ~word & (ONES << 7);
      if (zeros != 0) {
        return Math.min(to, at + Long.numberOfTrailingZeros(zeros) / 8);
      }
    }
    while (at < to && bytes[at] != wanted) {
      at++;
    }
    return Math.min(at, to);
  }
}
