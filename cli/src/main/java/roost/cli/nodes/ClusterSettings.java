package roost.cli.nodes;

import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;
import roost.cli.options.SizeConverter;

/** The storage settings that every metadata node of a cluster is given. */
public final class ClusterSettings {
  /** With three, a commit might live only on the two machines that die. */
  public static final int MEMBERS = 5;

  private static final long SMALLEST_BLOCK = 128L << 10;
  private static final long LARGEST_BLOCK = 1L << 30;

  @Option(
      names = "--block-size",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "The size of new blocks. Default: 256m.")
  long blockSize = 256L << 20;

  @Option(
      names = "--repair-delay",
      paramLabel = "SECONDS",
      description = "How long a worker may be silent before its blocks are copied. Default: 120.")
  int repairDelaySeconds = 120;

  @Option(
      names = "--delete-delay",
      paramLabel = "SECONDS",
      description = "How long workers keep bytes that no file uses. Default: 60.")
  int deleteDelaySeconds = 60;

  public void check() {
    if (blockSize < SMALLEST_BLOCK || blockSize > LARGEST_BLOCK) {
      throw new IllegalArgumentException("--block-size must be from 128k to 1g, not " + blockSize);
    }
    if (repairDelaySeconds < 1 || deleteDelaySeconds < 1) {
      throw new IllegalArgumentException("--repair-delay and --delete-delay must be 1 or more");
    }
  }

  public List<String> arguments() {
    return List.of(
        "--block-size=" + blockSize,
        "--repair-delay=" + repairDelaySeconds,
        "--delete-delay=" + deleteDelaySeconds);
  }

  Duration repairDelay() {
    return Duration.ofSeconds(repairDelaySeconds);
  }

  Duration deleteDelay() {
    return Duration.ofSeconds(deleteDelaySeconds);
  }
}
