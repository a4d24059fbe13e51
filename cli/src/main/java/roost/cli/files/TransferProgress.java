package roost.cli.files;

import roost.cli.terminal.ProgressLine;
import roost.cli.terminal.Terminal;
import roost.client.Progress;

/** Shows a put or a get on stderr. */
public final class TransferProgress extends Progress implements AutoCloseable {
  private final long startNanos = System.nanoTime();
  private final ProgressLine line = ProgressLine.start(this::describe);

  @Override
  public void skipped(String problem) {
    line.println("roost: left out " + Terminal.printable(problem));
  }

  @Override
  public void close() {
    line.close();
  }

  private String describe() {
    long copied = bytesCopied();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    String rate = ProgressLine.size((long) (copied / seconds)) + "/s";
    if (bytesFound() == 0) {
      return ProgressLine.size(copied) + ", " + rate;
    }
    return "%s %s of %s, %,d of %,d files, %s"
        .formatted(
            ProgressLine.bar((double) copied / bytesFound()),
            ProgressLine.size(copied),
            ProgressLine.size(bytesFound()),
            filesSaved(),
            filesFound(),
            rate);
  }
}
