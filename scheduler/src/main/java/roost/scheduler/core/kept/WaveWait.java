package roost.scheduler.core.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.plan.Plan;

/**
 * Has a later night wait for the homes that are away in a wave of maintenance. A mirror covers one
 * worker, so filling their partitions elsewhere would decode the whole wave's input again, and the
 * next wave's after it. The job goes on with its other work, and idles no longer than that decoding
 * would take. See journal/outages-and-maintenance.md.
 */
public final class WaveWait {
  private final Context context;
  private final Roster roster;
  private final KeptSurvey kept;
  private final TaskTable tasks;
  private final long inputBytes;
  private boolean inherits;
  private long busyAt;

  public WaveWait(Context context, Roster roster, KeptSurvey kept, TaskTable tasks, Plan plan) {
    this.context = context;
    this.roster = roster;
    this.kept = kept;
    this.tasks = tasks;
    inputBytes = plan.cost();
  }

  /** Call it once the survey is in. The homes of a first night return with nothing. */
  public void begin() {
    inherits = !kept.bestHomes().isEmpty();
    busyAt = context.now();
  }

  public void tick() {
    if (tasks.attemptsRunning() > 0 || roster.wave().isEmpty()) {
      busyAt = context.now();
    }
  }

  /** Whom partitions without a home should wait for. */
  public List<String> awaited() {
    double share = (double) roster.wave().size() / Math.max(1, roster.live().size());
    long patience = MILLISECONDS.toNanos(roster.millisToMap((long) (share * inputBytes)));
    return inherits && context.now() - busyAt <= patience
        ? roster.wave().stream()
            .filter(name -> roster.mayBeRebooting(name) || kept.awaits(name))
            .sorted()
            .toList()
        : List.of();
  }
}
