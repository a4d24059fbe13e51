package roost.runner.attempt;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers a job's small writes. Unlike the JDK's buffered stream, it takes no lock for each. */
final class PartStream extends OutputStream {
  private final OutputStream target;
  private final Progress progress;
  private final byte[] buffer;
  private int used;
  private boolean closed;
  private @Nullable IOException refusal;

  PartStream(OutputStream target, Progress progress, int bufferBytes) {
    this.target = target;
    this.progress = progress;
    buffer = new byte[bufferBytes];
  }

  @Override
  public void write(int value) throws IOException {
    makeRoom(1);
    buffer[used++] = (byte) value;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    makeRoom(length);
    if (length >= buffer.length) {
      target.write(bytes, offset, length);
    } else {
      System.arraycopy(bytes, offset, buffer, used, length);
      used += length;
    }
  }

  private void makeRoom(int length) throws IOException {
    try {
      if (closed) {
        throw new IOException(
            "The job wrote to an output file that it had closed. Flush the stream instead: Roost closes it.");
      }
      progress.step();
    } catch (IOException e) {
      refusal = e;
      throw e;
    }
    if (length > buffer.length - used) {
      drain();
    }
  }

  private void drain() throws IOException {
    if (used > 0) {
      target.write(buffer, 0, used);
      used = 0;
    }
  }

  /** Closes the file, unless it lacks a write: a PrintWriter swallows the exception. */
  void finish() throws IOException {
    if (refusal != null) {
      throw refusal;
    }
    close();
  }

  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      drain();
      target.close();
    }
  }
}
