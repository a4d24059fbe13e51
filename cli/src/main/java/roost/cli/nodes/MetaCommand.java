package roost.cli.nodes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.ConfOption;
import roost.client.ClientConfig;
import roost.meta.MetaConfig;
import roost.meta.MetaNode;

/** {@code roost meta}. */
@Command(
    name = "meta",
    preprocessor = FlagsFromFile.class,
    description = "Run one of the five metadata nodes in the foreground.",
    subcommands = {MetaRecoverCommand.class, MetaReplaceCommand.class},
    footer = "%nExample:%n  roost meta --conf node.conf --name meta1 --dir /var/lib/roost/meta")
public final class MetaCommand implements Callable<Integer> {

  @Mixin ConfOption conf = new ConfOption();
  @Mixin ClusterSettings settings = new ClusterSettings();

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
    MetaNode.start(
        new MetaConfig(
            name,
            dir.toAbsolutePath(),
            listen == null ? address : listen,
            members,
            file.security(),
            settings.blockSize,
            settings.repairDelay(),
            settings.deleteDelay()));
    Foreground.announce(name);
    new CountDownLatch(1).await();
    return 0;
  }
}
