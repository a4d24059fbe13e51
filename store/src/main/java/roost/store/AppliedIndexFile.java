package roost.store;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.Syncs;

/**
 * One disk's copy of the last log index that a leader called applied. Saves wait for it, so it is
 * written in place, with one sync and no change to the file system's records. Writes take turns
 * between two pages, so a torn one leaves the index before it. Not thread-safe.
 */
final class AppliedIndexFile {
  static final String NAME = "applied-index";

  private static final Logger LOG = LoggerFactory.getLogger(AppliedIndexFile.class);
  private static final int PAGE_BYTES = 4096;
  private static final int PAGES = 2;
  private static final int RECORD_BYTES = Long.BYTES + Integer.BYTES;

  private final Path file;

  /** The page that is known to be on the disk, or -1 at a start and after a failure. */
  private int syncedPage = -1;

  AppliedIndexFile(Path folder) {
    file = folder.resolve(NAME);
  }

  /** 0 if the file is missing or damaged. Other disks and workers know the index too. */
  long read() {
    ByteBuffer pages;
    try {
      pages = ByteBuffer.wrap(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return 0;
    } catch (IOException e) {
      LOG.warn("{} can't be read, and will be written anew: {}", file, e.getMessage());
      return 0;
    }
    long latest = 0;
    for (int at = 0; at + RECORD_BYTES <= pages.limit(); at += PAGE_BYTES) {
      long index = pages.getLong(at);
      if (pages.slice(at, RECORD_BYTES).equals(ByteBuffer.wrap(withChecksum(index)))) {
        latest = Math.max(latest, index);
      }
    }
    return latest;
  }

  /** Returns once the index is durable. */
  void write(long index) throws IOException {
    int last = syncedPage;
    int page = (last + 1) % PAGES;
    syncedPage = -1;
    if (last >= 0 && Files.exists(file)) {
      overwrite(page, index);
    } else {
      Syncs.replace(file, Arrays.copyOf(withChecksum(index), PAGES * PAGE_BYTES));
    }
    syncedPage = page;
  }

  private void overwrite(int page, long index) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(withChecksum(index), PAGE_BYTES));
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      while (bytes.hasRemaining()) {
        channel.write(bytes, (long) page * PAGE_BYTES + bytes.position());
      }
      channel.force(false);
    }
  }

  private static byte[] withChecksum(long index) {
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES).putLong(index);
    CRC32C crc = new CRC32C();
    crc.update(record.array(), 0, Long.BYTES);
    return record.putInt((int) crc.getValue()).array();
  }
}
