package roost.store.reconcile;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import roost.folders.WorkerFolder;
import roost.store.disk.LocalWorker;
import roost.store.reconcile.Plan.Mend;

/**
 * Chooses the disk on which a block is repaired, and keeps repairs from filling it: the shuffle or
 * a metadata node may need the rest. Thread-safe.
 */
final class RepairRoom {
  /** The file that a repair writes to. Its room is set aside until this is closed. */
  final class Place implements AutoCloseable {
    final Path file;
    private final Path disk;
    private final long bytes;

    private Place(Path disk, long block, long bytes) {
      this.disk = disk;
      this.bytes = bytes;
      file = WorkerFolder.block(disk, block);
      setAside(disk, bytes);
    }

    @Override
    public void close() {
      setAside(disk, -bytes);
    }
  }

  private final LocalWorker localWorker;
  private final LongSupplier freeBytes;
  private final Map<Path, Long> setAside = new HashMap<>();
  private volatile long reserveBytes;

  RepairRoom(LocalWorker localWorker, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    this.localWorker = localWorker;
  }

  void setReserve(long bytes) {
    reserveBytes = bytes;
  }

  /** Whether the disks together have so much room, once kept output has given way. */
  boolean mayFit(long bytes) {
    return freeBytes.getAsLong() - bytes >= reserveBytes;
  }

  /**
   * The disk that has the block, or whose turn it is. If the rest doesn't fit there, the emptiest.
   * Fails if it fits nowhere. Only an {@code urgent} one may use the reserve.
   *
   * @param keepsAll whether the old file stays after a move. The longest is read, so the block then
   *     moves only to grow.
   */
  Place find(Mend mend, GroupFolder folder, boolean urgent, boolean keepsAll) throws IOException {
    long block = mend.block();
    Path own = localWorker.disk().call(() -> localWorker.space().diskFor(block));
    Path file = WorkerFolder.block(own, block);
    long length = localWorker.disk().call(() -> length(file.toFile()));
    long growth = mend.bytesBeyond(Math.max(0, length));
    long whole = Range.bytes(mend.ranges());
    // The old file will go, so the mend must cover every live range. That of an unfinished one
    // does.
    boolean mayMove =
        length < 0 || (mend.sealed() && folder.isUnfinished(file) && (growth > 0 || !keepsAll));
    Map<Path, Long> free = localWorker.disk().call(this::measure);
    long reserve = urgent ? 0 : reserveBytes;
    synchronized (this) {
      setAside.forEach((disk, bytes) -> free.merge(disk, -bytes, Long::sum));
      Path emptiest = Collections.max(free.entrySet(), Map.Entry.comparingByValue()).getKey();
      boolean fits = free.getOrDefault(own, 0L) - growth >= reserveBytes;
      if (!fits && mayMove && free.getOrDefault(emptiest, 0L) - whole >= reserve) {
        return new Place(emptiest, block, whole);
      }
      if (growth == 0 || free.getOrDefault(own, 0L) - growth >= reserve) {
        return new Place(own, block, growth);
      }
    }
    if (length >= 0) {
      folder.markUnfinished(file);
    }
    throw new IOException(
        "No space left on %s for %,d more bytes, beside the %,d that repair leaves free"
            .formatted(own, growth, reserve));
  }

  /** -1 if there is no such file. */
  private static long length(File file) {
    return file.exists() ? file.length() : -1;
  }

  private Map<Path, Long> measure() {
    Map<Path, Long> free = new HashMap<>();
    localWorker
        .folder()
        .disks()
        .forEach(disk -> free.put(disk, localWorker.disk().freeBytes(disk)));
    return free;
  }

  private synchronized void setAside(Path disk, long bytes) {
    setAside.merge(disk, bytes, Long::sum);
  }
}
