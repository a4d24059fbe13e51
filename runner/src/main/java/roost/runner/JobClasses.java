package roost.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;
import roost.api.Job;
import roost.api.TaskContext;
import roost.runner.attempt.RunningJob;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.JobSpec;
import roost.wire.proto.RunnerJob;

/**
 * Finds jobs' classes. A worker gives a runner the jobs of one jar at most, so the first job's
 * loader, and the code compiled for it, serves all later ones. Kept work has a second loader.
 */
final class JobClasses implements RunningJob.Loader {
  private final Path ownJar;
  private @Nullable JobLoader jarLoader;
  private @Nullable JobLoader keptLoader;
  private volatile @Nullable FileTime copiedAt;

  JobClasses(Path ownJar) {
    this.ownJar = ownJar;
  }

  @Override
  public Job load(RunnerJob setup) throws IOException {
    return instantiate(setup, () -> jarLoader(stagedJar(setup)));
  }

  @Override
  public Job loadForKeptWork(RunnerJob setup) throws IOException {
    return instantiate(setup, () -> keptLoader(stagedJar(setup)));
  }

  private static Job instantiate(RunnerJob setup, TaskContext.Builder<JobLoader> ofJar)
      throws IOException {
    JobSpec spec = setup.getJob().getSpec();
    ClassLoader loader = spec.getJar().isEmpty() ? Job.class.getClassLoader() : ofJar.build();
    Thread.currentThread().setContextClassLoader(loader);
    return JobLoader.instantiate(loader, spec.getJobClass());
  }

  /** The staged jar goes with its job, so the loader gets a copy, which goes with the runner. */
  private synchronized JobLoader jarLoader(Path staged) throws IOException {
    if (jarLoader == null) {
      Files.createDirectories(ownJar.resolveSibling(""));
      Files.copy(staged, ownJar, StandardCopyOption.REPLACE_EXISTING);
      Files.setLastModifiedTime(ownJar, Files.getLastModifiedTime(staged));
      copiedAt = Files.getLastModifiedTime(ownJar);
      jarLoader = new JobLoader(ownJar);
    }
    return jarLoader;
  }

  private synchronized JobLoader keptLoader(Path staged) throws IOException {
    if (keptLoader == null) {
      var _ = jarLoader(staged); // Makes the copy.
      keptLoader = new JobLoader(ownJar);
    }
    return keptLoader;
  }

  private static Path stagedJar(RunnerJob setup) {
    return Path.of(setup.getStagedFolder(), setup.getJob().getSpec().getJar());
  }

  /**
   * Fails an attempt if the copy differs from the staged jar, which the worker verifies next. Java
   * checks none of a jar's checksums.
   */
  AttemptEnded verified(AttemptEnded ended, RunnerJob setup) {
    if (copiedAt == null || setup.getJob().getSpec().getJar().isEmpty()) {
      return ended;
    }
    boolean byTask = false;
    try {
      if (Files.mismatch(stagedJar(setup), ownJar) < 0) {
        return ended;
      }
      byTask = !Files.getLastModifiedTime(ownJar).equals(copiedAt);
    } catch (IOException ignored) {
      // What can't be read is as bad as what differs.
    }
    String cause = byTask ? "Tasks must not change it" : "This worker's disk damaged it";
    return ended.toBuilder()
        .setFailure(
            AttemptFailure.newBuilder()
                .setBlame(byTask ? Blame.TASK : Blame.CLUSTER)
                .setMessage("The runner's copy of the job's jar changed. " + cause)
                .setJarChanged(true))
        .build();
  }
}
