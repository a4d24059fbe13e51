package roost.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import roost.cli.nodes.ClusterSettings;
import roost.cli.nodes.MemoryOptions;
import roost.cli.nodes.ThrottleOptions;
import roost.client.ClientConfig;
import roost.web.WebAddresses;
import roost.wire.rpc.Nonces;

/** {@code roost cluster start}. */
@Command(
    name = "start",
    description = {
      "Start five metadata nodes and racks of workers, and write DIR/client.conf.",
      "Run again, it starts the nodes that are down. Settings that are not given stay as they were."
    },
    footer = "%nExample:%n  roost cluster start --dir /tmp/roost --racks 4 --workers-per-rack 3")
final class StartCommand implements Callable<Integer> {
  private static final int DEFAULT_SIZE = 2;
  private static final int MOST_DISKS = 64;
  private static final int MOST_WORKERS = 2000;

  @Spec @Nullable CommandSpec spec;
  @Mixin ClusterSettings settings = new ClusterSettings();
  @Mixin MemoryOptions memory = new MemoryOptions();
  @Mixin ThrottleOptions throttles = new ThrottleOptions();

  @Option(names = "--dir", required = true, description = "The cluster's folder.")
  Path dir = Path.of("");

  @Option(names = "--racks", paramLabel = "R", description = "Default: 2.")
  @Nullable Integer racks;

  @Option(names = "--workers-per-rack", paramLabel = "W", description = "Default: 2.")
  @Nullable Integer workersPerRack;

  @Option(
      names = "--disks",
      paramLabel = "N",
      description = "Of each worker. It can be raised later. Default: 1.")
  @Nullable Integer disks;

  @Option(
      names = "--add-workers",
      paramLabel = "RACK",
      split = ",",
      description =
          "Add a worker for each rack named, such as r1,r5,r5. The cluster may be running.")
  List<String> added = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    settings.check();
    throttles.limits();
    if (!added.stream().allMatch(rack -> rack.matches("r[1-9][0-9]{0,3}"))) {
      throw new IllegalArgumentException("--add-workers takes racks such as r1,r5, not " + added);
    }
    ClusterFolder folder = new ClusterFolder(Files.createDirectories(dir).toRealPath());
    Files.createDirectories(folder.logs());
    Files.createDirectories(folder.run());
    try (FileChannel lock = FileChannel.open(folder.run().resolve("lock"), CREATE, WRITE)) {
      lock.lock();
      if (Files.exists(folder.layout())) {
        update(folder);
      } else {
        create(folder);
      }
      if (!added.isEmpty()) {
        ClusterLayout.load(folder.layout()).withWorkersIn(added).save(folder.layout());
      }
      try (LocalCluster cluster = new LocalCluster(folder)) {
        int started = cluster.start();
        System.err.printf(
            "Started %d nodes. To use them: export ROOST_CONF=%s%n", started, folder.clientFile());
        System.err.printf(
            "To watch them: %s, with what 'roost token' prints%n",
            WebAddresses.url(
                ClusterLayout.load(folder.layout()).metas().getFirst().address(), true));
      }
    }
    return 0;
  }

  private void create(ClusterFolder folder) throws IOException {
    int rackCount = Objects.requireNonNullElse(racks, DEFAULT_SIZE);
    int perRack = Objects.requireNonNullElse(workersPerRack, DEFAULT_SIZE);
    if (rackCount < 1 || perRack < 1 || (long) rackCount * perRack > MOST_WORKERS) {
      throw new IllegalArgumentException("A local cluster has 1 to " + MOST_WORKERS + " workers");
    }
    ClusterLayout layout = withMemory(withDisks(ClusterLayout.create(rackCount, perRack)));
    List<String> addresses = layout.metas().stream().map(ClusterLayout.Node::address).toList();
    new ClientConfig(addresses, HexFormat.of().formatHex(Nonces.next())).save(folder.clientFile());
    layout.withArguments(settings.arguments(), throttles.arguments()).save(folder.layout());
  }

  private void update(ClusterFolder folder) throws IOException {
    ClusterLayout old = ClusterLayout.load(folder.layout());
    int perRack = old.workers().size() / old.racks();
    if (Objects.requireNonNullElse(racks, old.racks()) != old.racks()
        || Objects.requireNonNullElse(workersPerRack, perRack) != perRack) {
      throw new IllegalArgumentException(
          "The cluster in %s has %d racks of %d workers. Use --add-workers, or another folder."
              .formatted(dir, old.racks(), perRack));
    }
    ClusterLayout layout =
        withMemory(withDisks(old))
            .withArguments(
                overlay(old.metaArguments(), settings.arguments()),
                overlay(old.workerArguments(), throttles.arguments()));
    if (!layout.equals(old)) {
      try (LocalCluster cluster = new LocalCluster(folder)) {
        if (cluster.anyRunning()) {
          throw new IllegalArgumentException(
              "Settings can't change while nodes run. First: roost cluster stop --dir " + dir);
        }
      }
      layout.save(folder.layout());
    }
  }

  /** Fails on sizes that no worker could start with, before they are saved. */
  private ClusterLayout withMemory(ClusterLayout layout) {
    ClusterLayout changed = layout.withMemory(memory);
    var _ = changed.workerMemory();
    return changed;
  }

  private ClusterLayout withDisks(ClusterLayout layout) {
    int least = layout.extraDisks() + 1;
    int wanted = Objects.requireNonNullElse(disks, least);
    if (wanted < least || wanted > MOST_DISKS) {
      throw new IllegalArgumentException(
          "--disks must be %d to %d. Disks can't be taken from all workers at once, which would lose blocks."
              .formatted(least, MOST_DISKS));
    }
    return layout.withDisks(wanted);
  }

  /** The old {@code --flag=value} arguments, but for those that the user gave this time. */
  private List<String> overlay(List<String> old, List<String> parsed) {
    List<String> arguments = new ArrayList<>();
    for (String argument : parsed) {
      String flag = argument.substring(0, argument.indexOf('='));
      boolean given =
          Objects.requireNonNull(spec).commandLine().getParseResult().hasMatchedOption(flag);
      arguments.add(
          old.stream().filter(a -> !given && a.startsWith(flag + "=")).findAny().orElse(argument));
    }
    return arguments;
  }
}
