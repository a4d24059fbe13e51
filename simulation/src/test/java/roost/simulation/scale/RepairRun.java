package roost.simulation.scale;

import static roost.simulation.world.Violation.require;
import static roost.simulation.world.World.SECOND;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import roost.meta.blocks.Topology;
import roost.meta.leader.Controller;
import roost.meta.liveness.CopyCounts;
import roost.meta.placement.Placement;
import roost.meta.repair.Sizes;
import roost.meta.stored.GroupRecord;
import roost.scheduler.plan.Planner;
import roost.simulation.jobs.Agents;
import roost.simulation.meta.MetaCaller;
import roost.simulation.meta.MetaService;
import roost.simulation.meta.Meter;
import roost.simulation.meta.Replica;
import roost.simulation.store.Machines;
import roost.simulation.world.Network;
import roost.simulation.world.Node;
import roost.simulation.world.World;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.Reply;
import roost.wire.proto.SubmitJob;
import roost.wire.proto.Upkeep;
import roost.wire.proto.WorkerInfo;

/**
 * The loss of one worker at the real density. Its groups have all their blocks. Every other group
 * is one endless block.
 */
public final class RepairRun {
  public enum Case {
    DEAD,
    EMPTIED,
    /** A first night begins, the worker dies, and a finished job waits for its output there. */
    NIGHT,
    /** The same night without the job, and without repair. */
    NIGHT_UNREPAIRED
  }

  /** {@code partBytes} of a group's size or more leaves each group to one joiner. */
  public record Shape(int racks, int perRack, long bytesPerWorker, int disks, long partBytes) {}

  /**
   * What came of it. A time is -1 if that never happened.
   *
   * @param receivers how many workers got some of the bytes
   */
  public record Outcome(long secondsToThreeCopies, long receivers, long secondsToCommit) {}

  public static final Sizes SIZES = Sizes.of(256 << 20);
  private static final long FILE_BYTES = 255 << 20;
  private static final Duration REPAIR_DELAY = Duration.ofMinutes(2);
  private static final long LONGEST = 4 * 3600 * SECOND;
  private static final long NIGHT_SECONDS = 3000;
  private static final double SHUFFLED_SHARE = 0.2;

  /** In each of the dead worker's groups: 25 GB in all, its part of 5 TB of output among 600. */
  private static final int BLOCKS_OF_OUTPUT = 4;

  private final World world = new World(1, false);
  private final CpuMeter meter = new CpuMeter(world);
  private final List<PaperWorker> workers = new ArrayList<>();
  private final Map<String, TimedStore.Link> uplinks = new HashMap<>();
  private final Shape shape;
  private final MetaService meta;
  private final TimedStore.Site site;
  private final Consumer<String> out;
  private long nightBytes;
  private long nightEnd;

  private RepairRun(Shape shape, Duration repairDelay, Consumer<String> out) {
    this.shape = shape;
    this.out = out;
    Sizes sizes = new Sizes(SIZES.blockBytes(), shape.partBytes);
    MetaService.Parts parts =
        new MetaService.Parts(
            new Controller.Settings(sizes, repairDelay, Duration.ofSeconds(20)),
            new Planner(Path.of("unused"), 1 << 30),
            Runnable::run,
            meter);
    meta = new MetaService(world, new Network(world), parts, Replica::inMemory);
    meta.addWitness(this::noteEnd);
    long groupBytes = shape.bytesPerWorker / (Frames.COPIES * Placement.TRIOS_PER_HEAD);
    site =
        new TimedStore.Site(meta, new Fabric(world), new TreeMap<>(), new TreeMap<>(), groupBytes);
  }

  public static Outcome run(Case what, Shape shape, Consumer<String> out) throws RoostException {
    Duration delay = what == Case.NIGHT_UNREPAIRED ? Duration.ofDays(1) : REPAIR_DELAY;
    RepairRun run = new RepairRun(shape, delay, out);
    run.load();
    return run.lose(what);
  }

