package roost.runner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.api.Job;
import roost.api.Pipeline;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.RunnerJob;
import roost.wire.proto.TaskResult;

class JobClassesTest {
  @TempDir Path folder;

  @Test
  void noAttemptSucceedsOnceTheRunnersCopyOfTheJarHasChanged() throws IOException {
    Path staged = folder.resolve("job.jar");
    try (ZipOutputStream jar = new ZipOutputStream(Files.newOutputStream(staged))) {
      jar.putNextEntry(new ZipEntry("table"));
      jar.write(new byte[1000]);
    }
    FileTime untouched = FileTime.fromMillis(0);
    Files.setLastModifiedTime(staged, untouched);
    RunnerJob.Builder setup = RunnerJob.newBuilder().setStagedFolder(folder.toString());
    setup.getJobBuilder().getSpecBuilder().setJar("job.jar").setJobClass("Absent");
    Path copy = folder.resolve("copy.jar");
    JobClasses classes = new JobClasses(copy);
    ClassLoader before = Thread.currentThread().getContextClassLoader();
    assertThatThrownBy(() -> classes.load(setup.build())).hasMessageContaining("no class Absent");
    Thread.currentThread().setContextClassLoader(before);
    AttemptEnded done = AttemptEnded.newBuilder().setResult(TaskResult.newBuilder()).build();
    assertThat(classes.verified(done, setup.build())).isEqualTo(done);

    byte[] bytes = Files.readAllBytes(copy);
    bytes[40] ^= 1;
    Files.write(copy, bytes);
    assertThat(classes.verified(done, setup.build()).getFailure())
        .extracting(AttemptFailure::getBlame, AttemptFailure::getJarChanged)
        .containsExactly(Blame.TASK, true);

    Files.setLastModifiedTime(copy, untouched);
    assertThat(classes.verified(done, setup.build()).hasResult()).isFalse();
    assertThat(classes.verified(done, setup.build()).getFailure().getBlame())
        .isEqualTo(Blame.CLUSTER);
  }

  @Test
  void keptWorkHasClassesOfItsOwn() throws IOException {
    String file = Idle.class.getName().replace('.', '/') + ".class";
    try (ZipOutputStream jar =
            new ZipOutputStream(Files.newOutputStream(folder.resolve("job.jar")));
        InputStream code = requireNonNull(Idle.class.getResourceAsStream("/" + file))) {
      jar.putNextEntry(new ZipEntry(file));
      code.transferTo(jar);
    }
    RunnerJob.Builder setup = RunnerJob.newBuilder().setStagedFolder(folder.toString());
    setup.getJobBuilder().getSpecBuilder().setJar("job.jar").setJobClass(Idle.class.getName());
    JobClasses classes = new JobClasses(folder.resolve("copy.jar"));
    ClassLoader before = Thread.currentThread().getContextClassLoader();
    Class<?> kept = classes.loadForKeptWork(setup.build()).getClass();
    Class<?> other = classes.load(setup.build()).getClass();
    Thread.currentThread().setContextClassLoader(before);

    assertThat(kept).isNotEqualTo(other);
  }

  public static final class Idle implements Job {
    @Override
    public Pipeline<?, ?, ?> define(List<String> args) {
      throw new UnsupportedOperationException();
    }
  }
}
