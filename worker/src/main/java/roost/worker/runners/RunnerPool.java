package roost.worker.runners;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import roost.wire.proto.JobRecord;
import roost.wire.proto.RunnerOrder;

/**
 * Decides which runners exist. Attempts with the same code share one, unless they must run alone.
 * One with temporary folders of its own serves one job at a time, so that they can go with the job.
 * One for built-in jobs is always kept warm, and a few others for a while. Not thread-safe.
 */
final class RunnerPool {
  private static final int MOST_SPARE = 4;
  private static final int SPARE_SECONDS = 300;
  private static final int START_SECONDS = 120;
  private static final int SECONDS_BETWEEN_WARM_STARTS = 5;

  /** Once runners have taken this much of their memory, idle ones must give theirs back. */
  private static final double CROWDED_SHARE = 0.7;

  /** A runner that has only just started has less, so stopping it would gain nothing. */
  private static final double LARGE_SHARE = 0.1;

  private static final class Use {
    final String code;
    final Map<Long, RunnableJob> jobs = new HashMap<>();
    final Set<Long> prepared = new HashSet<>();
    int attempts;
    boolean exclusive;
    boolean outdated;
    int idleSeconds;
    int ageSeconds;

    Use(String code) {
      this.code = code;
    }
  }

  private final Function<Runner.Code, Runner> starter;
  private final Map<Runner, Use> runners = new LinkedHashMap<>();
  private int secondsSinceWarmStart = SECONDS_BETWEEN_WARM_STARTS;

  RunnerPool(Function<Runner.Code, Runner> starter) {
    this.starter = starter;
  }

  /** Returns a runner that knows the job, for one attempt. */
  Runner take(RunnableJob job, boolean alone) {
    Map.Entry<Runner, Use> chosen =
        runners.entrySet().stream()
            .filter(entry -> suits(job, entry.getKey(), entry.getValue()))
            .filter(
                entry -> entry.getValue().attempts == 0 || !(alone || entry.getValue().exclusive))
            .min(knowingFirst(job))
            .or(() -> takeFromAnotherJob(job))
            .orElseGet(() -> start(job.code()));
    Runner runner = chosen.getKey();
    Use use = chosen.getValue();
    use.attempts++;
    use.exclusive = alone;
    use.idleSeconds = 0;
    describe(job, runner, use);
    return runner;
  }

  private static Comparator<Map.Entry<Runner, Use>> knowingFirst(RunnableJob job) {
    return Comparator.comparing(entry -> !entry.getValue().jobs.containsKey(job.id()));
  }

  /** That job loses what it has parsed there, so it keeps its runner while all can be kept. */
  private Optional<Map.Entry<Runner, Use>> takeFromAnotherJob(RunnableJob job) {
    Optional<Map.Entry<Runner, Use>> longestIdle =
        runners.entrySet().stream()
            .filter(entry -> isUpToDateFor(job, entry.getKey(), entry.getValue()))
            .filter(entry -> isIdleAndTidy(entry.getKey(), entry.getValue()))
            .max(Comparator.comparingInt(entry -> entry.getValue().idleSeconds))
            .filter(entry -> !couldKeepAnotherLike(entry.getKey()));
    longestIdle.ifPresent(
        entry ->
            List.copyOf(entry.getValue().jobs.keySet())
                .forEach(other -> forget(other, entry.getKey(), entry.getValue())));
    return longestIdle;
  }

  private boolean couldKeepAnotherLike(Runner runner) {
    return runners.size() <= MOST_SPARE && memoryShare() + runner.memoryShare() <= CROWDED_SHARE;
  }

  private double memoryShare() {
    return runners.keySet().stream().mapToDouble(Runner::memoryShare).sum();
  }

  private static boolean suits(RunnableJob job, Runner runner, Use use) {
    return isUpToDateFor(job, runner, use)
        && (use.jobs.containsKey(job.id())
            || !runner.hasOwnTemporaryFolders()
            || (use.jobs.isEmpty() && isIdleAndTidy(runner, use)));
  }

  private static boolean isIdleAndTidy(Runner runner, Use use) {
    return use.attempts == 0 && !runner.holdsLeftovers();
  }

  /** A job must see what was mounted before it began, such as a batch below an import's source. */
  private static boolean isUpToDateFor(RunnableJob job, Runner runner, Use use) {
    if (!use.code.equals(job.code())) {
      return false;
    }
    if (runner.missesADisk()) {
      use.outdated = true;
      return false;
    }
    if (use.jobs.containsKey(job.id())) {
      return true;
    }
    use.outdated = use.outdated || runner.missesMounts();
    return !use.outdated;
  }

