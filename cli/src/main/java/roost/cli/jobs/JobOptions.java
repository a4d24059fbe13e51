package roost.cli.jobs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.api.Job;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.cli.Connection;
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

  private int filesPerReduce;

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
    Pipeline<?, ?, ?> pipeline = job.define(args);
    JobSpec.Builder spec =
        shape(pipeline)
            .setKeptForm(KeptForm.of(job, pipeline))
            .setName(name)
            .setJobClass(job.getClass().getName())
            .addAllArgs(args)
            .addAllReferences(references);
    List<Path> files = new ArrayList<>(attachments);
    if (jar != null) {
      spec.setJar(String.valueOf(jar.getFileName()));
      files.add(jar);
    }
    try (RoostClient client = connection.open()) {
      return submission.run(client, spec.build(), files);
    }
  }

  private JobSpec.Builder shape(Pipeline<?, ?, ?> pipeline) {
    if (inputs.contains("")) {
      throw new IllegalArgumentException("--input is empty. Name a file or a folder.");
    }
    if (inputs.isEmpty() && maps == null) {
      throw new IllegalArgumentException("Give --input, or --maps for a job that reads nothing");
    }
    if (output.isEmpty()) {
      throw new IllegalArgumentException("--output is empty. Name the folder to make.");
    }
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setOutput(output)
            .setNoReuse(noReuse)
            .setSplittable(pipeline.input().splittable())
            .setRangePartitioned(pipeline.partitioner() instanceof Partitioner.ByRange)
            .setHasFinisher(pipeline.finisher() != null)
            .setHasGatherer(pipeline.gatherer() != null)
            .setInPieces(pipeline.reduceCost() != null)
            .addAllKeyRanges(RangeEdges.of(pipeline))
            .setFilesPerReduce(filesPerReduce)
            .setTaskTimeoutSeconds(atLeast(0, taskTimeoutSeconds, "--task-timeout"));
    if (!inputs.isEmpty()) {
      spec.setInput(inputs.getFirst()).addAllMoreInputs(inputs.subList(1, inputs.size()));
    }
    if (maps != null) {
      spec.setMaps(atLeast(1, maps, "--maps"));
    }
    if (pipeline.reducer() == null) {
      if (reduces != null && reduces != 0) {
        throw new IllegalArgumentException("This job has no reducer, so --reduces must be 0");
      }
      spec.setReduces(0);
    } else if (reduces != null) {
      spec.setReduces(atLeast(0, reduces, "--reduces"));
    }
    PipelineRules.requireSound(pipeline, !spec.hasReduces() || spec.getReduces() > 0);
    return spec;
  }

  private static int atLeast(int least, int value, String flag) {
    if (value < least) {
      throw new IllegalArgumentException(flag + " must be " + least + " or more, not " + value);
    }
    return value;
  }
}
