package roost.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import roost.api.Job;
import roost.wire.proto.JobSpec;
import roost.wire.proto.RunnerJob;

/**
 * Finds jobs' classes. A worker gives a runner the jobs of one jar at most, so the first job's
 * loader, and the code compiled for it, serves all later ones.
 */
final class JobClasses {
  private final Path ownJar;
  private @Nullable JobLoader jarLoader;

  JobClasses(Path ownJar) {
    this.ownJar = ownJar;
  }

  Job load(RunnerJob setup) throws IOException {
    JobSpec spec = setup.getJob().getSpec();
    ClassLoader loader =
        spec.getJar().isEmpty()
            ? Job.class.getClassLoader()
            : jarLoader(Path.of(setup.getStagedFolder(), spec.getJar()));
    Thread.currentThread().setContextClassLoader(loader);
    return JobLoader.instantiate(loader, spec.getJobClass());
  }

  /** The staged jar goes with its job, so the loader gets a copy, which goes with the runner. */
  private synchronized JobLoader jarLoader(Path staged) throws IOException {
    if (jarLoader == null) {
      jarLoader = new JobLoader(Files.copy(staged, ownJar, StandardCopyOption.REPLACE_EXISTING));
    }
    return jarLoader;
  }
}