  private static void describe(RunnableJob job, Runner runner, Use use) {
    if (!job.equals(use.jobs.put(job.id(), job))) {
      runner.send(RunnerOrder.newBuilder().setJob(job.description()).build());
    }
  }

  /** Starts a runner for the job unless there is one, and lets it parse the job's references. */
  void prepare(RunnableJob job) {
    Map.Entry<Runner, Use> chosen =
        runners.entrySet().stream()
            .filter(entry -> suits(job, entry.getKey(), entry.getValue()))
            .min(knowingFirst(job))
            .orElseGet(
                () -> hasSparesEnough() || hasRunnerForCodeOf(job) ? null : start(job.code()));
    if (chosen == null) {
      return;
    }
    Use use = chosen.getValue();
    JobRecord record = job.description().getJob();
    if ((record.hasBoundaries() || record.getKeptInput().getBase() != 0)
        && !use.exclusive
        && use.prepared.add(job.id())) {
      describe(job, chosen.getKey(), use);
      chosen.getKey().send(RunnerOrder.newBuilder().setPrepareJob(job.id()).build());
    }
  }

  /** It may be passed on, and another would only push a runner out. */
  private boolean hasRunnerForCodeOf(RunnableJob job) {
    return runners.values().stream().anyMatch(use -> use.code.equals(job.code()) && !use.outdated);
  }

  /** With the warm one. Any more would be stopped at the next tick. */
  private boolean hasSparesEnough() {
    return runners.values().stream().filter(use -> use.attempts == 0).count() > MOST_SPARE;
  }

  void giveBack(Runner runner) {
    Use use = runners.get(runner);
    if (use != null) {
      use.attempts--;
    }
  }

  /** Kills a runner, if it still lives, and stops using it. */
  void remove(Runner runner) {
    runners.remove(runner);
    runner.kill();
  }

  List<Runner> knowing(long job) {
    return runners.entrySet().stream()
        .filter(entry -> entry.getValue().jobs.containsKey(job))
        .map(Map.Entry::getKey)
        .toList();
  }

  void forget(long job) {
    runners.forEach((runner, use) -> forget(job, runner, use));
  }

  private static void forget(long job, Runner runner, Use use) {
    use.prepared.remove(job);
    if (use.jobs.remove(job) != null) {
      runner.send(RunnerOrder.newBuilder().setForgetJob(job).build());
    }
  }

  /** Call once a second. */
  void tick() {
    runners.forEach(
        (runner, use) -> {
          use.idleSeconds += use.attempts == 0 ? 1 : 0;
          use.outdated |= use.jobs.isEmpty() && use.idleSeconds > 1 && runner.holdsLeftovers();
          if (++use.ageSeconds > START_SECONDS && !runner.attached()) {
            runner.kill();
          }
        });
    Use warm =
        runners.values().stream()
            .filter(use -> use.code.equals(RunnableJob.BUILT_IN) && !use.outdated)
            .findFirst()
            .orElse(null);
    List<Map.Entry<Runner, Use>> spare =
        runners.entrySet().stream()
            .filter(entry -> entry.getValue().attempts == 0 && !entry.getValue().equals(warm))
            .sorted(Comparator.comparingInt(entry -> entry.getValue().idleSeconds))
            .map(Map.Entry::copyOf)
            .toList();
    for (int i = 0; i < spare.size(); i++) {
      Use use = spare.get(i).getValue();
      if (i >= MOST_SPARE || use.idleSeconds > SPARE_SECONDS || use.outdated) {
        remove(spare.get(i).getKey());
      }
    }
    makeRoom();
    if (++secondsSinceWarmStart > SECONDS_BETWEEN_WARM_STARTS && warm == null) {
      secondsSinceWarmStart = 0;
      start(RunnableJob.BUILT_IN);
    }
  }

  /** A JVM keeps the largest heap that it has needed, and any one runner may need all there is. */
  private void makeRoom() {
    List<Runner> idle =
        runners.entrySet().stream()
            .filter(entry -> entry.getValue().idleSeconds > 1)
            .map(Map.Entry::getKey)
            .toList();
    if (runners.size() > 1 && !idle.isEmpty() && memoryShare() > CROWDED_SHARE) {
      idle.stream().filter(runner -> runner.memoryShare() > LARGE_SHARE).forEach(this::remove);
    }
  }

  private Map.Entry<Runner, Use> start(String code) {
    Runner.Code whose = RunnableJob.whose(code);
    Map.Entry<Runner, Use> started = Map.entry(starter.apply(whose), new Use(code));
    runners.put(started.getKey(), started.getValue());
    return started;
  }
}
