package roost.meta.leader;

import java.time.Duration;
import roost.meta.blocks.Groups;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Roster;
import roost.wire.proto.WorkerInfo;

/**
 * How much space the workers lack. See journal/owners-and-trash.md for the thresholds.
 *
 * @param bytes of files, without their copies. 0 if there is room enough
 * @param movesNeedRoom whether a repair or a drain is due, which needs room as a write does
 * @param timeToFree how long the workers may take to free the space of a purged file
 */
public record Shortage(long bytes, boolean movesNeedRoom, Duration timeToFree) {
  /** What a busy worker writes while purged files are being freed. */
  private static final long LOW_BYTES = 16L << 30;

  /** A few full workers only sit out, unless writes are {@code refused} without them. */
  static Shortage of(Topology topology, Roster roster, boolean refused, Duration timeToFree) {
    int serving = 0;
    int low = 0;
    long lacking = 0;
    boolean moves = false;
    for (WorkerInfo worker : topology.workers()) {
      String name = worker.getName();
      moves |= worker.getDraining() || roster.status(name) == Roster.Status.SILENT;
      if (roster.isLive(name) && !worker.getDraining() && !roster.isHung(name)) {
        serving++;
        long capacity = roster.capacityBytes(name);
        long lowBytes = Math.max(2 * roster.reserveBytes(), Math.min(LOW_BYTES, capacity / 20));
        if (roster.freeBytes(name) < lowBytes) {
          low++;
          lacking += Math.max(2 * lowBytes, capacity / 10) - roster.freeBytes(name);
        }
      }
    }
    boolean tight =
        (refused || 2 * low > serving) && !roster.awaitsAny(Roster.FIRST_CONTACT_MILLIS);
    return new Shortage(tight ? lacking / Groups.COPIES : 0, moves, timeToFree);
  }
}
