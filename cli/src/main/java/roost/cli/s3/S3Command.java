package roost.cli.s3;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.nodes.Foreground;
import roost.cli.nodes.LogOptions;
import roost.cli.options.Connection;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.client.cluster.Workers;
import roost.s3.S3Endpoint;
import roost.wire.access.KeyFile;
import roost.wire.rpc.Addresses;

/** {@code roost s3}. */
@Command(
    name = "s3",
    description = {
      "Serve Roost's files to S3 clients as the bucket 'roost', until stopped.",
      "With an admin's credential it serves every analyst, and otherwise only you."
    },
    subcommands = S3EnvCommand.class,
    footer = {
      "%nExample:",
      "  roost s3 &",
      "  eval \"$(roost s3 env)\"",
      "  cd \"$(mktemp -d)\"    # A new folder for each query, and htslib 1.17 or later",
      "  bcftools view -r 1:1-50000 s3+http://roost/cohort/chr1.vcf.gz"
    })
public final class S3Command implements Callable<Integer> {
  static final String USUAL_ADDRESS = "127.0.0.1:7300";

  @Mixin Connection connection = new Connection();
  @Mixin LogOptions log = new LogOptions();

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "Where to listen, as clients will name it. Default: " + USUAL_ADDRESS + ".")
  String address = USUAL_ADDRESS;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description =
          "Serve HTTPS with this PKCS #12 file; needed off loopback. If it does not exist, a"
              + " self-signed key for HOST is made, and its certificate saved as FILE.crt.")
  @Nullable Path tlsKey;

  @Option(
      names = "--overwrite",
      description =
          "Let a write replace a file, which then goes to the trash. Otherwise a taken key refuses"
              + " other bytes.")
  boolean overwrite;

  @Override
  public Integer call() throws IOException, InterruptedException {
    log.start("s3");
    ClientConfig config = connection.config();
    InetSocketAddress bound = Addresses.resolve(address);
    if (bound.isUnresolved()) {
      throw new IllegalArgumentException("No host is named '" + bound.getHostString() + "'");
    }
    if (tlsKey == null && config.tls() && !bound.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "Serving other machines needs TLS. Give --tls-key FILE, which is made if it is missing.");
    }
    // A wrong credential or --node should stop this command, not fail each request.
    try (RoostClient client = connection.open()) {
      var _ = Workers.near(client.meta(), connection.node()).own();
    }
    String host = address.substring(0, address.lastIndexOf(':'));
    SSLContext tls = tlsKey == null ? null : key(tlsKey, bound);
    try (S3Endpoint endpoint = new S3Endpoint(config, connection.node(), tls, overwrite)) {
      int port = endpoint.start(bound);
      Foreground.announce("%s://%s:%d".formatted(tls == null ? "http" : "https", host, port));
      endpoint.awaitEnd();
    }
    return 0;
  }

  private static SSLContext key(Path file, InetSocketAddress bound)
      throws IOException, InterruptedException {
    if (Files.notExists(file)) {
      if (bound.getAddress().isAnyLocalAddress()) {
        throw new IllegalArgumentException(
            "A new key is made for the host in --address, so give the name that clients will use.");
      }
      Path certificate = Path.of(file + ".crt");
      Path hidden = Files.createTempDirectory(file.toAbsolutePath().resolveSibling(""), ".key");
      try {
        Path made = hidden.resolve("key.p12");
        Files.writeString(certificate, KeyFile.create(made, List.of(bound.getHostString())));
        Files.move(made, file);
      } finally {
        PathUtils.deleteDirectory(hidden);
      }
      System.err.printf("Made the key %s. Clients must trust %s.%n", file, certificate);
    }
    return KeyFile.load(file);
  }
}
