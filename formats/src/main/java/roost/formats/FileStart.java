package roost.formats;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import roost.api.Split;

/** The first MiB of a file of unknown kind, decompressed as far as that works. */
public final class FileStart {
  /** Enough for a block of bzip2, which gives nothing until it is whole. */
  private static final int BYTES = 1 << 20;

  static final int MOST_LAYERS = 4;

  /** Two random bytes are equal once in 256 pairs; those of text or numbers, in under 100. */
  private static final int FEWEST_PAIRS_PER_EQUAL = 128;

  private static final int FEWEST_BYTES_TO_JUDGE = 128;

  private byte[] bytes;
  private boolean cut;
  private boolean sealed;

  private FileStart(byte[] stored, boolean cut) {
    bytes = stored;
    this.cut = cut;
  }

  public static FileStart of(Split file) throws IOException {
    byte[] stored = new byte[(int) Math.min(BYTES, file.fileSize())];
    file.read(0, stored, 0, stored.length);
    FileStart start = new FileStart(stored, file.fileSize() > BYTES);
    for (int layer = 0; layer < MOST_LAYERS; layer++) {
      Compression compression = Compression.toLookInto(start.bytes);
      if (compression == null) {
        break;
      }
      start.decode(compression.decoder());
    }
    return start;
  }

  private void decode(DecodedStream.Decoder decoder) {
    ByteArrayInputStream stored = new ByteArrayInputStream(bytes);
    ByteArrayOutputStream decoded = new ByteArrayOutputStream();
    byte[] piece = new byte[NotText.HEAD_BYTES];
    try (InputStream in = decoder.open(stored)) {
      for (int length; decoded.size() < BYTES && (length = in.read(piece)) >= 0; ) {
        decoded.write(piece, 0, length);
      }
    } catch (IOException e) {
      // Otherwise it is damaged, or its start has been seen.
      sealed =
          decoded.size() == 0
              && (DecodedStream.needsTooMuchMemory(e) || (cut && stored.available() == 0));
    }
    // Encrypted bytes may start like a signature by chance.
    if (decoded.size() > 0 || !looksRandom()) {
      bytes = decoded.toByteArray();
    }
    cut |= bytes.length >= BYTES;
  }

  public byte[] bytes() {
    return bytes;
  }

  /** Whether more may follow those bytes. */
  public boolean isCut() {
    return cut;
  }

  /** As they do after any encryption, and after compression that was not undone. */
  public boolean looksRandom() {
    int[] seen = new int[256];
    long equalPairs = 0;
    for (byte next : bytes) {
      equalPairs += seen[next & 0xFF]++;
    }
    long pairs = (long) bytes.length * (bytes.length - 1) / 2;
    return bytes.length >= FEWEST_BYTES_TO_JUDGE && equalPairs * FEWEST_PAIRS_PER_EQUAL < pairs;
  }

  /** Whether it is packed in a way that hides both what it holds and its members' names. */
  public boolean isSealed() {
    return sealed || NotText.isPackedWithoutNames(bytes);
  }
}
