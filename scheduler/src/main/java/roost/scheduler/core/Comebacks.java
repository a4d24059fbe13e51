package roost.scheduler.core;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells a job that lacks space when a worker brings new room, and when to stop hoping for that. A
 * worker in a restart loop or on a flapping link would otherwise keep an oversized job alive.
 */
final class Comebacks {
  /** A second restart may be an operator's second try. */
  private static final int RETURNS_OF_A_LOOP = 3;

  private static final long PATIENCE_NANOS = Duration.ofMinutes(5).toNanos();

  private record Returns(long firstAt, int count) {}

  private final Context context;
  private final Roster roster;
  private final Crew crew;
  private final TaskTable tasks;

  /** Those that followed a refusal, since the job last got further than ever. */
  private final Map<Worker, Returns> returns = new HashMap<>();

  private Set<Worker> present;
  private int mostDone;
  private boolean refused;
  private boolean inVain;

  Comebacks(Context context, Roster roster, Crew crew, TaskTable tasks) {
    this.context = context;
    this.roster = roster;
    this.crew = crew;
    this.tasks = tasks;
    present = presentNow();
  }

  void noteRefusal() {
    refused = true;
  }

  boolean awaitsWorker() {
    return !inVain && crew.awaitsWorker();
  }

  /** Whether a worker has come since the last call, so that earlier refusals no longer count. */
  boolean bringRoom() {
    int done = tasks.stages.stream().mapToInt(Stage::done).sum();
    if (done > mostDone) {
      mostDone = done;
      returns.clear();
      inVain = false;
    }
    Set<Worker> before = present;
    present = presentNow();
    if (!refused || before.containsAll(present)) {
      return false;
    }
    refused = false;
    present.stream().filter(each -> !before.contains(each)).forEach(this::noteReturn);
    return !inVain;
  }

  private void noteReturn(Worker worker) {
    long now = context.now();
    Returns all =
        returns.merge(
            worker, new Returns(now, 1), (old, _) -> new Returns(old.firstAt, old.count + 1));
    inVain |= all.count > RETURNS_OF_A_LOOP && now - all.firstAt >= PATIENCE_NANOS;
  }

  private Set<Worker> presentNow() {
    Set<Worker> workers = new HashSet<>(crew.inService());
    roster.cutOff().forEach(workers::remove);
    return workers;
  }
}
