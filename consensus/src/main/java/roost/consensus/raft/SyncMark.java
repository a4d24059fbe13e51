package roost.consensus.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import roost.folders.Syncs;

/**
 * A file that says up to which index the log has been synced. Without it, damage to the last
 * entries would look like a torn write. It fits one sector, so its own writes can't be torn.
 */
record SyncMark(Path file) {
  private static final int BYTES = Long.BYTES + Integer.BYTES;

  /** Empty in a new folder, and in one from a release that kept no mark. */
  OptionalLong read() throws IOException {
    if (!Files.exists(file)) {
      return OptionalLong.empty();
    }
    byte[] stored = Files.readAllBytes(file);
    long index = ByteBuffer.wrap(Arrays.copyOf(stored, BYTES)).getLong();
    if (!Arrays.equals(stored, encode(index))) {
      throw new IOException(file + " is damaged");
    }
    return OptionalLong.of(index);
  }

  void create(long index) throws IOException {
    Syncs.replace(file, encode(index));
  }

  /** Returns once the index is on disk. */
  void update(long index) throws IOException {
    try (RandomAccessFile synchronous = new RandomAccessFile(file.toFile(), "rwd")) {
      synchronous.write(encode(index));
    }
  }

  private static byte[] encode(long index) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(index);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 0, Long.BYTES);
    return bytes.putInt((int) checksum.getValue()).array();
  }
}
