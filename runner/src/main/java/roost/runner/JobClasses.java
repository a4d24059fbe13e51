package roost.runner;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import roost.api.Job;
import roost.wire.proto.JobSpec;
import roost.wire.proto.RunnerJob;

/**
 * Finds jobs' classes. A worker gives a runner the jobs of one jar at most, so the first job's
 * loader, and the code compiled for it, serves all later ones.
 */
final class JobClasses {
  private final Path jarFolder;
  private @Nullable JobLoader jarLoader;

  JobClasses(Path jarFolder) {
    this.jarFolder = jarFolder;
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

  /**
   * The staged jar goes with its job, so the loader gets a link of its own, named by process id.
   */
  private synchronized JobLoader jarLoader(Path staged) throws IOException {
    if (jarLoader == null) {
      Path own = Files.createDirectories(jarFolder).resolve("" + ProcessHandle.current().pid());
      try (DirectoryStream<Path> jars = Files.newDirectoryStream(jarFolder)) {
        for (Path jar : jars) {
          long owner = Long.parseLong(String.valueOf(jar.getFileName()));
          if (jar.equals(own) || ProcessHandle.of(owner).isEmpty()) {
            Files.deleteIfExists(jar);
          }
        }
      }
      jarLoader = new JobLoader(Files.createLink(own, staged));
    }
    return jarLoader;
  }
}
