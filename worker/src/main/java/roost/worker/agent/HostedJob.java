package roost.worker.agent;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import roost.shuffle.JobShuffle;
import roost.wire.proto.Attach;
import roost.wire.proto.FileData;
import roost.wire.proto.HomePartitions;
import roost.wire.proto.JobSetup;
import roost.wire.proto.RunnerJob;
import roost.wire.proto.Usage;
import roost.worker.runners.RunnableJob;
import roost.worker.staging.StagedFolder;
import roost.worker.staging.StagingCache;

/** What this worker holds for one job. Guarded by the agent's lock, except for {@link #stage}. */
final class HostedJob {
  /** The job's files on this machine, and a hash of its code. */
  record Staged(StagedFolder folder, String code) {}

  final long id;
  final Path folder;

  /** Apart from the staged files, since the worker must create nothing where tasks can write. */
  final List<Path> tasksFolders;

  final JobShuffle shuffle;
  final Outcomes outcomes = new Outcomes();
  volatile JobSetup setup;
  volatile boolean forgotten;
  volatile @Nullable Staged staged;
  boolean staging;

  private final AtomicLong crossRackReferenceBytes = new AtomicLong();
  private int stagings;

  HostedJob(JobSetup setup, Path folder, List<Path> tasksFolders, JobShuffle shuffle) {
    this.id = setup.getJob().getId();
    this.setup = setup;
    this.folder = folder;
    this.tasksFolders = tasksFolders;
    this.shuffle = shuffle;
  }

  /** Copies the job's files to this machine. One call at a time. */
  Staged stage(StagingCache cache, TaskAgent.SharedReader reader)
      throws IOException, InterruptedException {
    StagedFolder files =
        cache.stage(
            setup.getJob().getStagedList(),
            folder.resolve("staged-" + ++stagings),
            (file, position, into) -> read(reader, file, position, into));
    String jar = setup.getJob().getSpec().getJar();
    try {
      return new Staged(files, jar.isEmpty() ? RunnableJob.BUILT_IN : files.sha256(jar));
    } catch (IOException e) {
      files.close();
      throw e;
    }
  }

  private void read(TaskAgent.SharedReader reader, FileData file, long position, byte[] into)
      throws IOException {
    if (forgotten) {
      throw new InterruptedIOException("The job has ended");
    }
    crossRackReferenceBytes.addAndGet(reader.read(file, setup.getLocationsList(), position, into));
  }

  boolean reducesOn(String worker) {
    return setup.getHomesList().stream()
        .anyMatch(home -> home.getWorker().getName().equals(worker));
  }

  void unstage() {
    Staged files = staged;
    staged = null;
    if (files != null) {
      files.folder().close();
    }
  }

  RunnableJob runnable(Staged files) {
    RunnerJob.Builder description =
        RunnerJob.newBuilder()
            .setJob(setup.getJob())
            .setMaps(setup.getMaps())
            .setReduces(setup.getReduces())
            .setStagedFolder(files.folder().path().toString())
            .addAllScratchFolders(tasksFolders.stream().map(Path::toString).toList());
    return new RunnableJob(description.build(), files.code());
  }

  /** Returns the work done outside attempts since the last call. */
  Usage takeUsage() {
    return Usage.newBuilder()
        .setCrossRackReference(crossRackReferenceBytes.getAndSet(0))
        .setCrossRackShuffle(shuffle.takeCrossRackBytes())
        .build();
  }

  void describe(Attach.Builder state) {
    state.addJobs(id);
    outcomes.forNewSession().forEach(ended -> state.addRunning(ended.getAttempt()));
    outcomes.mapOutputs().stream()
        .filter(result -> shuffle.holds(result.getAttempt().getTask(), result.getDigest()))
        .forEach(state::addHeldMaps);
    List<Integer> partitions = shuffle.homePartitions();
    if (!partitions.isEmpty()) {
      state.addHomes(HomePartitions.newBuilder().setJob(id).addAllPartitions(partitions));
    }
  }
}
