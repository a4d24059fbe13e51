package roost.folders;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The free space of a worker's disks, for whatever may go on any of them. */
public final class Room {
  /** A disk sits out while another has this many times its room, so that all fill up together. */
  public static final int CROWDED_FACTOR = 8;

  private Room() {}

  /** What can be written in a folder, which need not exist yet. 0 where this process may not. */
  public static long freeBytes(Path folder) {
    Path existing = nearestExisting(folder);
    return Files.isWritable(existing) ? existing.toFile().getUsableSpace() : 0;
  }

  /** The folder, or the closest of its parents that exists. */
  public static Path nearestExisting(Path folder) {
    Path existing = folder;
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    return existing;
  }

  public static Path roomiest(List<Path> folders) {
    return Collections.max(folders, Comparator.comparingLong(Room::freeBytes));
  }

  /** One of these folders on different disks. Consecutive keys take turns among those with room. */
  public static Path inTurn(List<Path> folders, long key) {
    if (folders.size() == 1) {
      return folders.get(0);
    }
    Map<Path, Long> free = new HashMap<>();
    folders.forEach(folder -> free.put(folder, freeBytes(folder)));
    long least = Collections.max(free.values()) / CROWDED_FACTOR;
    List<Path> roomy =
        folders.stream().filter(folder -> free.getOrDefault(folder, 0L) >= least).toList();
    return roomy.get(Math.floorMod(key, roomy.size()));
  }
}
