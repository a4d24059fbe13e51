package roost.scan.table;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spares a job's later stages the parsing of its table, which takes a wide one a core-minute. The
 * latest table is remembered by its files' content, until the heap is short. So it holds no memory
 * against anyone, and serves only a task that has the very same bytes.
 */
public final class LatestTable {
  private static final int BUFFER_BYTES = 1 << 18;

  private record Entry(
      TableOptions options, TableRoom room, List<String> digests, SoftReference<Table> table) {}

  private static volatile @Nullable Entry latest;

  private LatestTable() {}

  /** As {@link Table#read}. Nobody may change the result. */
  public static Table read(
      List<Path> files, TableOptions options, Path scratchFolder, TableRoom room)
      throws IOException {
    // Opened before the parse and digested after it, so that the digest is of what was parsed even
    // if a damaged copy is replaced meanwhile.
    List<FileChannel> contents = new ArrayList<>();
    try {
      for (Path file : files) {
        contents.add(FileChannel.open(file));
      }
      TableOptions plain = options.with(null);
      Table table = known(plain, room, contents);
      if (table == null) {
        latest = null;
        table = Table.read(files, plain, scratchFolder, room);
        latest = new Entry(plain, room, digestsOf(contents), new SoftReference<>(table));
      }
      return table;
    } finally {
      for (FileChannel content : contents) {
        content.close();
      }
    }
  }

  private static @Nullable Table known(
      TableOptions options, TableRoom room, List<FileChannel> contents) throws IOException {
    Entry entry = latest;
    if (entry == null || !entry.options.equals(options) || !entry.room.equals(room)) {
      return null;
    }
    Table table = entry.table.get();
    return table != null && entry.digests.equals(digestsOf(contents)) ? table : null;
  }

  private static List<String> digestsOf(List<FileChannel> contents) throws IOException {
    List<String> digests = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      for (FileChannel content : contents) {
        for (content.position(0); content.read(buffer.clear()) >= 0; ) {
          sha.update(buffer.flip());
        }
        digests.add(HexFormat.of().formatHex(sha.digest()));
      }
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    return digests;
  }
}
