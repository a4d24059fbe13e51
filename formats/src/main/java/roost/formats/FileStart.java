package roost.formats;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import roost.api.Split;

/** Looks into a file of unknown kind. */
public final class FileStart {
  /** Enough for a block of bzip2, which gives nothing until it is whole. */
  private static final int BYTES = 1 << 20;

  private FileStart() {}

  /** Its first MiB, decompressed as far as that works. */
  public static byte[] of(Split file) throws IOException {
    byte[] stored = new byte[(int) Math.min(BYTES, file.fileSize())];
    file.read(0, stored, 0, stored.length);
    if (stored.length > 1 && stored[0] == 0x1F && stored[1] == (byte) 0x8B) {
      return decode(stored, GZIPInputStream::new);
    }
    Compression compression = Compression.ofFile(stored, stored.length);
    return compression == null ? stored : decode(stored, compression.decoder());
  }

  /** Whether what {@link #of} gave may be followed by more. */
  public static boolean isCut(Split file, byte[] start) {
    return file.fileSize() > BYTES || start.length >= BYTES;
  }

  private static byte[] decode(byte[] stored, DecodedStream.Decoder decoder) {
    ByteArrayOutputStream start = new ByteArrayOutputStream();
    byte[] piece = new byte[NotText.HEAD_BYTES];
    try (InputStream in = decoder.open(new ByteArrayInputStream(stored))) {
      for (int length; start.size() < BYTES && (length = in.read(piece)) >= 0; ) {
        start.write(piece, 0, length);
      }
    } catch (IOException ignored) {
      // The stored bytes were cut off, here or before.
    }
    return start.toByteArray();
  }
}
