package roost.client;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes one new file. For one thread at a time. After a failed write or an {@link #abort}, nothing
 * of the file is ever saved.
 *
 * <p>Closing saves what was written, so when your own source fails, call {@link #abort} first. Once
 * a close has failed, every later one does.
 */
public abstract class RoostOutputStream extends OutputStream {
  private final byte[] single = new byte[1];

  @Override
  public final void write(int value) throws IOException {
    single[0] = (byte) value;
    write(single, 0, 1);
  }

  @Override
  public abstract void write(byte[] bytes, int offset, int length) throws IOException;

  /** Gives the file up. A later close does nothing, and so does an abort after a close. */
  public abstract void abort();
}
