package roost.worker.runners;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.wire.EachJobs;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptFailure.Cause;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerOrder;

/**
 * Takes attempts from launch to end: slots, kills, timeouts and blame. It does no I/O and is not
 * thread-safe. Time is counted in ticks, so that a pause of the worker is not held against tasks.
 *
 * <p>Every launch ends exactly once. A task is blamed for a runner's death only if it was alone in
 * it. Attempts that shared it start again here under the same ids, each alone, so the innocent use
 * up no try and the guilty one can't hide.
 */
public final class Supervisor {
  public static final String KILLED = "Killed by the scheduler";

  private static final int KILL_GRACE_SECONDS = 5;

  /** Under load a sound task is slow to stop too, and its neighbours would lose all their work. */
  private static final int SHARED_KILL_GRACE_SECONDS = 60;

  private static final int MOST_ALONE = 2;
  private static final int MOST_STARTS = 4;

  /** Of the runners' memory. The margin is for small programs beside a JVM that is full. */
  private static final double MOST_MEMORY = 1.05;

  private static final class Attempt {
    final Launch launch;

    /** Lower is older. */
    final long turn;

    @Nullable Runner runner;
    boolean alone;
    int starts;
    int rank;
    int width;
    int timeoutSeconds;
    int quietSeconds;

    /** Set once it has been told to stop. */
    @Nullable AttemptFailure verdict;

    Attempt(Launch launch, long turn) {
      this.launch = launch;
      this.turn = turn;
    }

    AttemptId id() {
      return launch.getAttempt();
    }

    long job() {
      return id().getJob();
    }
  }

  private final int slots;
  private final long memoryBytes;
  private final RunnerPool pool;
  private final Consumer<AttemptEnded> ends;
  private final Map<Long, RunnableJob> runnable = new HashMap<>();
  private final Set<Long> lackingReferences = new HashSet<>();
  private final Map<AttemptId, Attempt> attempts = new LinkedHashMap<>();

  /** By job, the earliest turn that it lost to another runner. Its next attempt takes that. */
  private final Map<Long, Long> lostTurns = new HashMap<>();

  private long turns;
  private boolean overMemory;

  public Supervisor(int slots, Function<Runner.Code, Runner> starter, Consumer<AttemptEnded> ends) {
    this(slots, 0, starter, ends);
  }

  /** {@code memoryBytes} is what all tasks together may reserve, or 0 for any amount. */
  public Supervisor(
      int slots,
      long memoryBytes,
      Function<Runner.Code, Runner> starter,
      Consumer<AttemptEnded> ends) {
    this.memoryBytes = memoryBytes;
    this.slots = slots;
    this.pool = new RunnerPool(starter);
    this.ends = ends;
  }

  /** Running or queued. */
  public List<AttemptId> attempts() {
    return List.copyOf(attempts.keySet());
  }

  /** Lets a job's attempts start. */
  public void admit(RunnableJob job) {
    runnable.put(job.id(), job);
    lackingReferences.remove(job.id());
    startWhatFits();
  }

  /** Lets a kept pipeline's samples, maps and gatherer start, which need its code alone. */
  public void admitWithoutReferences(RunnableJob job) {
    runnable.put(job.id(), job);
    lackingReferences.add(job.id());
    startWhatFits();
  }

  /** Gets a runner ready for attempts that will come later. */
  public void expect(RunnableJob job) {
    pool.prepare(job);
  }

  public void launch(Launch launch) {
    attempts.computeIfAbsent(
        launch.getAttempt(),
        id ->
            new Attempt(
                launch, Objects.requireNonNullElse(lostTurns.remove(id.getJob()), turns++)));
    startWhatFits();
  }

  public void kill(AttemptId id) {
    Attempt attempt = attempts.get(id);
    if (attempt != null) {
      stop(attempt, Blame.CLUSTER, KILLED);
    }
  }

  /** Ends a job's attempts that wait for its files. */
  public void failUnstaged(long job, Blame blame, String message) {
    select(each -> each.job() == job && (!runnable.containsKey(job) || !hasItsFiles(each)))
        .forEach(attempt -> stop(attempt, ofStaging(blame, message)));
  }

  public void forget(long job) {
    runnable.remove(job);
    lackingReferences.remove(job);
    lostTurns.remove(job);
    select(attempt -> attempt.job() == job)
        .forEach(attempt -> stop(attempt, Blame.CLUSTER, "The job has ended"));
    pool.forget(job);
  }

