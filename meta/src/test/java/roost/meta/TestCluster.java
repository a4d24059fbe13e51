package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import roost.meta.blocks.Catalog;
import roost.meta.blocks.Topology;
import roost.meta.cluster.Trust;
import roost.meta.leader.Controller;
import roost.meta.leader.Manifests;
import roost.meta.leader.Shortage;
import roost.meta.liveness.CopyCounts;
import roost.meta.liveness.LogFacts;
import roost.meta.repair.Deal;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.proto.Assignment;
import roost.wire.proto.BlockState;
import roost.wire.proto.Command;
import roost.wire.proto.GroupCopy;
import roost.wire.proto.GroupStep;
import roost.wire.proto.Health;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.SetDraining;
import roost.wire.proto.SetMaintenance;
import roost.wire.proto.SpaceUse;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerList;

/** A leader's controller on a hand-driven clock, with workers that only report and copy. */
final class TestCluster {
  static final int REPAIR_SECONDS = 20;
  static final int BLOCK_BYTES = 1 << 20;

  /** How full the workers report each block. */
  int percentOfABlock = 100;

  /** A worker named like r2w1 is in rack r2. */
  static final class Worker {
    final String name;

    /** The groups whose bytes are on its disk, with the epoch at which it last checked. */
    final Map<Integer, Long> copies = new TreeMap<>();

    /** The blocks that it has as a stand-in. */
    final Set<Long> stoodIn = new TreeSet<>();

    /** Those of them that it has yet to verify, as after a restart. */
    final Set<Long> unverified = new TreeSet<>();

    final Set<Long> damaged = new TreeSet<>();
    final Set<Long> strays = new TreeSet<>();
    final Set<Long> open = new TreeSet<>();
    final Set<String> lost = new TreeSet<>();
    final List<String> lostDisks = new ArrayList<>();
    HeartbeatReply lastReply = HeartbeatReply.getDefaultInstance();
    boolean up = true;
    boolean hasListed = true;

    /** It reports the groups that it lacks. */
    boolean isEmptied;

    /** It reports its damaged blocks as bytes that it has yet to fetch. */
    boolean reportsBacklog;

    /** Each block that it copies takes from {@link #freeBytes}, and it stops where they end. */
    boolean fillsUp;

    boolean hung;
    boolean slow;

    /** Each try to fetch what it lacks fails. */
    boolean failing;

    long failures;
    long gainedBytes;
    long keptInUseBytes;
    long workBytes;
    long garbageBytes;
    long freeBytes = 1L << 40;
    long freeAgeMillis;

    /** Without one it has no share, so nothing is rebalanced. */
    long capacityBytes;

    Worker(String name) {
      this.name = name;
    }
  }

  final TestLog log = new TestLog();
  final Map<String, Worker> workers = new TreeMap<>();
  final List<GroupStep> steps = new ArrayList<>();
  final Random random;
  Controller leader;
  long nowMillis;
  boolean copying = true;

  /**
   * Whether stand-ins fetch more than awaited blocks, even while nobody else is {@link #copying}.
   */
  boolean fillingParts;

  /** Groups whose holders last measured them when they were empty. */
  final Set<Integer> unmeasured = new TreeSet<>();

  BiPredicate<String, String> cut = (_, _) -> false;
  private int files;

  TestCluster(int racks, int workersPerRack, long seed) throws RoostException {
    this(racks, workersPerRack, seed, Versions.format());
  }

  TestCluster(int racks, int workersPerRack, long seed, int format) throws RoostException {
    log.format = format;
    random = new Random(seed);
    leader = elect();
    for (int rack = 1; rack <= racks; rack++) {
      for (int number = 1; number <= workersPerRack; number++) {
        start("r" + rack + "w" + number);
      }
    }
  }

  static String rack(String worker) {
    return worker.substring(0, worker.indexOf('w'));
  }

  static long racks(Collection<String> workers) {
    return workers.stream().map(TestCluster::rack).distinct().count();
  }

  void start(String name) throws RoostException {
    start(name, name);
  }