  private PaperWorker start(WorkerInfo info) {
    TimedStore.Link uplink = uplinks.computeIfAbsent(info.getRack(), _ -> new TimedStore.Link());
    TimedStore store = new TimedStore(site, info, shape.disks, uplink);
    site.stores().put(info.getName(), store);
    return new PaperWorker(meta, info, store);
  }

  private void load() throws RoostException {
    for (int i = 0; i < shape.racks * shape.perRack; i++) {
      workers.add(start(Machines.info(1 + i / shape.perRack, 1 + i % shape.perRack)));
    }
    world.runFor(3 * SECOND);
    Map<Long, PaperWorker> heads = new TreeMap<>();
    for (int turn = 0; turn < Placement.TRIOS_PER_HEAD; turn++) {
      for (PaperWorker head : workers) {
        heads.put(open(head, 0), head);
      }
    }
    double diskBytes = NIGHT_SECONDS * PaperWorker.DISK_BYTES_PER_SECOND * shape.disks;
    double scanned = Math.min(0.9, Frames.COPIES * diskBytes / shape.bytesPerWorker);
    for (Map.Entry<Long, PaperWorker> first : heads.entrySet()) {
      fill(first.getKey(), first.getValue(), scanned);
    }
    world.runFor(5 * SECOND);
  }

  private long open(PaperWorker head, int group) throws RoostException {
    OpenBlock request =
        OpenBlock.newBuilder()
            .setHead(head.node.name)
            .setIncarnation(head.incarnation)
            .setPreferGroup(group)
            .build();
    Command open =
        Command.newBuilder().setOpenBlock(meta.leader().place(request).orElseThrow()).build();
    return meta.commit(open).getOpenedBlock().getBlock();
  }

  private void fill(long firstBlock, PaperWorker head, double scanned) throws RoostException {
    GroupRecord group = meta.topology().findGroup(Frames.group(firstBlock));
    if (!group.getHoldersList().contains(victim().node.name)) {
      save(firstBlock, (long) (scanned * site.groupBytes()), true);
      return;
    }
    List<Long> blocks =
        site.blocksOfRepaired().computeIfAbsent(group.getId(), _ -> new ArrayList<>());
    for (long bytes = 0; bytes < site.groupBytes(); bytes += FILE_BYTES) {
      long block = bytes == 0 ? firstBlock : open(head, group.getId());
      save(block, FILE_BYTES, bytes < scanned * site.groupBytes());
      blocks.add(block);
      for (String holder : group.getHoldersList()) {
        site.stores().get(holder).give(block, Frames.storedLength(FILE_BYTES));
      }
    }
  }

  private void save(long block, long bytes, boolean isScanned) {
    nightBytes += isScanned ? bytes : 0;
    CreateFiles.Builder create = CreateFiles.newBuilder();
    create
        .addFilesBuilder()
        .setPath((isScanned ? "/night/" : "/older/") + Frames.blockName(block))
        .getDataBuilder()
        .setSize(bytes)
        .addExtentsBuilder()
        .setBlock(block)
        .setLength(bytes);
    Reply reply = meta.commit(Command.newBuilder().setCreateFiles(create).build());
    require(!reply.hasFailure(), "The file is saved", reply);
    meta.commit(
        Command.newBuilder()
            .setUpkeep(Upkeep.newBuilder().addSeal(block).addRelease(block))
            .build());
  }

  private PaperWorker victim() {
    return workers.getFirst();
  }

