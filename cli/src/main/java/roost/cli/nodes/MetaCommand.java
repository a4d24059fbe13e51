package roost.cli.nodes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.ConfOption;
import roost.client.ClientConfig;
import roost.meta.node.MetaConfig;
import roost.meta.node.MetaNode;
import roost.web.WebAddresses;
import roost.web.WebServer;

/** {@code roost meta}. */
@Command(
    name = "meta",
    preprocessor = FlagsFromFile.class,
    description = "Run one of the five metadata nodes in the foreground.",
    subcommands = {
      MetaRecoverCommand.class,
      MetaReplaceCommand.class,
      MetaBackupCommand.class,
      MetaRestoreCommand.class,
      MetaResumeCommand.class
    },
    footer = "%nExample:%n  roost meta --conf node.conf --name meta1 --dir /var/lib/roost/meta")
public final class MetaCommand implements Callable<Integer> {
  private static final long LEAST_HEAP_BYTES = 2L << 30;

  /** The option for Java that gives room for the largest log entry. */
  public static final String LEAST_HEAP = "-Xmx" + LEAST_HEAP_BYTES;

  @Mixin ConfOption conf = new ConfOption();
  @Mixin ClusterSettings settings = new ClusterSettings();
  @Mixin LogOptions log = new LogOptions();

  @Option(
      names = "--name",
      description = "meta1 to meta5: its place among the file's five addresses.")
  @Nullable String name;

  @Option(names = "--dir", description = "The node's own folder.")
  @Nullable Path dir;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen. Default: its address in the file.")
  @Nullable String listen;

  /** The members' addresses by name. A member's name is its place in the client file. */
  public static SortedMap<String, String> members(ClientConfig config) {
    List<String> addresses = config.metaAddresses();
    if (addresses.size() != ClusterSettings.MEMBERS
        || addresses.stream().distinct().count() != ClusterSettings.MEMBERS) {
      throw new IllegalArgumentException(
          "A cluster needs five different metadata addresses, not " + addresses);
    }
    SortedMap<String, String> members = new TreeMap<>();
    addresses.forEach(address -> members.put("meta" + (members.size() + 1), address));
    return members;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (name == null || dir == null) {
      throw new IllegalArgumentException("roost meta needs --name and --dir");
    }
    settings.check();
    NodeFile file = NodeFile.load(conf.file());
    SortedMap<String, String> members = members(file.cluster());
    String address = members.get(name);
    if (address == null) {
      throw new IllegalArgumentException("--name must be one of " + members.keySet());
    }
    if (Runtime.getRuntime().maxMemory() < LEAST_HEAP_BYTES) {
      Jvm.requireOptions(List.of(LEAST_HEAP));
    }
    log.start(name);
    MetaConfig config =
        new MetaConfig(
            name,
            dir.toAbsolutePath(),
            listen == null ? address : listen,
            members,
            file.security(),
            settings.blockSize,
            settings.repairDelay(),
            settings.deleteDelay());
    MetaNode.start(config);
    Foreground.announce(name);
    servePage(config, WebAddresses.url(address, file.cluster().tls()));
    new CountDownLatch(1).await();
    return 0;
  }

  /** A port that is taken must not cost the cluster a vote. The other nodes serve the same page. */
  private static void servePage(MetaConfig config, String url) {
    Logger logger = LoggerFactory.getLogger(MetaCommand.class);
    try {
      String listen = WebAddresses.of(config.listen());
      var _ = new WebServer(listen, config.addressesByName(), config.security(), config.folder());
      logger.info("The page is at {}", url);
    } catch (IOException | IllegalArgumentException e) {
      logger.error("Cannot serve the page at {}: {}", url, e.getMessage());
    }
  }
}
