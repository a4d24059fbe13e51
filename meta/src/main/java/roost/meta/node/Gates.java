package roost.meta.node;

import java.util.List;
import java.util.Optional;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.SchedulerMethods;
import roost.wire.rpc.FairGate;
import roost.wire.rpc.Method;
import roost.wire.rpc.RpcServer;

/**
 * Which requests queue together. Each kind has a gate of its own, so an owner's load holds up
 * neither her closes nor her reads. What nodes, the scheduler and Raft ask passes no gate.
 */
final class Gates {
  /** Beside a load, a read spends tens of milliseconds in its seat, waiting for the log. */
  private static final int READS_AT_ONCE = 256;

  /** Closes that wait together share a log entry, so many at once are cheap. */
  private static final int CLOSES_AT_ONCE = 256;

  private static final int LOADS_AT_ONCE = 8;

  /** Each costs the log more the more jobs run, and all reads wait for those that are in it. */
  private static final int SUBMISSIONS_AT_ONCE = 8;

  /** A list of jobs may wait a second for the scheduler, and then holds a few MiB. */
  private static final int JOB_LISTS_AT_ONCE = 8;

  private Gates() {}

  static void putOn(RpcServer server) {
    FairGate reads = new FairGate(READS_AT_ONCE);
    FairGate closes = new FairGate(CLOSES_AT_ONCE);
    FairGate loads = new FairGate(LOADS_AT_ONCE);
    for (Method<?, ?> read : List.of(MetaMethods.STAT, MetaMethods.LIST, MetaMethods.OCCUPANTS)) {
      server.admitBy(read, _ -> Optional.of(reads));
    }
    FairGate submissions = new FairGate(SUBMISSIONS_AT_ONCE);
    FairGate jobLists = new FairGate(JOB_LISTS_AT_ONCE);
    server.admitBy(SchedulerMethods.LIST_JOBS, _ -> Optional.of(jobLists));
    server.admitBy(SchedulerMethods.JOB_REPORTS, _ -> Optional.of(jobLists));
    server.admitBy(
        MetaMethods.MUTATE,
        command ->
            switch (command.getKindCase()) {
              case CREATE_FILES, REMOVE, MOVE, PURGE, RESTORE, CHANGE_OBJECT ->
                  Optional.of(BulkLane.takes(command) ? loads : closes);
              case SUBMIT_JOB -> Optional.of(submissions);
              // An admin's withdrawal or a job's cancellation may be what ends the overload.
              default -> Optional.empty();
            });
  }
}
