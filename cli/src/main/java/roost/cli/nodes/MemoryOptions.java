package roost.cli.nodes;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.cli.options.SizeConverter;

/** The memory that the user gave a worker. */
public final class MemoryOptions {
  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "For a worker and its tasks. Default: three quarters of the machine's or its cgroup's,"
              + " which a local cluster's nodes share.")
  public @Nullable Long totalBytes;

  @Option(
      names = "--shuffle-memory",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "The shuffle's part of it, for benchmarks. Default: a fifth, and 4g at most.")
  public @Nullable Long shuffleBytes;
}