  private Outcome lose(Case what) {
    boolean night = what == Case.NIGHT || what == Case.NIGHT_UNREPAIRED;
    long nightStart = world.now();
    if (night) {
      beginNight();
    }
    int triosBefore = trios();
    meter.reset();
    long start = world.now();
    victim().node.kill();
    site.stores().get(victim().node.name).dead = true;
    if (what == Case.EMPTIED) {
      start(victim().info);
    }
    world.runFor(4 * SECOND);
    long commit = what == Case.NIGHT ? secondsUntil(this::isOutputSecure, world.now()) : -1;
    if (commit >= 0) {
      out.accept("The finished job waited %d s to commit".formatted(commit));
    }
    Outcome outcome = new Outcome(-1, 0, commit);
    if (what != Case.NIGHT_UNREPAIRED) {
      long seconds = secondsUntil(this::hasThreeCopies, start);
      outcome =
          new Outcome(
              seconds,
              site.stores().values().stream().filter(store -> store.bytesReceived > 0).count(),
              commit);
      out.accept(
          outcome
              + "; sets of three that share data: %,d, and %,d before"
                  .formatted(trios(), triosBefore));
      describeCosts(start);
    }
    if (what == Case.DEAD) {
      long seconds =
          secondsUntil(() -> meta.topology().groups(Topology.Attention.MOVING).isEmpty(), start);
      out.accept(
          "Every group is on three holders again after %,d s, in %,d sets"
              .formatted(seconds, trios()));
    }
    if (night) {
      secondsUntil(() -> nightEnd > 0, start);
      out.accept("The night took %,d s".formatted((nightEnd - nightStart) / SECOND));
    }
    return outcome;
  }

  private void beginNight() {
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setJobCode(Agents.JOB_CODE)
            .setInput("/night")
            .setOutput("/out")
            .setSplittable(true)
            .addArgs(Long.toString((long) (SHUFFLED_SHARE * nightBytes)));
    new MetaCaller(meta, new Node(world, "user"))
        .mutate(Command.newBuilder().setSubmitJob(SubmitJob.newBuilder().setSpec(spec)), _ -> {});
    setLinksWanted(true);
    world.runFor(10 * SECOND);
  }

  private void noteEnd(Command command, Reply reply) {
    if (command.hasEndJob()) {
      require(reply.getJob().getState() == JobState.SUCCEEDED, "The night succeeds", reply);
      nightEnd = world.now();
      setLinksWanted(false);
    }
  }

  private void setLinksWanted(boolean wanted) {
    for (TimedStore.Link link : uplinks.values()) {
      link.out().wantedByJobs = wanted;
      link.in().wantedByJobs = wanted;
    }
  }

  private long secondsUntil(BooleanSupplier done, long since) {
    require(world.runUntil(done, LONGEST), "The run gets to its end");
    return (world.now() - since) / SECOND;
  }

  /** It asks for every block, since that is what hurries them. */
  private boolean isOutputSecure() {
    return site.blocksOfRepaired().values().stream()
        .flatMap(blocks -> blocks.reversed().stream().limit(BLOCKS_OF_OUTPUT))
        .filter(block -> !meta.leader().secure(block))
        .toList()
        .isEmpty();
  }

  private boolean hasThreeCopies() {
    return site.blocksOfRepaired().keySet().stream()
        .allMatch(group -> meta.leader().copiesOf(group).fewest() >= Frames.COPIES);
  }

  /** Those whose loss at one moment would take the only copies of something. */
  private int trios() {
    Set<Set<WorkerInfo>> trios = new HashSet<>();
    for (GroupRecord group : meta.topology().groups()) {
      CopyCounts counts = meta.leader().copiesOf(group.getId());
      IntStream.range(0, counts.parts())
          .forEach(part -> trios.add(Set.copyOf(counts.usualKeepersIn(part).readable())));
    }
    return trios.size();
  }

  private void describeCosts(long start) {
    Collection<TimedStore> stores = site.stores().values();
    out.accept(
        "The busiest disk gave %,.0f s to repair; the longest heartbeat had %,d bytes"
            .formatted(
                stores.stream()
                    .filter(store -> !store.info.equals(victim().info))
                    .flatMap(store -> store.disks.stream())
                    .mapToDouble(disk -> disk.bytesMoved / disk.bytesPerSecond)
                    .max()
                    .orElseThrow(),
                stores.stream().mapToInt(store -> store.longestReport).max().orElseThrow()));
    out.accept(meter.describe(Meter.Work.CONTROLLER, start / SECOND));
  }
}
