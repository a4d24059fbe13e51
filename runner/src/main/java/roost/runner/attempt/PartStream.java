package roost.runner.attempt;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;

/** Gathers a job's small writes. Unlike the JDK's buffered stream, it takes no lock for each. */
final class PartStream extends OutputStream {
  private final OutputStream target;
  private final Progress progress;
  private final byte[] buffer;
  private int used;
  private boolean closed;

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
    if (closed) {
      throw new IOException("The output file has been closed");
    }
    progress.step();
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

  @Override
  public void close() throws IOException {
    if (!closed) {
      closed = true;
      drain();
      target.close();
    }
  }
}
