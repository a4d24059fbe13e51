package roost.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.stream.JsonWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.util.HexFormat;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import roost.cli.terminal.Terminal;
import roost.cli.terminal.WatchedOutput;

/**
 * The process's standard output. Unlike System.out it reports a full disk, and it stops a command,
 * quietly, when the reader of its pipe has left.
 */
public final class Stdout implements WritableByteChannel {
  private static final int FLUSH_CHARS = 32 << 10;
  private static final long SHORTEST_PAUSE_NANOS = 10_000;
  private static final long LONGEST_PAUSE_NANOS = 10_000_000;

  public interface Body<T> {
    void writeTo(T out) throws IOException;
  }

  private static final class ReaderLeft extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** Lines in which no control character reaches a terminal raw. */
  public static final class Lines {
    private final WritableByteChannel out;
    private final StringWriter line = new StringWriter();
    private final StringBuilder pending = new StringBuilder();
    private final boolean onTerminal = Terminal.isAt(1);

    /** What stands before a control character's digits, or null if it stays as it is. */
    private @Nullable String escape;

    Lines(WritableByteChannel out) {
      this.out = out;
    }

    public void text(String text) {
      escape = "\\x";
      line.write(text);
    }

    /** For a program that needs every character as it is. A terminal still gets escapes. */
    void exact(String text) {
      escape = onTerminal ? "\\x" : null;
      line.write(text);
    }

    public JsonWriter jsonLine() {
      escape = "\\u00";
      return new JsonWriter(line);
    }

    public void endLine() throws IOException {
      String text = line.toString();
      line.getBuffer().setLength(0);
      for (int i = 0; i < text.length(); i++) {
        char c = text.charAt(i);
        // Gson leaves DEL and the C1 controls as they are.
        if (escape != null && Character.isISOControl(c)) {
          pending.append(escape).append(HexFormat.of().toHexDigits((byte) c));
        } else {
          pending.append(c);
        }
      }
      if (pending.append('\n').length() >= FLUSH_CHARS) {
        flush();
      }
    }

    void flush() throws IOException {
      ByteBuffer bytes = ByteBuffer.wrap(pending.toString().getBytes(UTF_8));
      pending.setLength(0);
      while (bytes.hasRemaining()) {
        out.write(bytes);
      }
    }
  }

  private final FileChannel channel = new FileOutputStream(FileDescriptor.out).getChannel();

  private Stdout() {}

  /** Returns the exit code. */
  static int bytes(Body<WritableByteChannel> body) throws IOException {
    try {
      body.writeTo(new Stdout());
    } catch (ReaderLeft ignored) {
      // As in `roost cat FILE | head`: the reader has all that it wants.
    }
    return 0;
  }

  public static int lines(Body<Lines> body) throws IOException {
    return bytes(
        out -> {
          Lines lines = new Lines(out);
          body.writeTo(lines);
          lines.flush();
        });
  }

  /** Waits while a non-blocking stdout is full. Java can't select on it, so this sleeps. */
  @Override
  public int write(ByteBuffer bytes) throws IOException {
    for (long pause = SHORTEST_PAUSE_NANOS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
      int written = writeWhatFits(bytes);
      if (written > 0 || !bytes.hasRemaining()) {
        return written;
      }
      LockSupport.parkNanos(pause);
    }
  }

  private int writeWhatFits(ByteBuffer bytes) throws IOException {
    try {
      return channel.write(bytes);
    } catch (IOException e) {
      throw WatchedOutput.readerLeft(e)
          ? new ReaderLeft()
          : new IOException("Cannot write to stdout: " + e.getMessage(), e);
    }
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void close() {}
}
