package roost.worker.staging;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import roost.throttle.FileWork;
import roost.throttle.PlatformThreads;
import roost.throttle.QueuedFile;
import roost.throttle.Throttle;
import roost.wire.Checksums;
import roost.wire.proto.FileData;
import roost.wire.proto.Traffic;

/** A read-only local file with a stored file's bytes, and the checksums to tell if it still is. */
final class LocalCopy {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int CHECK_BYTES = 64 << 10;

  /** A time in the past, so that any write shows. */
  private static final FileTime UNTOUCHED = FileTime.from(Instant.parse("2020-01-01T00:00:00Z"));

  private final FileData data;
  private final Path path;
  private final Throttle throttle;
  private final int[] checksums;
  private volatile boolean spoiled;

  LocalCopy(FileData data, Path path, Throttle throttle) {
    this.data = data;
    this.path = path;
    this.throttle = throttle;
    this.checksums = new int[Math.toIntExact(Math.ceilDiv(data.getSize(), CHUNK_BYTES))];
  }

  Path path() {
    return path;
  }

  /**
   * Fills the file.
   *
   * @param rotation picks the first chunk, so that machines spread over the holders and caches
   * @param transfers bounds the chunks under way on this machine
   */
  void download(FileSource source, int rotation, Semaphore transfers)
      throws IOException, InterruptedException {
    int chunks = checksums.length;
    try (FileChannel file = FileChannel.open(path, CREATE_NEW, WRITE)) {
      InParallel.forEach(
          IntStream.range(0, chunks)
              .mapToObj(i -> Math.floorMod((long) rotation + i, chunks))
              .toList(),
          transfers,
          chunk -> downloadChunk(source, chunk, file));
    }
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("r-xr-xr-x"));
    Files.setLastModifiedTime(path, UNTOUCHED);
    var _ = ((FileWork) this::writeBack).startOn(PlatformThreads::start);
  }

  private void downloadChunk(FileSource source, int chunk, FileChannel file) throws IOException {
    long position = (long) chunk * CHUNK_BYTES;
    ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, data.getSize() - position));
    source.read(data, position, bytes.array());
    checksums[chunk] = Checksums.of(bytes);
    while (bytes.hasRemaining()) {
      file.write(bytes, position + bytes.position());
    }
  }

  /**
   * Left to itself, the kernel would write a whole table at once, ahead of everyone's syncs. No
   * task waits for this, and the checksums find what a failed write has spoiled.
   */
  private void writeBack() throws IOException {
    QueuedFile file = new QueuedFile(path, fileId(), throttle, FileWork.Threads.CALLERS);
    long unit = Math.min(CHUNK_BYTES, file.unitBytes());
    for (long at = 0; at < data.getSize() && Files.exists(path); at += unit) {
      file.writeBack(Traffic.FOREGROUND, at, Math.min(data.getSize(), at + unit));
    }
  }

  /** Reads the whole file, for a job that would reuse it. */
  boolean verify() {
    if (!looksUntouched(path) || !hasItsBytes(path, true)) {
      spoiled = true;
    }
    return !spoiled;
  }

  /** Follows every attempt, since tasks read the file directly and would not notice bit rot. */
  boolean stillIntact(Path link) {
    return !spoiled && looksUntouched(link) && hasItsBytes(link, false);
  }

  boolean looksUntouched(Path file) {
    try {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
      return attributes.size() == data.getSize() && attributes.lastModifiedTime().equals(UNTOUCHED);
    } catch (IOException e) {
      return false;
    }
  }

  private boolean hasItsBytes(Path file, boolean charged) {
    byte[] buffer = new byte[CHECK_BYTES];
    try (InputStream in = Files.newInputStream(file)) {
      for (int chunk = 0; chunk < checksums.length; chunk++) {
        long start = (long) chunk * CHUNK_BYTES;
        int length = (int) Math.min(CHUNK_BYTES, data.getSize() - start);
        if (charged) {
          throttle.disk(Traffic.FOREGROUND, fileId(), start, length);
        }
        CRC32C crc = new CRC32C();
        for (int done = 0; done < length; done += CHECK_BYTES) {
          crc.update(buffer, 0, in.readNBytes(buffer, 0, CHECK_BYTES));
        }
        if ((int) crc.getValue() != checksums[chunk]) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private long fileId() {
    return Long.MIN_VALUE + Integer.toUnsignedLong(path.hashCode());
  }
}
