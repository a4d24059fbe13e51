package roost.formats;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;
import roost.api.Split;

/** Tells plain text, gzip and BGZF apart by content. Keeps its inflaters from file to file. */
final class SourceOpener implements AutoCloseable {
  private static final int SNIFF_BYTES = 64;

  private byte[] window = {};
  private byte[] scratch = {};
  private @Nullable Inflater inflater;
  private @Nullable StreamSource stream;
  private @Nullable LibdeflateDecompressor decompressor;

  /**
   * Opens a range of the file, or returns null if it can own no line.
   *
   * @param text where the caller's first read will go, so that a small file is read only once
   * @param anyCompression if false, compression other than gzip is not looked for, nor {@link
   *     NotText}
   */
  @Nullable TextSource open(
      Split split, long start, long end, byte[] text, int room, boolean anyCompression)
      throws IOException {
    endFile();
    if (start >= end) {
      return null;
    }
    int least = anyCompression ? NotText.HEAD_BYTES : SNIFF_BYTES;
    long wanted = start == 0 ? Math.max(least, Math.min(end, room)) : SNIFF_BYTES;
    int head = split.read(0, text, 0, (int) Math.min(wanted, split.fileSize()));
    if (head < 2 || text[0] != 0x1F || text[1] != (byte) 0x8B) {
      Compression other = anyCompression ? Compression.ofFile(text, head) : null;
      if (other != null) {
        stream = start == 0 ? new StreamSource(split, other) : null;
        return stream;
      }
      if (anyCompression && start == 0) {
        NotText.refuseStored(split.path(), text, head);
      }
      return new PlainSource(split, start, end, start == 0 ? head : 0);
    }
    if (window.length == 0) {
      window = new byte[StoredBytes.CAPACITY];
      scratch = new byte[BgzfBlocks.MAX_BLOCK];
    }
    head = Math.min(head, window.length);
    System.arraycopy(text, 0, window, 0, head);
    StoredBytes stored = new StoredBytes(split, window, head);
    // A file that starts as plain gzip is not worth a search, so the first split reads it all.
    boolean splittable = BgzfBlocks.sizeAt(stored, 0) > 0;
    if (start > 0 && !splittable) {
      return null;
    }
    if (decompressor == null || inflater == null) {
      decompressor = new LibdeflateDecompressor();
      inflater = new Inflater(true);
    }
    return new GzipSource(
        stored,
        new BgzfBlocks(stored, decompressor),
        new GzipMember(stored, inflater),
        start,
        splittable ? end : stored.size(),
        scratch);
  }

  /** Frees what a decoder holds for the last file. */
  void endFile() {
    try (StreamSource _ = stream) {
      stream = null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (inflater != null) {
      inflater.end();
    }
    if (decompressor != null) {
      decompressor.close();
    }
  }
}
