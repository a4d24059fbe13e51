package roost.cli.options;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.client.ClientConfig;
import roost.wire.MetaClient;
import roost.wire.rpc.Rpc;

/** Names the client file of a cluster. */
public class ConfOption {
  @Option(
      names = "--conf",
      paramLabel = "FILE",
      description = "The cluster's client file. Default: the one that ROOST_CONF names.")
  @Nullable Path conf;

  /** What an admin command does with the metadata service. */
  public interface MetaWork<R> {
    R with(MetaClient meta) throws IOException, InterruptedException;
  }

  /** Unlike a whole client, this needs neither a leader nor a worker to begin. */
  public <R> R onMeta(MetaWork<R> work) throws IOException, InterruptedException {
    ClientConfig config = config();
    try (Rpc rpc = config.rpc()) {
      return work.with(new MetaClient(rpc, config.metaAddresses()));
    }
  }

  public ClientConfig config() throws IOException {
    return ClientConfig.load(file());
  }

  public Path file() {
    if (conf != null) {
      return conf;
    }
    return fromEnvironment()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "No cluster is named. Set ROOST_CONF to its client file, or give --conf. "
                        + "'roost cluster start --dir DIR' writes DIR/client.conf."));
  }

  public static Optional<Path> fromEnvironment() {
    String named = System.getenv("ROOST_CONF");
    return named == null || named.isEmpty() ? Optional.empty() : Optional.of(Path.of(named));
  }
}
