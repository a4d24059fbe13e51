package roost.scheduler;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.scheduler.plan.Plan;
import roost.wire.Runs;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptInput;
import roost.wire.proto.StageInput;

/**
 * Makes the slow plans on the members that don't lead too, so that a new leader has them at hand
 * whatever the number of files. It waits until the leader has its own. Thread-safe.
 */
final class StandbyPlans implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyPlans.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** A quicker plan is as well made when it is needed. */
  private static final double LEAST_PLAN_SECONDS = 0.5;

  /** Plans a job from this member's copy of the log, and gives up once it is no longer wanted. */
  interface Maker {
    Plan plan(JobRecord job, BooleanSupplier wanted) throws IOException;
  }

  interface Running {
    List<JobRecord> jobs() throws IOException;
  }

  /** All of a record that can differ between two plans of one job. */
  private record Key(long job, long submittedMillis, KeptInput input) {
    Key(JobRecord job) {
      this(job.getId(), job.getSubmittedMillis(), job.getKeptInput());
    }
  }

  private final Running running;
  private final Maker maker;
  private final BooleanSupplier leading;
  private final Map<Key, CompletableFuture<Plan>> plans = new ConcurrentHashMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("standby-planner").factory());

  StandbyPlans(Running running, Maker maker, BooleanSupplier leading) {
    this.running = running;
    this.maker = maker;
    this.leading = leading;
  }

  void start() {
    var _ =
        thread.scheduleWithFixedDelay(
            this::catchUp, PAUSE.toMillis(), PAUSE.toMillis(), TimeUnit.MILLISECONDS);
  }

  void catchUp() {
    try {
      List<JobRecord> slow = running.jobs().stream().filter(StandbyPlans::isSlowToPlan).toList();
      Set<Key> wanted = slow.stream().map(Key::new).collect(Collectors.toSet());
      plans.keySet().stream().filter(key -> !wanted.contains(key)).forEach(this::discard);
      for (JobRecord job : slow) {
        if (!leading.getAsBoolean() && !plans.containsKey(new Key(job))) {
          make(job);
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot read the running jobs: {}", e.toString());
    }
  }

  /** A stage that reads temporary files may find others if it runs again. */
  private static boolean isSlowToPlan(JobRecord job) {
    return job.getSpec().getReads() == StageInput.JOB_INPUT
        && job.getProgress().getReport().getPlanSeconds() >= LEAST_PLAN_SECONDS;
  }

  private void make(JobRecord job) {
    CompletableFuture<Plan> plan = new CompletableFuture<>();
    plans.put(new Key(job), plan);
    try {
      plan.complete(maker.plan(job, () -> !thread.isShutdown()));
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      LOG.info("Job {} has no standby plan here: {}", Runs.name(job.getId()), e.toString());
      plan.completeExceptionally(e);
    }
  }

  /** Waits for one that is under way. The caller must close it. */
  Optional<Plan> take(JobRecord job) {
    return take(new Key(job));
  }

  private Optional<Plan> take(Key key) {
    return Optional.ofNullable(plans.remove(key)).map(plan -> plan.exceptionally(_ -> null).join());
  }

  private void discard(Key key) {
    take(key).ifPresent(Plans::discard);
  }

  /** Waits until it has left the ledger alone. */
  @Override
  public void close() {
    thread.close();
    plans.keySet().forEach(this::discard);
  }
}
