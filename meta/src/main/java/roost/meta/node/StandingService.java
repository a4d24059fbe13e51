package roost.meta.node;

import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.jobs.JobRecords;
import roost.wire.RoostException;
import roost.wire.access.Security;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobStanding;
import roost.wire.rpc.RpcServer;

/** Tells this node and the workers whether a task's credential still counts. */
record StandingService(ReplicatedLog log, Security security) {
  void serveOn(RpcServer server) {
    server.admitTasksBy((task, _) -> runs(task.job(), task.owner()));
    server.handle(
        SchedulerMethods.JOB_STANDING,
        job -> JobStanding.newBuilder().setRunning(runs(job.getJob(), job.getOwner())).build());
  }

  /** A member that is behind would refuse a new job's tasks, and serve an ended one's. */
  private boolean runs(long job, String owner) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      return !security.hasWithdrawnOwner(owner)
          && new JobRecords(snapshot).requireRunning(job).getOwner().equals(owner);
    } catch (RoostException e) {
      if (e.code() == ErrorCode.FENCED) {
        return false;
      }
      throw e;
    }
  }
}
