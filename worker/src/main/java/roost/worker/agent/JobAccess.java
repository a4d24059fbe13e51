package roost.worker.agent;

import java.io.IOException;
import roost.wire.JobTrust;
import roost.wire.MetaClient;
import roost.wire.access.Security;
import roost.wire.access.TaskIdentity;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.JobRecord;
import roost.wire.proto.OwnedJob;
import roost.wire.proto.RunnerJob;
import roost.worker.runners.RunnableJob;

/** Gives jobs their credentials, and says which of those still count. */
public record JobAccess(Security security, MetaClient meta) {
  boolean isWithdrawn(JobRecord job) {
    return security.hasWithdrawnOwner(job.getOwner());
  }

  /** Code can take all that its runner holds, so an analyst's runs only beside her own. */
  RunnableJob grant(RunnableJob job) {
    JobRecord record = job.description().getJob();
    RunnerJob description =
        job.description().toBuilder()
            .setSecret(security.taskCredential(record.getId(), record.getOwner()).secretText())
            .addAllMetaAddresses(meta.members())
            .build();
    return new RunnableJob(
        description,
        JobTrust.runsOnlyRoostsCode(record) ? job.code() : record.getOwner() + " " + job.code());
  }

  /** Waits through a failover. */
  boolean runs(TaskIdentity task) throws IOException {
    OwnedJob job = OwnedJob.newBuilder().setJob(task.job()).setOwner(task.owner()).build();
    return meta.call(SchedulerMethods.JOB_STANDING, job).getRunning();
  }
}
