package roost.store.disk;

import static roost.folders.Room.CROWDED_FACTOR;

import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.wire.Frames;

/** Which of a worker's disks takes the next block. Thread-safe. */
public final class BlockTurns {
  private final WorkerFolder folder;

  private final Map<Integer, Long> startByGroup = new HashMap<>();
  private List<Path> roomy;
  private long turns;

  public BlockTurns(WorkerFolder folder) {
    this.folder = folder;
    roomy = folder.disks();
  }

  /** Asks the disks, so it runs on their threads. */
  public void passOverCrowded(SpaceLedger ledger) {
    Map<Path, Long> room = new HashMap<>();
    folder.disks().forEach(disk -> room.put(disk, Math.max(0, ledger.gauge(disk).freeBytes())));
    long least = Collections.max(room.values()) / CROWDED_FACTOR;
    synchronized (this) {
      roomy = folder.disks().stream().filter(disk -> room.getOrDefault(disk, 0L) >= least).toList();
    }
  }

  /** The disk that has the block, or else the one whose turn it is. Asks the disks. */
  public Path diskFor(long block) {
    Path found = folder.find(block);
    return found == null ? next(block) : found;
  }

  /**
   * A task reads consecutive blocks of one group, so each group goes round the disks by itself. See
   * journal/disk-queue.md.
   */
  private synchronized Path next(long block) {
    long number = Integer.toUnsignedLong(Frames.number(block));
    long start = startByGroup.computeIfAbsent(Frames.group(block), _ -> turns++ - number);
    return roomy.get(Math.floorMod(start + number, roomy.size()));
  }
}
