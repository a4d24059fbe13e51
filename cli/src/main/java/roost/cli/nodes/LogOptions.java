package roost.cli.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.ConsoleHandler;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.cli.terminal.Terminal;

/** Where a node logs. SLF4J hands every library's records to the JDK's logging. */
public class LogOptions {
  private static final int FILE_BYTES = 10 << 20;
  private static final int FILES = 5;

  @Option(
      names = "--log-dir",
      paramLabel = "DIR",
      description = "Log to NAME.0.log there, and keep five files of 10 MiB. Default: stderr.")
  @Nullable Path dir;

  /** The JDK forgets the level of a logger that no one holds. */
  private final List<Logger> held = new ArrayList<>();

  public void start(String node) throws IOException {
    LogManager.getLogManager().reset();
    Logger root = Logger.getLogger("");
    root.addHandler(new SignalNote(handler(node), dir == null));
    setLevel("org.apache.ratis", Level.WARNING);
    setLevel("org.eclipse.jetty", Level.WARNING);
    String debugged = System.getProperty("roost.debug");
    if (debugged != null) {
      setLevel(debugged, Level.FINE);
    }
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> root.log(Level.SEVERE, "Thread " + thread.getName() + " failed", error));
  }

  private void setLevel(String logger, Level level) {
    held.add(Logger.getLogger(logger));
    held.getLast().setLevel(level);
  }

  Handler handler(String node) throws IOException {
    return new BackgroundHandler(destination(node));
  }

  Handler destination(String node) throws IOException {
    Handler handler = dir == null ? new ConsoleHandler() : files(dir, node);
    handler.setLevel(Level.ALL);
    handler.setEncoding(UTF_8.name());
    handler.setFormatter(new Line());
    return handler;
  }

  private static Handler files(Path dir, String node) throws IOException {
    String stem = Files.createDirectories(dir).resolve(node).toString().replace("%", "%%");
    return new FileHandler(stem + ".%g.log", FILE_BYTES, FILES, true);
  }

  /** Only a record's first line starts at the margin, so no text in it can pass for another. */
  private static final class Line extends Formatter {
    @Override
    public String format(LogRecord record) {
      StringWriter text = new StringWriter().append(record.getMessage());
      if (record.getThrown() != null) {
        record.getThrown().printStackTrace(new PrintWriter(text.append('\n')));
      }
      String logger = String.valueOf(record.getLoggerName());
      return String.join(
          " ",
          record.getInstant().truncatedTo(ChronoUnit.MILLIS).toString(),
          record.getLevel().getName(),
          logger.substring(logger.lastIndexOf('.') + 1),
          Terminal.printable(text.toString().strip()).replace("\n", "\n\t") + "\n");
    }
  }
}
