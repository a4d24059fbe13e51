package roost.hadoop;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.wire.MetaClient;
import roost.wire.access.Tls;
import roost.wire.proto.Replaces;
import roost.wire.rpc.Rpc;

/**
 * What Hadoop's configuration says about one cluster.
 *
 * @param overwrites what a {@code create} with overwrite may replace
 */
record Settings(ClientConfig cluster, Tls tls, Replaces overwrites) {
  static final String CONF = "fs.roost.conf";
  static final String OVERWRITE = "fs.roost.overwrite";
  static final String TLS_ALWAYS = "fs.roost.tls.always";

  static Settings of(URI uri, Configuration conf) throws IOException {
    ClientConfig cluster = ClientConfig.load(Path.of(clientFile(uri, conf)).toAbsolutePath());
    return new Settings(
        cluster,
        isOn(conf, TLS_ALWAYS) ? Tls.ALWAYS : Tls.of(cluster.tls()),
        isOn(conf, OVERWRITE) ? Replaces.ANY_FILE : Replaces.EMPTY_FILE);
  }

  RoostClient connect() {
    Rpc rpc = new Rpc(cluster.credential(), tls.withClientLibrary(BouncyCastleTls::new));
    return RoostClient.over(new MetaClient(rpc, cluster.metaAddresses()), null);
  }

  private static String clientFile(URI uri, Configuration conf) throws IOException {
    String name = uri.getAuthority();
    if (name == null) {
      String file = conf.getTrimmed(CONF, System.getenv().getOrDefault("ROOST_CONF", ""));
      if (file.isEmpty()) {
        throw new IOException(
            "Roost needs a client file. Set " + CONF + " or ROOST_CONF to its path.");
      }
      return file;
    }
    // With the default file here, a forgotten slash would lead to another path.
    String key = "fs.roost." + name + ".conf";
    String file = conf.getTrimmed(key, "");
    if (file.isEmpty()) {
      throw new IOException(
          "No Roost cluster is named '%s'. Set %s to its client file, or write roost:///%s for a folder."
              .formatted(name, key, name));
    }
    return file;
  }

  private static boolean isOn(Configuration conf, String key) throws IOException {
    String value = conf.getTrimmed(key, "false");
    if (!value.matches("(?i)true|false")) {
      throw new IOException("%s must be true or false, and is '%s'".formatted(key, value));
    }
    return Boolean.parseBoolean(value);
  }
}
