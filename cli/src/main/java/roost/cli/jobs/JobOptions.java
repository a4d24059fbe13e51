package roost.cli.jobs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.api.Job;
import roost.api.Stage;
import roost.cli.options.Connection;
import roost.client.RoostClient;
import roost.wire.proto.JobSpec;

/** What {@code scan}, {@code stream} and {@code run} share: options, submission and the wait. */
public final class JobOptions {
  @Mixin Connection connection = new Connection();

  @Option(
      names = "--input",
      paramLabel = "PATH",
      description = "A file, or a whole tree. May be repeated.")
  List<String> inputs = new ArrayList<>();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "PATH",
      description = "The folder to make. It appears whole or not at all.")
  String output = "";

  @Option(
      names = "--maps",
      paramLabel = "N",
      description = "Aim for this many map tasks. Locality may need more.")
  @Nullable Integer maps;

  @Option(
      names = "--reduces",
      paramLabel = "N",
      description = "The number of parts in the output. 0 is map-only.")
  @Nullable Integer reduces;

  @Option(
      names = "--task-timeout",
      paramLabel = "SECONDS",
      description = "Fail an attempt that makes no progress for this long. Default: 600.")
  int taskTimeoutSeconds;

  @Option(
      names = "--no-reuse",
      description = "Read the source files, whatever earlier jobs have kept, and keep nothing.")
  boolean noReuse;

  @Mixin Submission submission = new Submission();

  private final List<String> pinned = new ArrayList<>();
  private int filesPerReduce;

  /**
   * Lets tasks open this file, or any in this tree, as a {@link roost.api.TaskContext#pinnedFile}.
   */
  public void pin(String path) {
    pinned.add(path);
  }

  /** How many files each of the job's reduces writes, so that it doesn't get too many. */
  public void setFilesPerReduce(int filesPerReduce) {
    this.filesPerReduce = filesPerReduce;
  }

  /** The job's output path. */
  public String output() {
    return output;
  }

  /** The number of reduces, if the user gave one. */
  public @Nullable Integer reduces() {
    return reduces;
  }

  /** Whether the command returns before the job has ended. */
  public boolean detached() {
    return submission.detach;
  }

  /** Runs a job, from {@code jar} if it is not built in, and returns the exit code. */
  public int run(
      Job job,
      String name,
      List<String> args,
      List<String> references,
      List<Path> attachments,
      @Nullable Path jar)
      throws IOException {
    JobSpec.Builder spec = spec(job, name, args).addAllReferences(references);
    List<Path> files = new ArrayList<>(attachments);
    if (jar != null) {
      spec.setJar(String.valueOf(jar.getFileName()));
      files.add(jar);
    }
    try (RoostClient client = connection.open()) {
      return submission.run(client, spec.build(), files);
    }
  }

  JobSpec.Builder spec(Job job, String name, List<String> args) {
    List<Stage> stages = job.stages(args);
    JobSpec.Builder spec =
        options().setName(name).setJobClass(job.getClass().getName()).addAllArgs(args);
    Shapes.addTo(spec, job, stages);
    return spec;
  }

  private JobSpec.Builder options() {
    if (inputs.contains("")) {
      throw new IllegalArgumentException("--input is empty. Name a file or a folder.");
    }
    if (output.isEmpty()) {
      throw new IllegalArgumentException("--output is empty. Name the folder to make.");
    }
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setOutput(output)
            .setNoReuse(noReuse)
            .addAllPinned(pinned)
            .setFilesPerReduce(filesPerReduce)
            .setTaskTimeoutSeconds(atLeast(0, taskTimeoutSeconds, "--task-timeout"));
    if (!inputs.isEmpty()) {
      spec.setInput(inputs.getFirst()).addAllMoreInputs(inputs.subList(1, inputs.size()));
    }
    if (maps != null) {
      spec.setMaps(atLeast(1, maps, "--maps"));
    }
    if (reduces != null) {
      spec.setReduces(atLeast(0, reduces, "--reduces"));
    }
    return spec;
  }

  private static int atLeast(int least, int value, String flag) {
    if (value < least) {
      throw new IllegalArgumentException(flag + " must be " + least + " or more, not " + value);
    }
    return value;
  }
}
