package roost.shuffle.files;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import roost.throttle.DiskFile;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Traffic;

/** A segment or a run. One thread at a time appends to it, and any may read what is there. */
public final class ShuffleFile {

  /** At 200 MB/s and 8 ms a seek, this gets 83% of a disk. See journal/shuffle-at-homes.md. */
  public static final int REQUEST_BYTES = 8 << 20;

  private final ShuffleFolder folder;
  private final int disk;
  private final long id;
  private final DiskFile file;

  /** What the folder counts for it. */
  private final AtomicLong counted = new AtomicLong();

  private volatile long syncedBytes;

  ShuffleFile(ShuffleFolder folder, int disk, long id, DiskFile file) {
    this.folder = folder;
    this.disk = disk;
    this.id = id;
    this.file = file;
    count(file.size());
    syncedBytes = file.size();
  }

  private void count(long bytes) {
    counted.addAndGet(bytes);
    folder.bytesByDisk.addAndGet(disk, bytes);
  }

  public long id() {
    return id;
  }

  public Path path() {
    return file.path();
  }

  public long length() {
    return file.size();
  }

  /** Returns where the bytes start. After any failure but NO_SPACE, the file takes no more. */
  public long append(byte[] bytes, int offset, int length, Traffic traffic) throws IOException {
    folder.disks.requireRoom(disk, length, traffic);
    folder.disks.countRequest();
    long start = file.append(traffic, bytes, offset, length);
    count(length);
    return start;
  }

  /** Appends in requests of this size. Flush it at the end. */
  public OutputStream appender(int requestBytes, Traffic traffic) {
    return new BufferedOutputStream(
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int count) throws IOException {
            append(bytes, offset, count, traffic);
          }
        },
        requestBytes);
  }

  /** Any failure but an interrupt is CORRUPT, since the bytes are then as good as lost. */
  public void read(long position, byte[] into, int offset, int length, Traffic traffic)
      throws RoostException {
    folder.disks.countRequest();
    try {
      file.read(traffic, position, into, offset, length);
    } catch (IOException e) {
      boolean stopped =
          e instanceof InterruptedIOException || Thread.currentThread().isInterrupted();
      throw new RoostException(
          stopped ? ErrorCode.UNAVAILABLE : ErrorCode.CORRUPT,
          "Cannot read " + path() + ": " + e,
          e);
    }
  }

  /** Costs nothing if nothing has been appended since the last time. */
  public void sync(Traffic traffic) throws IOException {
    long length = length();
    if (length > syncedBytes) {
      file.sync(traffic);
      syncedBytes = length;
    }
  }

  /** Doesn't wait for the disk. */
  public void delete() {
    folder.bytesByDisk.addAndGet(disk, -counted.getAndSet(0));
    folder.disks.changes.removeSoon(path());
  }
}
