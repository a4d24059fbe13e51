package roost.runner.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The end of what an attempt logged or printed. Thread-safe. */
public final class LogTail {
  static final int KEPT_BYTES = 16 << 10;

  private static final InheritableThreadLocal<@Nullable LogTail> CURRENT =
      new InheritableThreadLocal<>();

  private byte[] bytes = {};
  private int used;
  private long total;

  /** Sends what an attempt's threads print to its log, and leaves other threads' text as it is. */
  public static void captureStandardStreams() {
    System.setOut(capture(System.out));
    System.setErr(capture(System.err));
  }

  private static PrintStream capture(PrintStream original) {
    OutputStream router =
        new OutputStream() {
          @Override
          public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
          }

          @Override
          public void write(byte[] text, int offset, int length) {
            LogTail log = CURRENT.get();
            if (log == null) {
              original.write(text, offset, length);
            } else {
              log.append(text, offset, length);
            }
          }
        };
    return new PrintStream(router, true, UTF_8) {
      @Override
      public void close() {
        // Other attempts still print.
      }
    };
  }

  static String shorten(String text, int mostChars) {
    return text.length() <= mostChars ? text : text.substring(0, mostChars) + "...";
  }

  /** Takes what this thread, and the threads that it starts, print from now on. */
  void captureThisThread() {
    CURRENT.set(this);
  }

  void line(String line) {
    byte[] text = (line + "\n").getBytes(UTF_8);
    append(text, 0, text.length);
  }

  private synchronized void append(byte[] text, int offset, int length) {
    int kept = Math.min(length, KEPT_BYTES);
    if (bytes.length == 0) {
      bytes = Arrays.copyOf(bytes, 2 * KEPT_BYTES);
    }
    if (used + kept > bytes.length) {
      System.arraycopy(bytes, used - KEPT_BYTES, bytes, 0, KEPT_BYTES);
      used = KEPT_BYTES;
    }
    System.arraycopy(text, offset + length - kept, bytes, used, kept);
    used += kept;
    total += length;
  }

  public synchronized String text() {
    int kept = Math.min(used, KEPT_BYTES);
    String end = new String(bytes, used - kept, kept, UTF_8);
    return total == kept ? end : "[" + (total - kept) + " earlier bytes dropped]\n" + end;
  }
}
