package roost.throttle;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import roost.wire.proto.Traffic;

/**
 * A file that is appended to and read in large pieces, through its disk's queue and past the page
 * cache. Thread-safe: what an append has returned can be read at once, also during later appends.
 *
 * <p>Any thread may call it. The work is done on platform threads of its own, so it blocks no
 * virtual thread's carrier, and an interrupt only ends a wait for the disk. After a failed append
 * the file takes no more. It is open only during a call, so a worker may have any number of them.
 *
 * <p>{@link Traffic#FOREGROUND} is for what a job waits for, and {@link Traffic#REPAIR} for what
 * can wait.
 */
public final class DiskFile {
  private static final int MOST_TURN_BYTES = 8 << 20;

  /** A slow disk is found out only as its turns end. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(1);

  /** Shorter appends gather in the page cache, so that they cost the disk one request together. */
  private static final int LEAST_WRITE_BYTES = 1 << 20;

  /** The JDK copies through a buffer of this size, which each thread then keeps. */
  private static final int COPY_BYTES = 128 << 10;

  private final Throttle throttle;
  private final long id;
  private volatile Path path;
  private volatile long size;
  private long writtenBack;
  private boolean failed;

  private DiskFile(Path path, long size, Throttle throttle) throws IOException {
    this.path = path;

    this.throttle = throttle;
    id = path.hashCode();
    this.size = size;
    writtenBack = size;
  }

  /** Makes an empty file, in a folder that exists. The path tells which disk it is on. */
  public static DiskFile create(Path path, Throttle throttle) throws IOException {
    run(() -> Files.createFile(path));
    return new DiskFile(path, 0, throttle);
  }

  /** A file that exists. */
  public static DiskFile open(Path path, Throttle throttle) throws IOException {
    AtomicLong size = new AtomicLong();
    run(() -> size.set(Files.size(path)));
    return new DiskFile(path, size.get(), throttle);
  }

  public Path path() {
    return path;
  }

  public long size() {
    return size;
  }

  /** Returns where the bytes begin in the file. Waits for the disk, unless they are few. */
  public synchronized long append(Traffic traffic, byte[] bytes, int offset, int length)
      throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    checkSound();
    long start = size;
    failed = true;
    for (int done = 0; done < length; ) {
      int piece = Math.min(turnBytes(), length - done);
      ByteBuffer source = ByteBuffer.wrap(bytes).slice(offset + done, piece);
      long position = start + done;
      run(() -> copyIn(source, position));
      done += piece;
      if (start + done - writtenBack >= LEAST_WRITE_BYTES) {
        writeBack(traffic, start + done);
      }
    }
    failed = false;
    size = start + length;
    return start;
  }

  /** Reads exactly {@code length} bytes, at any alignment. */
  public void read(Traffic traffic, long position, byte[] into, int offset, int length)
      throws IOException {
    Objects.checkFromIndexSize(offset, length, into.length);
    if (position < 0 || position > size - length) {
      throw tooShort(position + length);
    }
    for (int done = 0; done < length; ) {
      int piece = Math.min(turnBytes(), length - done);
      ByteBuffer target = ByteBuffer.wrap(into).slice(offset + done, piece);
      long start = position + done;
      try (var _ = queued().loadOnce(traffic, start, start + piece)) {
        run(() -> copyOut(start, target));
      }
      done += piece;
    }
  }

  /** Makes the bytes so far durable, but not the file's name. */
  public synchronized void sync(Traffic traffic) throws IOException {
    checkSound();
    failed = true;
    if (size > writtenBack) {
      writeBack(traffic, size);
    }
    throttle.on(path).inTurn(traffic, id, size, 0, () -> run(this::force));
    failed = false;
  }

  /** Renames it on the same disk. Renamed in any other way, an open file would miss its queue. */
  public void moveTo(Path target) throws IOException {
    run(() -> Files.move(path, target, ATOMIC_MOVE));
    path = target;
  }

  private int turnBytes() {
    long bytes = throttle.on(path).bytesIn(LONGEST_TURN);
    return bytes == 0 ? MOST_TURN_BYTES : Math.clamp(bytes, Device.SHORT_BYTES, MOST_TURN_BYTES);
  }

  private void force() throws IOException {
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      channel.force(false);
    }
  }

  private void writeBack(Traffic traffic, long end) throws IOException {
    queued().writeBackAndDrop(traffic, writtenBack, end);
    writtenBack = end;
  }

  private QueuedFile queued() {
    return new QueuedFile(path, id, throttle, DiskFile::run);
  }

  private void copyIn(ByteBuffer source, long position) throws IOException {
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      for (int at = 0; at < source.limit(); ) {
        at +=
            channel.write(
                source.slice(at, Math.min(COPY_BYTES, source.limit() - at)), position + at);
      }
    }
  }

  private void copyOut(long position, ByteBuffer target) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      for (int at = 0; at < target.limit(); ) {
        int read =
            channel.read(
                target.slice(at, Math.min(COPY_BYTES, target.limit() - at)), position + at);
        if (read < 0) {
          throw tooShort(position + target.limit());
        }
        at += read;
      }
    }
  }

  private void checkSound() throws IOException {
    if (failed) {
      throw new IOException("An earlier write of " + path + " failed");
    }
  }

  private EOFException tooShort(long end) {
    return new EOFException(path + " ends before byte " + end);
  }

  /** Ignores interrupts, so that no array is reused while the work still holds it. */
  private static void run(FileWork work) throws IOException {
    FileWork.await(work.startOn(PlatformThreads.POOL));
  }
}
