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
 * A file of a few numbers, of which the first only grows. Saves wait for it, so it is written in
 * place, with one sync and no change to the file system's records. Writes take turns between two
 * pages, so a torn one leaves the numbers before it. Not thread-safe.
 */
final class TwinPages {
  private static final Logger LOG = LoggerFactory.getLogger(TwinPages.class);
  private static final int PAGE_BYTES = 4096;
  private static final int PAGES = 2;

  private final Path file;

  /** The page that is known to be on the disk, or -1 at a start and after a failure. */
  private int syncedPage = -1;

  TwinPages(Path file) {
    this.file = file;
  }

  /** Zeros if the file is missing or damaged. */
  long[] read(int count) {
    long[] latest = new long[count];
    ByteBuffer pages;
    try {
      pages = ByteBuffer.wrap(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return latest;
    } catch (IOException e) {
      LOG.warn("{} can't be read, and will be written anew: {}", file, e.getMessage());
      return latest;
    }
    int length = count * Long.BYTES + Integer.BYTES;
    for (int at = 0; at + length <= pages.limit(); at += PAGE_BYTES) {
      ByteBuffer stored = pages.slice(at, length);
      long[] numbers = new long[count];
      stored.asLongBuffer().get(numbers);
      if (numbers[0] > latest[0] && stored.equals(ByteBuffer.wrap(withChecksum(numbers)))) {
        latest = numbers;
      }
    }
    return latest;
  }

  /** Returns once they are durable. */
  void write(long... numbers) throws IOException {
    int last = syncedPage;
    int page = (last + 1) % PAGES;
    syncedPage = -1;
    if (last >= 0 && Files.exists(file)) {
      overwrite(page, withChecksum(numbers));
    } else {
      Syncs.replace(file, Arrays.copyOf(withChecksum(numbers), PAGES * PAGE_BYTES));
    }
    syncedPage = page;
  }

  private void overwrite(int page, byte[] content) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(content, PAGE_BYTES));
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      while (bytes.hasRemaining()) {
        channel.write(bytes, (long) page * PAGE_BYTES + bytes.position());
      }
      channel.force(false);
    }
  }

  private static byte[] withChecksum(long[] numbers) {
    ByteBuffer record = ByteBuffer.allocate(numbers.length * Long.BYTES + Integer.BYTES);
    Arrays.stream(numbers).forEach(record::putLong);
    CRC32C crc = new CRC32C();
    crc.update(record.array(), 0, record.position());
    return record.putInt((int) crc.getValue()).array();
  }
}
