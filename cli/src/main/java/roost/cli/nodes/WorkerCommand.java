package roost.cli.nodes;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.ConfOption;
import roost.cli.options.SizeConverter;
import roost.client.ConfigFile;
import roost.worker.WorkerConfig;
import roost.worker.WorkerMemory;
import roost.worker.WorkerNode;
import roost.worker.runners.Confinement;

/** {@code roost worker}. */
@Command(
    name = "worker",
    preprocessor = FlagsFromFile.class,
    description = "Run one worker in the foreground.",
    footer =
        "%nExample:%n  roost worker --conf node.conf --dir /data/roost --rack r7 --address host42:7100")
public final class WorkerCommand implements Callable<Integer> {
  /**
   * From here on, one thread would stop a runner's tasks for seconds (journal/resident-models.md).
   */
  private static final long LARGE_HEAP_BYTES = 3L << 30;

  private static final List<String> LARGE_HEAP_OPTIONS =
      List.of(
          "-XX:-UseSerialGC",
          "-XX:+UseParallelGC",
          "-XX:MinHeapDeltaBytes=128m", // Else its threads touch new memory one after another.
          "-XX:+UseTransparentHugePages");

  /** The usual third would leave too little of such a heap for what tasks keep. */
  private static final int YOUNG_SHARE = 8;

  @Mixin ConfOption conf = new ConfOption();
  @Mixin MemoryOptions memory = new MemoryOptions();
  @Mixin ThrottleOptions throttles = new ThrottleOptions();
  @Mixin LogOptions log = new LogOptions();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The node's own folder. Repeat it, with one on each disk.")
  List<Path> dirs = List.of();

  @Option(names = "--rack", required = true, description = "The rack's label.")
  String rack = "";

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where others reach it.")
  String address = "";

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen. Default: its address.")
  @Nullable String listen;

  @Option(
      names = "--machine",
      description = "Workers with one label never share a block. Default: the host name.")
  @Nullable String machine;

  @Option(names = "--name", description = "Unique in the cluster. Default: the machine label.")
  @Nullable String name;

  @Option(names = "--slots", description = "Tasks at once. Default: the number of cores.")
  int slots = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--task-memory",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "The most heap that a runner may take for each slot. Default: what --memory leaves.")
  @Nullable Long taskMemory;

  @Option(
      names = "--uplink-file",
      paramLabel = "FILE",
      description = "With --uplink-mib-s: the budget that the rack's workers on this host share.")
  @Nullable Path uplinkFile;

  @Option(
      names = "--confine",
      paramLabel = "LEVEL",
      description = "How far jobs' code is shut in: ${COMPLETION-CANDIDATES}. Default: full.")
  Confinement.Level confine = Confinement.Level.FULL;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (slots < 1) {
      throw new IllegalArgumentException("--slots must be 1 or more");
    }
    if (throttles.uplinkMibS > 0 && uplinkFile == null) {
      throw new IllegalArgumentException("--uplink-mib-s needs --uplink-file");
    }
    WorkerMemory shares =
        WorkerMemory.of(
            Objects.requireNonNullElseGet(memory.totalBytes, WorkerMemory::ofMachine),
            memory.shuffleBytes);
    List<String> runnerOptions = runnerOptions(shares);
    // It starts Java afresh, so whatever comes before it is done twice.
    Jvm.requireOptions(shares.workerOptions());
    NodeFile file = NodeFile.load(conf.file());
    String machineLabel = machine == null ? InetAddress.getLocalHost().getHostName() : machine;
    String nodeName = name == null ? machineLabel : name;
    Confinement confinement =
        new Confinement(
            confine,
            file.secretFolders(),
            NeighbourFolders.of(ConfigFile.read(conf.file()), log.dir, System.getenv()),
            Jvm.installation(),
            uplinkFile);
    confinement.check(dirs);
    log.start(nodeName);
    WorkerNode node =
        WorkerNode.start(
            new WorkerConfig(
                nodeName,
                rack,
                machineLabel,
                dirs,
                listen == null ? address : listen,
                address,
                file.cluster().metaAddresses(),
                file.security(),
                slots,
                shares,
                throttles.limits(),
                uplinkFile,
                Jvm.command("runner", runnerOptions),
                confinement));
    Foreground.announce(nodeName);
    throw node.stopped().join();
  }

  /** A default bound gives way to --task-memory, and a given one doesn't. */
  private List<String> runnerOptions(WorkerMemory shares) {
    long most = shares.runnerHeapBytes() / slots;
    long each = Objects.requireNonNullElse(taskMemory, most);
    if (each > most && memory.totalBytes != null) {
      throw new IllegalArgumentException(
          "--memory leaves each of %d slots %dm of heap. Raise it, or lower --task-memory."
              .formatted(slots, most >> 20));
    }
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + each * slots);
    options.add("-XX:ActiveProcessorCount=" + Math.max(2, slots));
    if (each * slots >= LARGE_HEAP_BYTES) {
      options.addAll(LARGE_HEAP_OPTIONS);
      options.add("-XX:MaxNewSize=" + each * slots / YOUNG_SHARE);
    }
    return options;
  }
}