  /** Starts a new process, on the worker's old disk if it has one. */
  void start(String name, String machine) throws RoostException {
    log.register(name, rack(name), machine);
    Worker worker = workers.computeIfAbsent(name, Worker::new);
    worker.up = true;
    beat(worker);
  }

  void stop(String... names) {
    List.of(names).forEach(name -> workers.get(name).up = false);
  }

  void failOver() {
    log.failOver();
    leader = elect();
  }

  private Controller elect() {
    return new Controller(
        log.state.topology(),
        new Controller.Settings(BLOCK_BYTES, Duration.ofSeconds(REPAIR_SECONDS), Duration.ZERO),
        () -> nowMillis,
        random);
  }

  OpenBlock.Builder request(String head) {
    return OpenBlock.newBuilder().setHead(head).setIncarnation(log.incarnation(head));
  }

  /** Saves a file in a new block, and returns the block's group. */
  GroupRecord write(OpenBlock.Builder request) throws RoostException {
    int id = Frames.group(log.openBlock(leader.place(request.build()).orElseThrow()));
    log.put("/" + ++files);
    GroupRecord group = group(id);
    if (group.getLiveBlocks() == 1) {
      group.getHoldersList().forEach(name -> workers.get(name).copies.put(id, group.getEpoch()));
    }
    return group;
  }

  GroupRecord write(String head) throws RoostException {
    return write(request(head));
  }

  void writeEverywhere(int blocksEach) throws RoostException {
    for (int i = 0; i < blocksEach; i++) {
      for (Worker worker : workers.values()) {
        if (worker.up) {
          write(worker.name);
        }
      }
    }
  }

  void run(int seconds) throws RoostException {
    for (int i = 0; i < seconds; i++) {
      for (Worker worker : workers.values()) {
        if (worker.up) {
          beat(worker);
        }
      }
      for (long left = 1000; left > 0; left -= Controller.TICK.toMillis()) {
        nowMillis += Controller.TICK.toMillis();
        leader
            .upkeep(logFacts())
            .ifPresent(
                upkeep -> {
                  steps.addAll(upkeep.getStepsList());
                  log.upkeep(upkeep.toBuilder());
                });
      }
    }
  }

  List<Assignment> beat(Worker worker) throws RoostException {
    worker.lost.removeIf(other -> !cut.test(worker.name, other));
    Heartbeat.Builder beat =
        Heartbeat.newBuilder()
            .setWorker(worker.name)
            .setIncarnation(log.incarnation(worker.name))
            .setFreeBytes(worker.freeBytes)
            .setFreeAgeMillis(worker.freeAgeMillis)
            .setKeptInUseBytes(worker.keptInUseBytes)
            .setSpace(SpaceUse.newBuilder().setWorkBytes(worker.workBytes))
            .setHung(worker.hung)
            .setCapacityBytes(worker.capacityBytes)
            .addAllOpenBlocks(worker.open)
            .addAllOutOfReach(worker.lost)
            .addAllStrayBlocks(worker.strays)
            .addAllLostDisks(worker.lostDisks)
            .addAllDamagedBlocks(worker.damaged);
    worker.damaged.forEach(block -> beat.putDamagedBytes(block, BLOCK_BYTES));
    beat.addDisksBuilder().setBytesPerSecond(worker.slow ? 10_000_000 : 200_000_000);
    if (worker.hasListed) {
      beat.setGarbageBytes(worker.garbageBytes)
          .getListingBuilder()
          .addAllGroups(worker.copies.keySet())
          .addAllGroups(worker.strays.stream().map(Frames::group).toList());
    }
    worker.copies.forEach(
        (id, epoch) ->
            beat.addComplete(
                GroupCopy.newBuilder()
                    .setGroup(id)
                    .setEpoch(epoch)
                    .setBytes(bytes(group(id)) * percentOfABlock / 100)));
    worker.failures += worker.failing || worker.freeBytes == 0 ? 1 : 0;
    for (GroupRecord group : groupsOf(worker.name)) {
      if (worker.failures > 0
          && !(worker.copies.containsKey(group.getId()) && worker.damaged.isEmpty())) {
        beat.addMendingBuilder()
            .setGroup(group.getId())
            .setFailures(worker.failures)
            .setGainedBytes(worker.gainedBytes);
      }
    }
    for (GroupRecord group : groupsOf(worker.name)) {
      reportParts(worker, group, beat);
      if (worker.reportsBacklog && Topology.sources(group).contains(worker.name)) {
        beat.addMendingBuilder()
            .setGroup(group.getId())
            .setLackingBytes((long) worker.damaged.size() * BLOCK_BYTES);
      }
      if (group.getHoldersList().contains(worker.name)
          && worker.isEmptied
          && !worker.copies.containsKey(group.getId())) {
        beat.addMendingBuilder().setGroup(group.getId()).setLackingBytes(bytes(group));
      }
    }
    HeartbeatReply reply = leader.heartbeat(beat.build());
    worker.lost.addAll(reply.getToCheckList());
    worker.lastReply = reply;
    List<Assignment> assignments = reply.getAssignmentsList();
    worker.copies.keySet().retainAll(assignments.stream().map(Assignment::getGroup).toList());
    for (Assignment assignment : assignments) {
      int id = assignment.getGroup();
      fetchAsStandIn(worker, assignment);
      if (Topology.isOnlyStandIn(worker.name, group(id))) {
        continue;
      }
      if (worker.fillsUp) {
        copyWhatFits(worker, id);
      }
      if (worker.fillsUp
          || worker.copies.containsKey(id)
          || (copying && !worker.failing && worker.freeBytes > 0 && hasSource(id))) {
        worker.copies.put(id, assignment.getEpoch());
      }
    }
    return assignments;
  }

