package roost.stream;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A command's stdin. A write to a pipe can't be interrupted, so the task hands its bytes to a
 * thread that runs {@link #pump}. What is written after the command has stopped reading is dropped.
 */
final class StdinFeed extends OutputStream {
  private static final int BUFFERS = 4;
  private static final long EXIT_CHECK_MILLIS = 100;

  private final Process process;
  private final BlockingQueue<byte[]> full = new ArrayBlockingQueue<>(BUFFERS + 1);
  private final BlockingQueue<byte[]> empty = new ArrayBlockingQueue<>(BUFFERS);
  private byte[] buffer = new byte[Lines.PIPE_BYTES];
  private int buffersMade = 1;
  private int used;
  private boolean closed;
  private volatile boolean broken;

  StdinFeed(Process process) {
    this.process = process;
  }

  boolean isBroken() {
    return broken;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    while (length > 0 && !broken) {
      int part = Math.min(length, buffer.length - used);
      System.arraycopy(bytes, offset, buffer, used, part);
      used += part;
      offset += part;
      length -= part;
      if (used == buffer.length) {
        full.add(buffer);
        used = 0;
        takeBuffer();
      }
    }
  }

  private void takeBuffer() throws InterruptedIOException {
    if (buffersMade < BUFFERS) {
      buffersMade++;
      buffer = new byte[Lines.PIPE_BYTES];
      return;
    }
    try {
      // A stray process can hold the pipe open, unread, after the command has exited.
      do {
        byte[] next = empty.poll(EXIT_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        if (next != null) {
          buffer = next;
          return;
        }
      } while (!broken && process.isAlive());
      broken = true;
    } catch (InterruptedException e) {
      throw new InterruptedIOException("Interrupted while the command was not reading");
    }
  }

  /** Ends the input with a buffer that is shorter than the others. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      full.add(Arrays.copyOf(buffer, used));
    }
  }

  void pump(Runnable onTaken) throws InterruptedException {
    try (OutputStream pipe = process.getOutputStream()) {
      byte[] next = full.take();
      for (; next.length == Lines.PIPE_BYTES; next = full.take()) {
        pipe.write(next);
        onTaken.run();
        empty.add(next);
      }
      pipe.write(next);
    } catch (IOException e) {
      broken = true; // The exit code says whether it was right to stop.
    }
  }
}
