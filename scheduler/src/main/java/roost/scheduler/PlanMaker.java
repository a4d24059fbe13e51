package roost.scheduler;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.ChangePlanner;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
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
    Planner.Input whole =
        files ->
            ledger.walkInput(
                job,
                () -> {
                  if (!wanted.getAsBoolean()) {
                    throw new CancellationException();
                  }
                  return files.beginStretch();
                });
    Optional<Base> base = ledger.baseOf(job);
    return base.isEmpty()
        ? planner.plan(job, whole)
        : ChangePlanner.plan(planner, job, base.orElseThrow(), whole);
  }

  @Override
  public void close() {
    standby.close();
  }
}
