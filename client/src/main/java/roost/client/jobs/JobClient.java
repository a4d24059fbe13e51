package roost.client.jobs;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import roost.client.MemoryFile;
import roost.client.RoostClient;
import roost.client.Upload;
import roost.wire.RoostException;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobReportsRequest;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.JobStatusRequest;
import roost.wire.proto.NamedFile;
import roost.wire.proto.SubmitJob;

/** Submits, follows and cancels jobs. A job goes on if its submitter goes away. Thread-safe. */
public final class JobClient {
  private static final int POLL_MILLIS = 500;
  private static final int MOST_SENT_REPORT_BYTES = 1 << 20;

  private final RoostClient client;

  public JobClient(RoostClient client) {
    this.client = client;
  }

  /**
   * Starts a job, with its spec's {@link JobSpec#getPriority priority}. Tasks find the local {@code
   * attachments} under their base names. If the same job is running for that output, this returns
   * that one, as {@link JobRecord#getJoined joined}.
   */
  public JobRecord submit(JobSpec spec, List<Path> attachments) throws IOException {
    return submit(spec, attachments, List.of());
  }

  /** The same, with further attachments that never touch the local disk. */
  public JobRecord submit(JobSpec spec, List<Path> attachments, List<MemoryFile> inMemory)
      throws IOException {
    if (attachments.isEmpty() && inMemory.isEmpty()) {
      return client.meta().mutate(submission(spec, List.of())).getJob();
    }
    try (Upload upload = client.upload()) {
      for (Path attachment : attachments) {
        if (Files.isDirectory(attachment)) {
          throw new IllegalArgumentException(attachment + " is a folder; a job takes only files");
        }
        try (OutputStream out = upload.create(String.valueOf(attachment.getFileName()))) {
          Files.copy(attachment, out);
        }
      }
      for (MemoryFile file : inMemory) {
        try (WritableByteChannel out = Channels.newChannel(upload.create(file.name()))) {
          out.write(file.content().duplicate());
        }
      }
      return upload.commit(files -> submission(spec, files)).getJob();
    }
  }

  /**
   * Enters work that was done outside the cluster as an ended job, with the spec's name, label and
   * deadline. It has failed unless {@code failure} is empty.
   */
  public JobRecord record(JobSpec spec, String failure) throws IOException {
    Command.Builder command = submission(spec, List.of());
    command.getSubmitJobBuilder().getOutsideWorkBuilder().setFailure(failure);
    return client.meta().mutate(command).getJob();
  }

  private static Command.Builder submission(JobSpec spec, List<NamedFile> attachments) {
    return Command.newBuilder()
        .setSubmitJob(SubmitJob.newBuilder().setSpec(spec).addAllAttachments(attachments));
  }

  public JobRecord status(long job) throws IOException {
    return status(job, 0);
  }

  /** Waits for the job to end, and passes on its state about twice a second meanwhile. */
  public JobRecord await(long job, Consumer<JobRecord> progress) throws IOException {
    return await(status(job, POLL_MILLIS), progress);
  }

  /**
   * The same from a known state, such as {@link #submit} returns. After lost changes, this can't
   * take another job with the same id for that one.
   */
  public JobRecord await(JobRecord job, Consumer<JobRecord> progress) throws IOException {
    JobRecord record = job;
    while (record.getState() == JobState.RUNNING) {
      progress.accept(record);
      record = status(job.getId(), POLL_MILLIS);
      if (record.getSubmittedMillis() != job.getSubmittedMillis()) {
        throw new RoostException(
            ErrorCode.NOT_FOUND,
            "Job %d went with changes that the metadata lost, and another job has its id now"
                .formatted(job.getId()));
      }
    }
    return record;
  }

  /** Running jobs and the latest ended ones, oldest first, without their arguments and logs. */
  public List<JobRecord> list() throws IOException {
    return list(JobReportsRequest.newBuilder());
  }

  /** The same for all kept jobs that have this label. */
  public List<JobRecord> list(String label) throws IOException {
    List<JobRecord> jobs = list(JobReportsRequest.newBuilder().setLabel(label));
    jobs.removeIf(job -> !job.getSpec().getLabel().equals(label));
    return jobs;
  }

  private List<JobRecord> list(JobReportsRequest.Builder request) throws IOException {
    List<JobRecord> jobs = new ArrayList<>();
    while (true) {
      JobList page = client.meta().call(SchedulerMethods.JOB_REPORTS, request.build());
      // While new jobs keep coming, no page would be empty.
      if (!jobs.addAll(page.getJobsList()) || page.getLast()) {
        return jobs;
      }
      request.setAfterJob(jobs.get(jobs.size() - 1).getId());
    }
  }

  /** Returns the job's final record, which is not CANCELLED if it had ended already. */
  public JobRecord cancel(long job) throws IOException {
    EndJob.Builder end = EndJob.newBuilder().setJob(job).setState(JobState.CANCELLED);
    try {
      JobReport report = status(job).getReport();
      // A large one is left to the scheduler, which logs its last report after the end.
      if (report.getSerializedSize() <= MOST_SENT_REPORT_BYTES) {
        end.setReport(report);
      }
    } catch (RoostException e) {
      // The cancellation itself must be refused, so that the audit trail has it.
      if (e.code() != ErrorCode.DENIED) {
        throw e;
      }
    }
    return client.meta().mutate(Command.newBuilder().setEndJob(end)).getJob();
  }

  private JobRecord status(long job, int waitMillis) throws IOException {
    JobStatusRequest request =
        JobStatusRequest.newBuilder().setJob(job).setWaitMillis(waitMillis).build();
    return client.meta().call(SchedulerMethods.JOB_STATUS, request);
  }
}
