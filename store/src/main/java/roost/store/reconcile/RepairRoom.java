package roost.store.reconcile;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.LongSupplier;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.store.disk.LocalWorker;
import roost.store.reconcile.FolderPlan.Mend;

/**
 * Chooses the disk on which a block is repaired, and keeps repairs from filling it: the shuffle or
 * a metadata node may need the rest. Thread-safe.
 */
final class RepairRoom {
  /** The file that a repair writes to. Its room is set aside until this is closed. */
  static final class Place implements AutoCloseable {
    final Path file;
    private final SpaceLedger.Reservation room;

    private Place(Path file, SpaceLedger.Reservation room) {
      this.file = file;
      this.room = room;
    }

    @Override
    public void close() {
      room.close();
    }
  }

  private final LocalWorker localWorker;
  private final LongSupplier freeBytes;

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
    Path own = localWorker.disk().call(() -> localWorker.turns().diskFor(block));
    Path file = WorkerFolder.block(own, block);
    long length = localWorker.disk().call(() -> length(file.toFile()));
    long growth = mend.bytesBeyond(Math.max(0, length));
    long whole = Range.bytes(mend.ranges());
    // The old file will go, so the mend must cover every live range. That of an unfinished one
    // does.
    boolean mayMove =
        length < 0 || (mend.sealed() && folder.isUnfinished(file) && (growth > 0 || !keepsAll));
    long reserve = urgent ? 0 : reserveBytes;
    Optional<Place> place =
        localWorker
            .disk()
            .call(
                () ->
                    reserve(own, block, growth, reserveBytes)
                        .or(
                            () ->
                                mayMove
                                    ? reserve(roomiest(), block, whole, reserve)
                                    : Optional.empty())
                        .or(() -> reserve(own, block, growth, growth == 0 ? 0 : reserve)));
    if (place.isPresent()) {
      return place.orElseThrow();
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

  private Optional<Place> reserve(Path disk, long block, long bytes, long leaving) {
    return localWorker
        .ledger()
        .reserve(disk, bytes, leaving)
        .map(room -> new Place(WorkerFolder.block(disk, block), room));
  }

  private Path roomiest() {
    return Collections.max(
        localWorker.folder().disks(), Comparator.comparingLong(localWorker.ledger()::room));
  }
}
