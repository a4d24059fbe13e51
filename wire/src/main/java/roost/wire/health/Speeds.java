package roost.wire.health;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import roost.wire.proto.DiskReport;
import roost.wire.proto.Heartbeat;

/**
 * How the live workers' disks and cores compare with the cluster's median, by their own reports.
 * Slow is not dead: this steers work and tells the operator, and no copy is dropped for it.
 */
public final class Speeds {
  static final Speeds UNKNOWN = new Speeds(List.of());

  private static final double SLOW_PACE = 1.0 / 3;
  private static final int FEWEST_TO_COMPARE = 3;

  /** A disk that keeps up with this is sound, also among much quicker ones. */
  private static final long SOUND_DISK_BYTES_PER_SECOND = 100_000_000;

  /** About how long a thread keeps a core that others want. */
  private static final long TURN_MICROS = 1000;

  /** Busy machines differ far more in their waits than in their speeds. */
  private static final int STARVED_SLOWNESS = 5;

  /** Even among idle workers, one that waits less for a core is not starved. */
  public static final long SHORTEST_STARVED_WAIT_MICROS = 10_000;

  private final long usualDisk;
  private final long usualCore;
  private final long usualCoreWait;
  private final Set<String> slowCores = new HashSet<>();
  private final Map<String, Double> paces = new HashMap<>();
  private final Map<String, List<String>> slowParts = new HashMap<>();

  Speeds(List<Heartbeat> reports) {
    usualDisk =
        usualOf(reports.stream().flatMap(report -> report.getDisksList().stream()).toList());
    usualCore = median(reports.stream().mapToLong(Heartbeat::getCoreSpeed));
    // With 1 added, no wait is taken for an unknown one.
    usualCoreWait = median(reports.stream().mapToLong(each -> each.getCoreWaitMicros() + 1));
    reports.forEach(this::weigh);
  }

  /** A quick disk with light work is never measured, but a slow one that has the same work is. */
  private static long usualOf(List<DiskReport> disks) {
    long measured = median(disks.stream().mapToLong(DiskReport::getBytesPerSecond));
    return measured > 0 || disks.stream().allMatch(disk -> disk.getBytesPerSecond() == 0)
        ? measured
        : median(disks.stream().mapToLong(Speeds::leastSpeedOf));
  }

  /** What it has moved may have come from the page cache. */
  private static long leastSpeedOf(DiskReport disk) {
    return disk.getBytesPerSecond() > 0
        ? disk.getBytesPerSecond()
        : Math.min(disk.getMovedPerSecond(), SOUND_DISK_BYTES_PER_SECOND);
  }

  private void weigh(Heartbeat report) {
    List<String> slow = new ArrayList<>();
    double least = paceOf(report.getCoreSpeed(), usualCore);
    if (least < SLOW_PACE) {
      slow.add("cores: %d%% of the usual speed".formatted(Math.round(100 * least)));
    }
    long wait = report.getCoreWaitMicros();
    double turns = (double) (TURN_MICROS + usualCoreWait) / (TURN_MICROS + wait);
    if (report.getOthersTakeCores()
        && wait >= SHORTEST_STARVED_WAIT_MICROS
        && usualCoreWait > 0
        && turns * STARVED_SLOWNESS < 1) {
      least = Math.min(least, turns);
      slow.add("cores: other programs take them, so it waits %d ms for one".formatted(wait / 1000));
    }
    if (!slow.isEmpty()) {
      slowCores.add(report.getWorker());
    }
    for (DiskReport disk : report.getDisksList()) {
      long speed = disk.getBytesPerSecond();
      double pace = paceOf(speed, usualDisk);
      least = Math.min(least, pace);
      if (pace < SLOW_PACE && speed < SOUND_DISK_BYTES_PER_SECOND) {
        slow.add(
            String.format(
                Locale.ROOT,
                "disk of %s: %.1f MB/s, where %.1f is usual",
                disk.getFolder(),
                speed / 1e6,
                usualDisk / 1e6));
      }
    }
    if (least < 1) {
      paces.put(report.getWorker(), least);
    }
    if (!slow.isEmpty()) {
      slowParts.put(report.getWorker(), List.copyOf(slow));
    }
  }

  /** The workers that have a slow part. */
  public Set<String> slow() {
    return Set.copyOf(slowParts.keySet());
  }

  public boolean isSlow(String worker) {
    return slowParts.containsKey(worker);
  }

  /** Whether its cores are throttled, or taken by other programs. */
  public boolean hasSlowCores(String worker) {
    return slowCores.contains(worker);
  }

  /** Each in words. */
  public List<String> slowParts(String worker) {
    return slowParts.getOrDefault(worker, List.of());
  }

  /** The speed of its slowest part as a fraction of the usual one. 1 at most, and if unknown. */
  public double pace(String worker) {
    return paces.getOrDefault(worker, 1.0);
  }

  /** 0 while too few disks have been measured. */
  public long usualDiskBytesPerSecond() {
    return usualDisk;
  }

  private static double paceOf(long speed, long usual) {
    return speed > 0 && speed < usual ? (double) speed / usual : 1;
  }

  private static long median(LongStream speeds) {
    long[] known = speeds.filter(speed -> speed > 0).sorted().toArray();
    return known.length < FEWEST_TO_COMPARE ? 0 : known[known.length / 2];
  }
}
