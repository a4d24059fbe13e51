package roost.scheduler;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.ChangePlanner;
import roost.scheduler.plan.FileSink;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
import roost.scheduler.plan.Twins;
import roost.wire.proto.JobRecord;

/**
 * Gets a job's plan the quickest way there is. All ways give one member the plan that another gets.
 */
final class PlanMaker implements AutoCloseable {
  private final JobLedger ledger;
  private final Planner planner;
  private final StandbyPlans standby;

  PlanMaker(JobLedger ledger, Planner planner, BooleanSupplier leading) {
    this.ledger = ledger;
    this.planner = planner;
    standby = new StandbyPlans(ledger::runningJobsSeenHere, this::make, leading);
    standby.start();
  }

  /** Fails with a {@link CancellationException} once the plan is no longer wanted. */
  Plan plan(JobRecord job, BooleanSupplier wanted) throws IOException {
    Optional<Plan> ready = standby.take(job);
    return ready.isPresent() ? ready.orElseThrow() : make(job, wanted);
  }

  private Plan make(JobRecord job, BooleanSupplier wanted) throws IOException {
    AtomicBoolean mayHaveTwins = new AtomicBoolean();
    Planner.Input whole = files -> ledger.walkInput(job, new Watched(files, wanted, mayHaveTwins));
    Optional<Base> base = ledger.baseOf(job);
    Plan plan =
        base.isEmpty()
            ? planner.plan(job, whole)
            : ChangePlanner.plan(planner, job, base.orElseThrow(), whole);
    try {
      if (mayHaveTwins.get() && !job.getSpec().getKeptForm().isEmpty()) {
        Twins.tell(plan.maps(), whole);
      }
      return plan;
    } catch (IOException | RuntimeException e) {
      Plans.discard(plan);
      throw e;
    }
  }

  private record Watched(FileSink files, BooleanSupplier wanted, AtomicBoolean mayHaveTwins)
      implements FileSink {
    @Override
    public Collector beginStretch() {
      if (!wanted.getAsBoolean()) {
        throw new CancellationException();
      }
      return files.beginStretch();
    }

    @Override
    public void expectTwins() {
      mayHaveTwins.set(true);
    }
  }

  @Override
  public void close() {
    standby.close();
  }
}
