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
  /** A job is in the way if it holds one part in so many of the room that a worker has left. */
  private static final int LEAST_SHARE = 4;

  private Reservations() {}

  /** Has lower jobs give way on the job's workers. Returns those that will gain room. */
  public static Set<String> claim(
      Tenant job, List<String> workers, List<? extends Tenant> others, Ledgers ledgers) {
    Set<String> gaining = new TreeSet<>();
    for (Tenant other : others) {
      List<String> crowded = workers.stream().filter(on -> crowds(other, on, ledgers)).toList();
      if (other.priority() < job.priority() && !crowded.isEmpty()) {
        other.yieldTo(job);
        gaining.addAll(crowded);
      }
    }
    return gaining;
  }

  private static boolean crowds(Tenant job, String worker, Ledgers ledgers) {
    return SpaceUses.total(ledgers.useOf(job.run(), worker))
        > ledgers.of(worker).getRoomBytes() / LEAST_SHARE;
  }
}