  private void reportParts(Worker worker, GroupRecord group, Heartbeat.Builder beat)
      throws RoostException {
    for (StandIn standIn : group.getStandInsList()) {
      if (standIn.getWorker().equals(worker.name)) {
        List<Long> blocks = blocksOf(standIn, group);
        List<Long> lacking =
            blocks.stream()
                .filter(
                    block -> !worker.stoodIn.contains(block) || worker.unverified.contains(block))
                .toList();
        beat.addPartCopiesBuilder()
            .setGroup(group.getId())
            .setPart(standIn.getPart())
            .setEpoch(group.getEpoch())
            .setBlocks(blocks.size())
            .addAllLacking(lacking)
            .setLackingBytes((long) lacking.size() * BLOCK_BYTES)
            .setGroupBytes(bytes(group));
      }
    }
  }

  private void fetchAsStandIn(Worker worker, Assignment assignment) throws RoostException {
    GroupRecord group = group(assignment.getGroup());
    boolean fills = assignment.getFillsParts() && (copying || fillingParts);
    for (StandIn standIn : group.getStandInsList()) {
      if (standIn.getWorker().equals(worker.name) && !worker.failing) {
        List<Long> own = blocksOf(standIn, group);
        manifestFor(worker.name, group.getId()).getBlocksList().stream()
            .filter(state -> own.contains(state.getBlock()) && state.getCopies() > 0)
            .filter(
                state ->
                    assignment.getAwaitedList().contains(state.getBlock())
                        || (fills && state.getCopies() < 3))
            .map(BlockState::getBlock)
            .forEach(worker.stoodIn::add);
      }
    }
  }

  Manifest manifestFor(String keeper, int id) throws RoostException {
    ManifestRequest request = ManifestRequest.newBuilder().setGroup(id).setKeeper(keeper).build();
    return Manifests.of(request, log.store, leader.copiesOf(id), Deal.NONE, Trust.NORMAL).build();
  }

  private List<Long> blocksOf(StandIn standIn, GroupRecord group) throws RoostException {
    return blocksOf(group.getId()).stream()
        .filter(block -> GroupParts.of(block, group.getParts()) == standIn.getPart())
        .toList();
  }

  /** Those with live bytes. */
  List<Long> blocksOf(int group) throws RoostException {
    return log.manifest(group).getBlocksList().stream()
        .filter(state -> state.getLiveCount() > 0)
        .map(BlockState::getBlock)
        .toList();
  }

