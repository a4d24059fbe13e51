package roost.scheduler.core;

import java.time.Duration;
import java.util.Map;

/**
 * What the metadata leader knows of the space on the disks.
 *
 * @param bytesByWorker what is free or holds kept output, on the workers whose disks answer
 * @param bytes their sum
 * @param age of the oldest of those figures
 * @param awaitsWorker whether one is away, and its repair delay is not over
 */
public record Room(
    Map<String, Long> bytesByWorker, long bytes, Duration age, Trash trash, boolean awaitsWorker) {
  /** What the trash can still do for a job that finds no room. */
  public enum Trash {
    NOTHING,
    /** It may have something to give, if it is asked. */
    MAY_GIVE,
    /** It has given, and the workers may not have freed that yet. */
    GIVING
  }

  public static Room of(Map<String, Long> bytesByWorker, Duration age, Trash trash) {
    long sum = bytesByWorker.values().stream().mapToLong(Long::longValue).sum();
    return new Room(Map.copyOf(bytesByWorker), sum, age, trash, false);
  }

  public Room awaitingWorker(boolean awaits) {
    return new Room(bytesByWorker, bytes, age, trash, awaits);
  }

  public static Room unknown(Trash trash) {
    return of(Map.of(), Duration.ZERO, trash);
  }

  long bytesOn(Worker worker) {
    return bytesByWorker.getOrDefault(worker.name(), 0L);
  }

  /** How much less a worker has than it had then. 0 if either is not known. */
  long lostSince(Room earlier, Worker worker) {
    return bytesByWorker.containsKey(worker.name())
        ? Math.max(0, earlier.bytesOn(worker) - bytesOn(worker))
        : 0;
  }
}
