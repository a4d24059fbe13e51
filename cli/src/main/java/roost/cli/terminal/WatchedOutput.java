package roost.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/** Lies under System.out, which swallows errors, and remembers a write that was lost. */
public final class WatchedOutput extends OutputStream {
  private final OutputStream out = new FileOutputStream(FileDescriptor.out);
  private volatile @Nullable IOException failure;

  private WatchedOutput() {}

  public static WatchedOutput install() {
    WatchedOutput watched = new WatchedOutput();
    System.setOut(new PrintStream(new BufferedOutputStream(watched), true, UTF_8));
    return watched;
  }

  /** Java gives no error number. The launcher sets a locale in which this text is fixed. */
  public static boolean readerLeft(IOException failure) {
    return "Broken pipe".equals(failure.getMessage());
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      out.write(bytes, offset, length);
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  public void requireWritten() throws IOException {
    System.out.flush();
    IOException lost = failure;
    if (lost != null && !readerLeft(lost)) {
      throw new IOException(
          "The command ran, but cannot write to stdout: " + lost.getMessage(), lost);
    }
  }
}
