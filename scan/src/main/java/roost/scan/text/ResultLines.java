package roost.scan.text;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** Reads a scan's rows. Only a newline ends one, since an ID may hold a carriage return. */
public final class ResultLines implements AutoCloseable {
  private final InputStream in;
  private final Charset charset;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int start;
  private int end;

  public ResultLines(InputStream in, Charset charset) {
    this.in = in;
    this.charset = charset;
  }

  /** Null after the last. */
  public @Nullable String next() throws IOException {
    line.reset();
    do {
      for (int at = start; at < end; at++) {
        if (buffer[at] == '\n') {
          line.write(buffer, start, at - start);
          start = at + 1;
          return line.toString(charset);
        }
      }
      line.write(buffer, start, end - start);
      start = 0;
      end = Math.max(0, in.read(buffer));
    } while (end > 0);
    return line.size() == 0 ? null : line.toString(charset);
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
