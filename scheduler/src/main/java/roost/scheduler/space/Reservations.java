package roost.scheduler.space;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import roost.wire.Runs;
import roost.wire.SpaceUses;

/**
 * A task that asks for its room in one piece, as {@code fallocate} does, is refused though no disk
 * runs low. Its word may be false, so it can cost only jobs of lower priority their space. Its job
 * waits for the others.
 */
public final class Reservations {
  /**
   * Jobs are in the way if together they hold one part in so many of the room that a worker has
   * left.
   */
  private static final int LEAST_SHARE = 4;

  /** Only the jobs that were there when the wait began are waited for, so that it ends. */
  private long newestAwaited;

  private boolean waiting;

  /**
   * Has lower jobs give way on the job's workers, or else waits for others that hold much there.
   * Returns the workers that may gain room.
   */
  public Set<String> claim(
      Tenant job, List<String> workers, List<? extends Tenant> others, Ledgers ledgers) {
    List<? extends Tenant> lower = select(others, other -> other.priority() < job.priority());
    Set<String> gaining = heldBy(lower, workers, ledgers);
    select(lower, other -> gaining.stream().anyMatch(worker -> bytesOf(other, worker, ledgers) > 0))
        .forEach(other -> other.yieldTo(job));
    if (!gaining.isEmpty()) {
      return gaining;
    }
    if (!waiting) {
      newestAwaited = others.stream().mapToLong(other -> Runs.jobOf(other.run())).max().orElse(0);
    }
    Set<String> held = heldBy(select(others, other -> awaits(job, other)), workers, ledgers);
    waiting = !held.isEmpty();
    return held;
  }

  /** Not one that may be waiting for this job in turn. */
  private boolean awaits(Tenant job, Tenant other) {
    return other.run() != job.run()
        && Runs.jobOf(other.run()) <= newestAwaited
        && !other.refusals().isStuck()
        && (!other.reservations().waiting || Arbiter.BY_RANK.compare(other, job) < 0);
  }

  public void gotFurther() {
    waiting = false;
  }

  public boolean isWaiting() {
    return waiting;
  }

  private static List<? extends Tenant> select(
      List<? extends Tenant> jobs, Predicate<Tenant> test) {
    return jobs.stream().filter(test).toList();
  }

  private static Set<String> heldBy(
      List<? extends Tenant> jobs, List<String> workers, Ledgers ledgers) {
    Set<String> held = new TreeSet<>();
    for (String worker : workers) {
      long bytes = jobs.stream().mapToLong(job -> bytesOf(job, worker, ledgers)).sum();
      if (bytes > ledgers.of(worker).getRoomBytes() / LEAST_SHARE) {
        held.add(worker);
      }
    }
    return held;
  }

  private static long bytesOf(Tenant job, String worker, Ledgers ledgers) {
    return SpaceUses.total(ledgers.useOf(job.run(), worker));
  }
}
