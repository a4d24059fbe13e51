package roost.scheduler;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import roost.scheduler.plan.Planner;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.Attach;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** Runs the scheduler in a metadata member for as long as that member leads. Thread-safe. */
public final class SchedulerHost implements AutoCloseable {
  private static final long PLANNING_MEMORY_BYTES = 32 << 20;
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(10);

  private final JobLedger ledger;
  private final PlanMaker planner;
  private final JobQueries queries;
  private volatile @Nullable SchedulerTerm term;
  private @Nullable SchedulerTerm lastTerm;

  /** Registers the scheduler's methods. Plans left in {@code scratch} are removed. */
  public SchedulerHost(JobLedger ledger, RpcServer server, Path scratch) {
    this.ledger = ledger;

    this.queries = new JobQueries(ledger);
    removeOldPlans(scratch);
    this.planner =
        new PlanMaker(ledger, new Planner(scratch, PLANNING_MEMORY_BYTES), () -> term != null);
    server.stream(SchedulerMethods.ATTACH, this::attach);
    server.reserveFor(SchedulerMethods.ATTACH);
    server.handle(
        SchedulerMethods.LEADS,
        nothing -> {
          var _ = leading();
          return nothing;
        });
    server.handle(
        SchedulerMethods.JOB_STATUS, request -> queries.status(request, leading().loop()));
    server.handle(
        SchedulerMethods.FIND_INPUT_FILE,
        request -> queries.findInputFile(request, leading().loop()));
    server.handle(SchedulerMethods.LIST_JOBS, _ -> queries.list(leading().loop()));
    server.handle(
        SchedulerMethods.JOB_REPORTS, request -> queries.reports(request, leading().loop()));
    server.handle(
        SchedulerMethods.READ_NOTES,
        request -> {
          var _ = leading();
          return ledger.notes(request);
        });
  }

  private static void removeOldPlans(Path scratch) {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Files.createDirectories(scratch), "plan*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot clear the scheduler's folder " + scratch, e);
    }
  }

  /** This member leads from now on, in the given term. Does not block. */
  public synchronized void lead(long epoch) {
    SchedulerTerm current = term;
    if (current == null || current.epoch != epoch) {
      follow();
      SchedulerTerm next = new SchedulerTerm(ledger, planner, epoch);
      term = next;
      lastTerm = next;
      next.start();
    }
  }

  /** This member no longer leads. Does not block. */
  public synchronized void follow() {
    SchedulerTerm current = term;
    term = null;
    if (current != null) {
      current.end();
    }
    queries.releaseWaiters();
  }

  /** A job's submission, next stage or end is applied and visible. Does not block. */
  public void jobChanged(JobRecord job) {
    if (job.getState() != JobState.RUNNING) {
      queries.ended(job);
    }
    SchedulerTerm current = term;
    if (current != null) {
      Runs.changedBy(job).forEach(current.loop()::jobChanged);
    }
  }

  private void attach(Attach attach, Exchange exchange) throws IOException, InterruptedException {
    SchedulerTerm current = leading();
    if (attach.getEpoch() > current.epoch) {
      throw ledger.notLeader();
    }
    current.loop().serve(attach, exchange);
  }

  private SchedulerTerm leading() throws RoostException {
    SchedulerTerm current = term;
    if (current == null) {
      throw ledger.notLeader();
    }
    return current;
  }

  /** Waits for the scheduler's threads to leave the ledger alone. */
  @Override
  public synchronized void close() {
    follow();
    try {
      if (lastTerm != null) {
        lastTerm.awaitEnd(CLOSE_PATIENCE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    planner.close();
  }
}
