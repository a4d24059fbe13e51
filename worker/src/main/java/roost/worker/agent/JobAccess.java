package roost.worker.agent;

import java.io.IOException;
import java.io.UncheckedIOException;
import roost.wire.JobTrust;
import roost.wire.MetaClient;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.access.TaskIdentity;
import roost.wire.access.Tickets;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Launch;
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
            .setSecret(credential(record).secretText())
            .addAllMetaAddresses(meta.members())
            .build();
    return new RunnableJob(description, codeOf(record, job.code()));
  }

  private static String codeOf(JobRecord job, String hash) {
    if (JobTrust.readsBlockFiles(job)) {
      return hash;
    }
    if (!JobTrust.runsOnlyRoostsCode(job)) {
      return RunnableJob.codeOf(job.getOwner(), hash);
    }
    // Another analyst's import could copy the file with her keys, if they shared a runner.
    return job.getStagedCount() == 0
        ? RunnableJob.IMPORTS
        : RunnableJob.codeOf(job.getOwner(), RunnableJob.IMPORTS);
  }

  /**
   * An analyst's code can read only the files that its task was given, and what its owner may open.
   */
  Launch withTickets(Launch launch, JobRecord job) {
    try {
      return JobTrust.runsOnlyRoostsCode(job)
          ? launch
          : new Tickets(security.credential(), credential(job).identity()).forFilesIn(launch);
    } catch (IOException e) {
      throw new UncheckedIOException("A launch has a malformed run of files", e);
    }
  }

  private Credential credential(JobRecord job) {
    return security.taskCredential(job.getId(), job.getOwner(), JobTrust.runsOnlyRoostsCode(job));
  }

  /** Waits through a failover. */
  boolean runs(TaskIdentity task) throws IOException {
    OwnedJob job = OwnedJob.newBuilder().setJob(task.job()).setOwner(task.owner()).build();
    return meta.call(SchedulerMethods.JOB_STANDING, job).getRunning();
  }
}
