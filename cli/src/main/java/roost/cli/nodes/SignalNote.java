package roost.cli.nodes;

import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/** Names the signal that ends a node, just before the JDK's shutdown hook closes the log. */
final class SignalNote extends Handler {
  private final Handler log;
  private final boolean logsToStderr;

  SignalNote(Handler log, boolean logsToStderr) {
    this.log = log;
    this.logsToStderr = logsToStderr;
  }

  @Override
  public void publish(LogRecord record) {
    log.publish(record);
  }

  @Override
  public void flush() {
    log.flush();
  }

  /** The JDK has no public API for signals, but names the thread that runs the hooks after one. */
  @Override
  public void close() {
    Thread.getAllStackTraces().keySet().stream()
        .map(Thread::getName)
        .filter(name -> name.matches("SIG[A-Z]+ handler"))
        .findAny()
        .ifPresent(name -> note("Stopping: it got " + name.substring(0, name.indexOf(' '))));
    log.close();
  }

  private void note(String reason) {
    LogRecord record = new LogRecord(Level.INFO, reason);
    record.setLoggerName(SignalNote.class.getName());
    log.publish(record);
    if (!logsToStderr) {
      System.err.println(reason);
    }
  }
}