  /**
   * Fails an attempt after which the job's staged files were found changed. Runners may have parsed
   * those, so they go, and the job's other attempts start again once it is admitted anew.
   */
  public void spoil(AttemptId id, Blame blame, String message) {
    runnable.remove(id.getJob());
    Attempt attempt = attempts.get(id);
    if (attempt != null) {
      end(attempt, ofStaging(blame, message), "");
    }
    pool.knowing(id.getJob()).forEach(this::replace);
  }

  /** Returns whether the attempt is running in this runner. */
  public boolean progressed(Runner runner, AttemptId id) {
    Attempt attempt = runningIn(runner, id);
    if (attempt != null && attempt.verdict == null) {
      attempt.quietSeconds = 0;
    }
    return attempt != null;
  }

  public void ended(Runner runner, AttemptEnded ended) {
    Attempt attempt = runningIn(runner, ended.getAttempt());
    if (attempt != null) {
      AttemptFailure verdict = attempt.verdict;
      end(attempt, verdict == null ? ended : ended.toBuilder().setFailure(verdict).build());
      startWhatFits();
    }
  }

  public void exited(Runner runner, String cause, String output) {
    List<Attempt> victims = select(attempt -> runner.equals(attempt.runner));
    if (!runner.attached()) {
      String message = "The runner " + cause + " before it was ready. " + output.strip();
      victims.forEach(victim -> end(victim, failure(Blame.RUNNER, message), output));
    } else if (victims.size() == 1 && answersFor(victims.getFirst(), runner)) {
      String message = "The task's JVM " + cause + ". " + lastLine(output);
      boolean signalled = runner.wasSignalled() && runner.spoiledBy() == null && !overMemory;
      end(
          victims.getFirst(),
          failure(Blame.TASK, message.strip()).toBuilder().setSignalled(signalled).build(),
          output);
    } else {
      victims.forEach(victim -> victim.alone = true);
    }
    replace(runner);
  }

  private static boolean answersFor(Attempt last, Runner exited) {
    AttemptId culprit = exited.spoiledBy();
    return last.verdict == null && (culprit == null || culprit.equals(last.id()));
  }

  /** Call once a second. */
  public void tick() {
    pool.tick();
    keepWithinMemory();
    for (Attempt attempt : select(_ -> true)) {
      Runner runner = attempt.runner;
      if (runner == null || !runner.attached()) {
        continue;
      }
      attempt.quietSeconds++;
      if (attempt.verdict != null && attempt.quietSeconds > graceSeconds(attempt.verdict, runner)) {
        replace(runner);
      } else if (attempt.verdict == null && attempt.quietSeconds > attempt.timeoutSeconds) {
        stop(
            attempt,
            Blame.TASK,
            "The task made no progress for %d s. If it needs longer, raise --task-timeout"
                .formatted(attempt.timeoutSeconds));
      }
    }
  }

  /**
   * Stops the youngest attempt while they all take too much, first outside the oldest one's runner.
   * Higher priority counts as older. The oldest goes on, and a job that gives way keeps its turn,
   * so each gets on. See journal/memory.md.
   */
  private void keepWithinMemory() {
    List<Attempt> running =
        select(attempt -> attempt.runner != null).stream()
            .sorted(
                Comparator.<Attempt>comparingInt(attempt -> -attempt.rank)
                    .thenComparingLong(attempt -> attempt.turn))
            .toList();
    boolean wasOver = overMemory;
    overMemory =
        running.stream()
                .map(attempt -> Objects.requireNonNull(attempt.runner))
                .distinct()
                .mapToDouble(Runner::memoryShare)
                .sum()
            > MOST_MEMORY;
    if (overMemory
        && running.size() > 1
        && running.stream().allMatch(each -> each.verdict == null)) {
      List<Attempt> elsewhere =
          running.stream()
              .filter(each -> !Objects.equals(each.runner, running.getFirst().runner))
              .toList();
      Attempt youngest = (elsewhere.isEmpty() ? running : elsewhere).getLast();
      if (!elsewhere.isEmpty()) {
        lostTurns.merge(youngest.job(), youngest.turn, Math::min);
      }
      stop(
          youngest,
          failure(
              Cause.MEMORY,
              "The worker's tasks together took more than its --memory allows, so this one gave way"));
    } else if (wasOver && !overMemory) {
      startWhatFits();
    }
  }

  private int graceSeconds(AttemptFailure verdict, Runner runner) {
    boolean shared =
        !select(other -> runner.equals(other.runner) && other.verdict == null).isEmpty();
    return shared && verdict.getBlame() == Blame.CLUSTER
        ? SHARED_KILL_GRACE_SECONDS
        : KILL_GRACE_SECONDS;
  }

  private void stop(Attempt attempt, Blame blame, String message) {
    stop(attempt, failure(blame, message));
  }

