package roost.formats;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdIOException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.MemoryLimitException;
import roost.api.BadInputException;

/**
 * Decodes with a library, and tells its two kinds of failure apart: damaged data is {@link
 * BadInputException bad input}, whereas a failed read of the stored bytes may be retried.
 */
final class DecodedStream extends InputStream {
  /** Starts decoding a stream. */
  @FunctionalInterface
  interface Decoder {
    InputStream open(InputStream stored) throws IOException;
  }

  private final InputStream stored;
  private final Decoder decoder;
  private final String path;
  private final String format;
  private @Nullable InputStream decoded;

  DecodedStream(InputStream stored, Decoder decoder, String path, String format) {
    this.stored = stored;
    this.decoder = decoder;
    this.path = path;
    this.format = format;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      if (decoded == null) {
        decoded = decoder.open(new BufferedInputStream(new Unchecked(), 1 << 16));
      }
      return decoded.read(into, offset, length);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (IOException e) {
      if (needsTooMuchMemory(e)) {
        throw new BadInputException(
            "Cannot read %s: its %s data needs a window of over 128 MiB. Compress it with a smaller one, or hand it to a command unchanged with roost stream --whole-file."
                .formatted(path, format),
            e);
      }
      String detail = e.getMessage() == null ? "" : " (" + e.getMessage() + ")";
      throw new BadInputException(
          "Cannot read %s: its %s data is damaged or cut short%s. Replace it with a good copy."
              .formatted(path, format, detail),
          e);
    }
  }

  static boolean needsTooMuchMemory(IOException failure) {
    return failure instanceof MemoryLimitException
        || (failure instanceof ZstdIOException zstd
            && zstd.getErrorCode() == Zstd.errFrameParameterWindowTooLarge());
  }

  @Override
  public void close() throws IOException {
    try (stored) {
      if (decoded != null) {
        decoded.close();
      }
    }
  }

  /** Carries a failed read past the decoder. */
  private final class Unchecked extends InputStream {
    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      try {
        return stored.read(into, offset, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
