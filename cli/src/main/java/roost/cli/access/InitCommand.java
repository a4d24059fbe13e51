package roost.cli.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.nodes.MetaCommand;
import roost.client.ClientConfig;
import roost.folders.Syncs;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.KeyFile;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Addresses;

/** {@code roost init}. */
@Command(
    name = "init",
    description = "Make the keys, credentials and files of a cluster on separate machines.",
    footer = "%nExample:%n  roost init kestrel --meta m1:7000,m2:7000,m3:7000,m4:7000,m5:7000")
public final class InitCommand implements Callable<Integer> {
  private static final int SECRET_BYTES = 32;
  private static final String NODE_SETTINGS =
      """
      tls-key=node.p12
      # Analysts who are no longer let in, with commas between them.
      withdrawn=

      # Each flag of 'roost meta' and 'roost worker' can be set here instead.
      #meta.name=meta1
      #meta.dir=/var/lib/roost/meta
      #worker.dir=/var/lib/roost/worker
      #worker.rack=r7
      #worker.address=host42:7100
      """;

  @Parameters(paramLabel = "DIR", description = "A new or empty folder for the files.")
  Path dir = Path.of("");

  @Option(
      names = "--meta",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The five metadata nodes, on five machines in as many racks as you can.")
  List<String> meta = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    ClientConfig node =
        new ClientConfig(
            meta.stream().map(String::strip).toList(), HexFormat.of().formatHex(secret));
    var _ = MetaCommand.members(node);
    if (Files.exists(dir, LinkOption.NOFOLLOW_LINKS)
        && !(Files.isDirectory(dir) && PathUtils.isEmptyDirectory(dir))) {
      throw new RoostException(
          ErrorCode.ALREADY_EXISTS, dir + " is not an empty folder. Nothing was changed.");
    }
    Path nodeFolder = SecretFiles.createFolder(Files.createDirectories(dir).resolve("node"));
    try {
      write(node, nodeFolder);
    } catch (IOException | IllegalArgumentException e) {
      PathUtils.cleanDirectory(dir);
      throw e;
    }
    System.out.printf(
        """
      Made %1$s. Copy:
        node/*        to /etc/roost on every node, for the user that runs Roost alone (mode 600)
        admin.conf    to those who run the cluster
        analyst.conf  to an analyst; 'roost credential' makes one for each further person
        roost.crt     to browsers and Prometheus, for the web page. It is no secret
      Then start five metadata nodes, named meta1 to meta5 in the order given, and the workers:
        roost meta   --conf /etc/roost/node.conf --name meta1 --dir /var/lib/roost/meta
        roost worker --conf /etc/roost/node.conf --dir /data/roost --rack r7 --address host42:7100
        roost status --conf %1$s/admin.conf
      Keep this folder off the workers, where jobs could read it.
      """,
        dir);
    return 0;
  }

  private void write(ClientConfig node, Path nodeFolder) throws IOException, InterruptedException {
    List<String> hosts =
        node.metaAddresses().stream().map(at -> Addresses.parse(at).getHostString()).toList();
    String certificate = KeyFile.create(nodeFolder.resolve("node.p12"), hosts);
    Files.writeString(dir.resolve("roost.crt"), certificate);
    SecretFiles.create(nodeFolder.resolve("node.conf"), node.secretText() + NODE_SETTINGS);
    Credential admin = node.credential().admin();
    Credential analyst = admin.issue(Credential.analyst("first")).orElseThrow();
    SecretFiles.create(dir.resolve("admin.conf"), node.with(admin).secretText());
    SecretFiles.create(dir.resolve("analyst.conf"), node.with(analyst).secretText());
    Syncs.syncTree(dir);
    Syncs.syncWithParents(dir);
  }
}