  private void stop(Attempt attempt, AttemptFailure verdict) {
    if (attempt.runner == null) {
      end(attempt, verdict, "");
    } else if (attempt.verdict == null) {
      attempt.verdict = verdict;
      attempt.quietSeconds = 0;
      attempt.runner.send(RunnerOrder.newBuilder().setKill(attempt.id()).build());
    }
  }

  /** Gives up a runner. Its attempts that were told to stop end, and the others start again. */
  private void replace(Runner runner) {
    pool.remove(runner);
    for (Attempt attempt : select(candidate -> runner.equals(candidate.runner))) {
      if (attempt.verdict != null) {
        end(attempt, attempt.verdict, "");
      } else if (attempt.starts == MOST_STARTS) {
        end(attempt, failure(Cause.RUNNER_CRASH, "Other tasks kept taking its runner down"), "");
      }
      attempt.runner = null;
    }
    startWhatFits();
  }

  private void startWhatFits() {
    for (Attempt attempt : select(candidate -> candidate.runner == null)) {
      RunnableJob job = runnable.get(attempt.job());
      if (job == null) {
        continue;
      }
      attempt.width = EachJobs.slotsOf(job.reserves(), slots, memoryBytes);
      if (memoryBytes > 0 && job.reserves().getMemoryBytes() > memoryBytes) {
        stop(
            attempt,
            Blame.TASK,
            "Each run reserves %d MiB, and this worker has %d MiB for all its tasks. Lower --memory"
                .formatted(job.reserves().getMemoryBytes() >> 20, memoryBytes >> 20));
      } else if (hasItsFiles(attempt) && fits(attempt, job.rank())) {
        Runner runner = pool.take(job, attempt.alone);
        attempt.runner = runner;
        attempt.rank = job.rank();
        attempt.starts++;
        attempt.quietSeconds = 0;
        attempt.timeoutSeconds = job.timeoutSeconds();
        runner.send(RunnerOrder.newBuilder().setRun(attempt.launch).build());
      }
    }
  }

  private boolean hasItsFiles(Attempt attempt) {
    return !lackingReferences.contains(attempt.job()) || runsOnCodeAlone(attempt.id());
  }

  /** In a kept pipeline. The first sample task runs the job's check, which reads references. */
  public static boolean runsOnCodeAlone(AttemptId id) {
    return id.getPhase() == Phase.MAP
        || id.getPhase() == Phase.GATHER
        || (id.getPhase() == Phase.SAMPLE && id.getTask() > 0);
  }

  /** An attempt of lower priority is one that is slow to stop, or that the scheduler has spared. */
  private boolean fits(Attempt candidate, int rank) {
    int slotsTaken = 0;
    int alone = 0;
    boolean outranksAll = true;
    for (Attempt other : attempts.values()) {
      if (other.runner != null) {
        slotsTaken += other.launch.getAtOnce() || other.rank < rank ? 0 : other.width;
        alone += other.alone ? 1 : 0;
        outranksAll &= other.rank < rank;
      }
    }
    // Once it runs, the others give way to it. They would not while it waits.
    return (!overMemory || outranksAll)
        && (candidate.launch.getAtOnce() || slotsTaken + candidate.width <= slots)
        && (!candidate.alone || alone < MOST_ALONE);
  }

  private void end(Attempt attempt, AttemptFailure failure, String log) {
    AttemptEnded.Builder ended = AttemptEnded.newBuilder().setAttempt(attempt.id());
    end(attempt, ended.setFailure(failure).setLog(log).build());
  }

  private void end(Attempt attempt, AttemptEnded ended) {
    attempts.remove(attempt.id());
    if (attempt.runner != null) {
      pool.giveBack(attempt.runner);
      attempt.runner = null;
    }
    ends.accept(ended);
  }

  private @Nullable Attempt runningIn(Runner runner, AttemptId id) {
    Attempt attempt = attempts.get(id);
    return attempt != null && runner.equals(attempt.runner) ? attempt : null;
  }

  private List<Attempt> select(Predicate<Attempt> test) {
    return attempts.values().stream().filter(test).toList();
  }

  private static AttemptFailure failure(Blame blame, String message) {
    return AttemptFailure.newBuilder().setBlame(blame).setMessage(message).build();
  }

  private static AttemptFailure failure(Cause cause, String message) {
    return failure(Blame.CLUSTER, message).toBuilder().setCause(cause).build();
  }

  private static AttemptFailure ofStaging(Blame blame, String message) {
    return blame == Blame.CLUSTER ? failure(Cause.STAGING, message) : failure(blame, message);
  }

  private static String lastLine(String output) {
    String text = output.strip();
    return text.substring(text.lastIndexOf('\n') + 1);
  }
}
