package roost.store.disk;

import static roost.folders.Room.CROWDED_FACTOR;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.folders.WorkerFolder;
import roost.wire.Frames;

/** The room on a worker's disks, and which of them takes the next block. Thread-safe. */
public final class Space {
  /** Of all disks. Folders that share a file system count once. */
  public record Room(List<Long> freeByDisk, long totalBytes) {
    public long freeBytes() {
      return freeByDisk.stream().mapToLong(Long::longValue).sum();
    }

    /** The free bytes that a reserve on each disk takes, apart from the emptiest disk's. */
    public long scatteredBytes(long reserve) {
      return freeByDisk.stream()
          .sorted(Comparator.reverseOrder())
          .skip(1)
          .mapToLong(free -> Math.min(free, reserve))
          .sum();
    }
  }

  private final WorkerFolder folder;
  private final Map<Path, FileStore> volumes = new HashMap<>();
  private final Map<Integer, Long> startByGroup = new HashMap<>();
  private List<Path> roomy;
  private long turns;

  public Space(WorkerFolder folder) throws IOException {
    this.folder = folder;
    roomy = folder.disks();
    for (Path disk : folder.disks()) {
      volumes.put(disk, Files.getFileStore(disk));
    }
  }

  /** Asks the disks, so it runs on their threads. */
  public Room measure() throws IOException {
    Map<FileStore, Long> free = new HashMap<>();
    long total = 0;
    for (FileStore volume : volumes.values()) {
      total += free.put(volume, volume.getUsableSpace()) == null ? volume.getTotalSpace() : 0;
    }
    long least = Collections.max(free.values()) / CROWDED_FACTOR;
    synchronized (this) {
      roomy =
          folder.disks().stream()
              .filter(disk -> free.getOrDefault(volumes.get(disk), 0L) >= least)
              .toList();
    }
    return new Room(List.copyOf(free.values()), total);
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
