package roost.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import roost.store.disk.Disk;
import roost.throttle.FileWork;

/** A real disk that can fill up, have bad sectors, fail a sync or take its time. */
final class FaultyDisk extends Disk {
  static final int PAGE_BYTES = 4096;

  /** Where pages start that can't be read, in any file, until one write covers them whole. */
  final NavigableSet<Long> badPages = new ConcurrentSkipListSet<>();

  /** The open files that were written since their last sync. */
  final Set<FileChannel> unsynced = ConcurrentHashMap.newKeySet();

  final AtomicLong room = new AtomicLong(Long.MAX_VALUE);
  final AtomicLong bytesWritten = new AtomicLong();
  final AtomicInteger syncs = new AtomicInteger();
  final AtomicInteger syncsToFail = new AtomicInteger();
  final Map<Path, Long> free = new ConcurrentHashMap<>();
  volatile FileWork beforeRead = () -> {};
  volatile boolean losesWrites;
  volatile boolean failsReads;
  volatile long syncMillis;

  @Override
  protected void read(FileChannel file, ByteBuffer into, long offset) throws IOException {
    beforeRead.run();
    if (failsReads || !badPagesIn(offset, into.remaining()).isEmpty()) {
      throw new IOException("Input/output error");
    }
    super.read(file, into, offset);
  }

  @Override
  public long freeBytes(Path folder) {
    return free.getOrDefault(folder, super.freeBytes(folder));
  }

  private Set<Long> badPagesIn(long offset, int length) {
    return badPages.subSet(offset - PAGE_BYTES, false, offset + length, false);
  }

  @Override
  protected void write(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
    int wanted = bytes.remaining();
    for (long page : badPagesIn(offset, wanted)) {
      if (page < offset || page + PAGE_BYTES > offset + wanted) {
        throw new IOException("Input/output error");
      }
      badPages.remove(page);
    }
    int fits = Math.clamp(room.getAndAdd(-wanted), 0, wanted);
    super.write(file, bytes.limit(bytes.position() + fits), offset);
    unsynced.add(file);
    bytesWritten.addAndGet(fits);
    if (fits < wanted) {
      throw new IOException("No space left on device");
    }
  }

  @Override
  protected void sync(FileChannel fileOrFolder) throws IOException {
    if (syncsToFail.getAndUpdate(left -> Math.max(0, left - 1)) > 0
        || (losesWrites && bytesWritten.get() > 0)) {
      throw new IOException("Input/output error");
    }
    try {
      Thread.sleep(syncMillis);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
    super.sync(fileOrFolder);
    unsynced.remove(fileOrFolder);
    syncs.incrementAndGet();
  }
}
