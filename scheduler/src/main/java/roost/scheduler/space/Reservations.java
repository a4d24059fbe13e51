package roost.scheduler.space;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import roost.wire.SpaceUses;

/**
 * A task that asks for its room in one piece, as {@code fallocate} does, is refused though no disk
 * runs low. Its word may be false, so it can cost only jobs of lower priority their space.
 */
public final class Reservations {
  /**
   * Jobs are in the way if together they hold one part in so many of the room that a worker has
   * left.
   */
  private static final int LEAST_SHARE = 4;

  private Reservations() {}

  /** Has lower jobs give way on the job's workers. Returns those that will gain room. */
  public static Set<String> claim(
      Tenant job, List<String> workers, List<? extends Tenant> others, Ledgers ledgers) {
    List<? extends Tenant> lower =
        others.stream().filter(other -> other.priority() < job.priority()).toList();
    Set<String> gaining = new TreeSet<>();
    for (String worker : workers) {
      long held = lower.stream().mapToLong(other -> bytesOf(other, worker, ledgers)).sum();
      if (held > ledgers.of(worker).getRoomBytes() / LEAST_SHARE) {
        gaining.add(worker);
      }
    }
    lower.stream()
        .filter(other -> gaining.stream().anyMatch(worker -> bytesOf(other, worker, ledgers) > 0))
        .toList()
        .forEach(other -> other.yieldTo(job));
    return gaining;
  }

  private static long bytesOf(Tenant job, String worker, Ledgers ledgers) {
    return SpaceUses.total(ledgers.useOf(job.run(), worker));
  }
}