  private void copyWhatFits(Worker worker, int id) throws RoostException {
    CopyCounts counts = leader.copiesOf(id);
    Deal deal = leader.dealOf(id);
    List<Long> lacking =
        blocksOf(id).stream()
            .filter(block -> !worker.copies.containsKey(id) || worker.damaged.contains(block))
            .sorted(Comparator.comparingInt(counts::of))
            .toList();
    boolean allFit = worker.freeBytes >= (lacking.size() + 1L) * BLOCK_BYTES;
    worker.damaged.removeIf(block -> Frames.group(block) == id);
    for (long block : lacking) {
      long reserve = counts.of(block) > 1 ? BLOCK_BYTES : 0;
      if (worker.freeBytes - BLOCK_BYTES >= reserve
          && (allFit || deal.takersOf(block).contains(worker.name))) {
        worker.freeBytes -= BLOCK_BYTES;
      } else {
        worker.damaged.add(block);
        worker.failures++;
      }
    }
  }

  LogFacts logFacts() {
    return LogFacts.of(log.store, Trust.of(log.store, 0));
  }

  WorkerList status() {
    return leader.workers(logFacts());
  }

  private long bytes(GroupRecord group) {
    return group == null || unmeasured.contains(group.getId())
        ? 0
        : group.getLiveBlocks() * BLOCK_BYTES;
  }

  void setDraining(boolean draining, String... names) throws RoostException {
    SetDraining order =
        SetDraining.newBuilder().addAllWorkers(List.of(names)).setDraining(draining).build();
    log.run(Command.newBuilder().setSetDraining(leader.checked(order)));
  }

  /** As the leader takes an order. Returns its objections. */
  List<String> maintain(int seconds, List<String> names) throws RoostException {
    SetMaintenance order =
        SetMaintenance.newBuilder().addAllWorkers(names).setMillis(1000L * seconds).build();
    List<String> objections = seconds == 0 ? List.of() : leader.reserve(order).getReasonsList();
    if (objections.isEmpty()) {
      log.run(Command.newBuilder().setSetMaintenance(order));
      leader.release(names);
    }
    return objections;
  }

  long blocksOn(String worker) {
    return groupsOf(worker).stream().mapToLong(GroupRecord::getLiveBlocks).sum();
  }

  long partnersOf(String worker) {
    return groupsOf(worker).stream()
            .flatMap(group -> group.getHoldersList().stream())
            .distinct()
            .count()
        - 1;
  }

  /** Runs, and checks each second that every group has three copies on disk, two in one rack. */
  void runWhole(int seconds) throws RoostException {
    for (int i = 0; i < seconds; i++) {
      run(1);
      assertThat(groups())
          .allMatch(group -> copiesOnDisk(group) == 3 && racks(group.getHoldersList()) == 2);
    }
  }

  long copiesOnDisk(GroupRecord group) {
    return group.getHoldersList().stream()
        .filter(name -> workers.get(name).copies.containsKey(group.getId()))
        .count();
  }

  private boolean hasSource(int id) {
    return Topology.sources(group(id)).stream()
            .map(workers::get)
            .anyMatch(
                holder -> holder.up && holder.copies.containsKey(id) && holder.damaged.isEmpty())
        || (group(id).getStandInsCount() > 0 && leader.copiesOf(id).fewest() > 0);
  }

  GroupRecord group(int id) {
    return log.state.topology().findGroup(id);
  }

  Collection<GroupRecord> groups() {
    return log.state.topology().groups();
  }

  List<GroupRecord> groupsOf(String worker) {
    return log.state.topology().groupsOf(worker);
  }

  Shortage shortage() {
    return leader.shortage(new Catalog(log.store)::hasLiveBytes);
  }

  Shortage shortageOfJob(long heldBytes) {
    return leader.shortageOfJob(heldBytes, new Catalog(log.store)::hasLiveBytes);
  }

  Health health() {
    return leader.health(new Catalog(log.store)::hasLiveBytes).orElseThrow();
  }

  boolean isHealthy() {
    return health().getUnderReplicated() + health().getMissing() == 0;
  }
}
