package roost.client;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Follows a put or a get. Any thread may read it meanwhile. Override {@link #skipped} to hear of
 * every local file that a put leaves out.
 */
public class Progress {
  private final AtomicLong filesFound = new AtomicLong();
  private final AtomicLong bytesFound = new AtomicLong();
  private final AtomicLong filesSaved = new AtomicLong();
  private final AtomicLong bytesCopied = new AtomicLong();

  /** Grows while the source is being walked. */
  public final long filesFound() {
    return filesFound.get();
  }

  public final long bytesFound() {
    return bytesFound.get();
  }

  /** Files that are complete under their final names. */
  public final long filesSaved() {
    return filesSaved.get();
  }

  public final long bytesCopied() {
    return bytesCopied.get();
  }

  public final void addFound(long files, long bytes) {
    filesFound.addAndGet(files);
    bytesFound.addAndGet(bytes);
    advanced();
  }

  public final void addSaved(long files) {
    filesSaved.addAndGet(files);
  }

  public final void addCopied(long bytes) {
    bytesCopied.addAndGet(bytes);
    advanced();
  }

  /** Called often, on any thread, as files are found and bytes are copied. */
  protected void advanced() {}

  /** Called, on any thread, with the name of a local file that can't be saved and the reason. */
  public void skipped(String problem) {}
}
