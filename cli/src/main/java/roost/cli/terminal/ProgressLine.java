package roost.cli.terminal;

import java.util.Locale;
import java.util.function.Supplier;

/** One line of stderr that is redrawn while work goes on, on a terminal only. Thread-safe. */
public final class ProgressLine implements AutoCloseable {
  private static final long REDRAW_MILLIS = 200;
  private static final int BAR_CELLS = 20;
  private static final String ERASE = "\r\033[K";

  // A line that wrapped could not be erased.
  private static final String WRAP_OFF = "\033[?7l";
  private static final String WRAP_ON = "\033[?7h";

  private final Supplier<String> text;
  private boolean drawn;
  private boolean closed;

  private ProgressLine(Supplier<String> text) {
    this.text = text;
  }

  /** Work that ends within the first fifth of a second draws nothing. */
  public static ProgressLine start(Supplier<String> text) {
    ProgressLine line = new ProgressLine(text);
    Thread.ofPlatform().daemon().name("progress").start(line::redraw);
    return line;
  }

  /** A bar and a percentage, for a fraction from 0 to 1. */
  public static String bar(double fraction) {
    double done = Double.isNaN(fraction) ? 0 : Math.clamp(fraction, 0, 1);
    int cells = (int) (done * BAR_CELLS);
    return "["
        + "#".repeat(cells)
        + ".".repeat(BAR_CELLS - cells)
        + "] "
        + (int) (done * 100)
        + "%";
  }

  /** A size such as {@code 512 B} or {@code 1.5 GiB}. */
  public static String size(long bytes) {
    if (bytes < 1024) {
      return bytes + " B";
    }
    int power = (63 - Long.numberOfLeadingZeros(bytes)) / 10;
    double scaled = (double) bytes / (1L << (10 * power));
    return String.format(Locale.ROOT, "%.1f %ciB", scaled, "KMGTPE".charAt(power - 1));
  }

  /** Prints a message that stays, above the line. */
  public synchronized void println(String message) {
    erase();
    System.err.println(message);
  }

  @Override
  public synchronized void close() {
    closed = true;
    erase();
    notifyAll();
  }

  private synchronized void redraw() {
    try {
      for (wait(REDRAW_MILLIS); !closed && Terminal.isAt(2); wait(REDRAW_MILLIS)) {
        System.err.print(ERASE + WRAP_OFF + text.get() + WRAP_ON);
        System.err.flush();
        drawn = true;
      }
    } catch (InterruptedException e) {
      erase();
    }
  }

  private void erase() {
    if (drawn) {
      System.err.print(ERASE);
      System.err.flush();
      drawn = false;
    }
  }
}
