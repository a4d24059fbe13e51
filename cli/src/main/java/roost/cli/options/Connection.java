package roost.cli.options;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.client.RoostClient;

/** The options of every command that talks to a cluster. */
public final class Connection extends ConfOption {
  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "Read and write through this worker. Default: the one on this host.")
  @Nullable String node;

  public @Nullable String node() {
    return node;
  }

  public RoostClient open() throws IOException {
    return RoostClient.connect(config(), node);
  }
}
