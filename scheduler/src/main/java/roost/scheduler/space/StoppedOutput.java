package roost.scheduler.space;

import java.util.ArrayDeque;
import java.util.Deque;

/** What attempts wrote in vain, though they lacked no room, and the disks may still hold. */
public final class StoppedOutput {
  private record Stop(long at, long bytes) {}

  private final Deque<Stop> stops = new ArrayDeque<>();

  public void add(long bytes, long now) {
    forgetOld(now);
    if (bytes > 0) {
      stops.add(new Stop(now, bytes));
    }
  }

  /** Without the copies. */
  public long bytes(long now) {
    forgetOld(now);
    return stops.stream().mapToLong(Stop::bytes).sum();
  }

  private void forgetOld(long now) {
    while (!stops.isEmpty() && now - stops.getFirst().at > Arbiter.ABANDONED_NANOS) {
      stops.removeFirst();
    }
  }
}
