package roost.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.client.ClientConfig;

/** Names the client file of a cluster. */
public class ConfOption {
  @Option(
      names = "--conf",
      paramLabel = "FILE",
      description = "The cluster's client file. Default: the one that ROOST_CONF names.")
  @Nullable Path conf;

  public ClientConfig config() throws IOException {
    if (conf != null) {
      return ClientConfig.load(conf);
    }
    String named = System.getenv("ROOST_CONF");
    if (named == null || named.isEmpty()) {
      throw new IllegalArgumentException(
          "No cluster is named. Set ROOST_CONF to its client file, or give --conf. "
              + "'roost cluster start --dir DIR' writes DIR/client.conf.");
    }
    return ClientConfig.load(Path.of(named));
  }
}
