package roost.meta.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.meta.blocks.Drains;
import roost.meta.blocks.Topology;
import roost.meta.liveness.CommitCheck;
import roost.meta.liveness.Copies;
import roost.meta.liveness.CopyCounts;
import roost.meta.liveness.Departures;
import roost.meta.liveness.Derived;
import roost.meta.liveness.Forgetting;
import roost.meta.liveness.Leases;
import roost.meta.liveness.LogFacts;
import roost.meta.liveness.Maintenance;
import roost.meta.liveness.OpenWrites;
import roost.meta.liveness.Roster;
import roost.meta.liveness.StopCheck;
import roost.meta.liveness.Waves;
import roost.meta.liveness.WitnessPanel;
import roost.meta.placement.Placement;
import roost.meta.repair.Deal;
import roost.meta.repair.Moves;
import roost.meta.repair.RoomNeeds;
import roost.meta.repair.Sizes;
import roost.meta.repair.Uplinks;
import roost.meta.stored.GroupRecord;
import roost.scheduler.space.Outlook;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.health.HealthView;
import roost.wire.health.Status;
import roost.wire.health.Vitals;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Health;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.KeptBlocks;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.Objections;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.SetDraining;
import roost.wire.proto.SetMaintenance;
import roost.wire.proto.StandIn;
import roost.wire.proto.StandInLocation;
import roost.wire.proto.StopWaves;
import roost.wire.proto.Upkeep;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/**
 * Everything that a leader decides about storage, for one term. It does no I/O: the caller logs
 * what it returns, and calls {@link #upkeep} every {@link #TICK}. Not thread-safe.
 */
public final class Controller {
  public static final Duration TICK = Duration.ofMillis(250);

  /** A heartbeat's period and some slack. After it, placement makes do with those who reported. */
  private static final long GATHER_MILLIS = 1500;

  /** For workers to learn of garbage, and to report their space once it is freed. */
  private static final Duration TIME_TO_RECONCILE = Duration.ofSeconds(30);

  /** The leader's part of a node's settings. */
  public record Settings(Sizes sizes, Duration repairDelay, Duration deleteDelay) {
    public Settings(long blockSize, Duration repairDelay, Duration deleteDelay) {
      this(Sizes.of(blockSize), repairDelay, deleteDelay);
    }

    public long blockSize() {
      return sizes.blockBytes();
    }
  }

  private final Topology topology;
  private final Settings settings;
  private final LongSupplier monotonicMillis;
  private final RandomGenerator random;
  private final HealthView healthView;
  private final Roster roster;
  private final Copies copies;
  private final WitnessPanel panel;
  private final Leases leases;
  private final AbandonedBlocks abandoned;
  private final OpenWrites writes;
  private final CommitCheck commits;
  private final Maintenance maintenance;
  private final Placement placement;
  private final Moves moves;
  private final PeerList peers;
  private final Derived<Boolean> anyIsAwaited;
  private final Uplinks uplinks = new Uplinks();

  public Controller(
      Topology topology, Settings settings, LongSupplier monotonicMillis, RandomGenerator random) {
    this.topology = topology;
    this.settings = settings;
    this.monotonicMillis = monotonicMillis;
    this.random = random;
    healthView = new HealthView(settings.repairDelay, monotonicNanos());
    roster = new Roster(topology, 2 * settings.blockSize(), settings.repairDelay, healthView);
    copies = new Copies(topology, roster);
    panel = new WitnessPanel(topology, roster, random);
    leases = new Leases(topology, settings.deleteDelay);
    abandoned = new AbandonedBlocks(leases, settings.blockSize());
    writes = new OpenWrites(topology, roster, leases.length());
    commits = new CommitCheck(topology, roster);
    maintenance = new Maintenance(topology, roster);
    placement = new Placement(topology, roster, random);
    peers = new PeerList(topology, roster, settings.blockSize());
    anyIsAwaited = new Derived<>(roster, () -> roster.awaitsAny(Long.MAX_VALUE));
    moves = new Moves(topology, roster, settings.repairDelay, settings.sizes, random);
  }

  /** Fails with FENCED unless the sender is the worker's latest incarnation. */
  public HeartbeatReply heartbeat(Heartbeat beat) throws RoostException {
    topology.requireCurrent(beat.getWorker(), beat.getIncarnation());
    readClock();
    leases.renew(beat.getOpenBlocksList(), roster.nowMillis());
    writes.lent(beat.getOpenBlocksList());
    List<GroupRecord> groups = topology.groupsOf(beat.getWorker());
    roster.hear(beat, groups);
    HeartbeatReply.Builder reply =
        HeartbeatReply.newBuilder()
            .setRepairReserveBytes(roster.space.repairReserveBytes())
            .setShunned(placement.shuns(beat.getWorker()));
    uplinks.grant(beat, topology.info(beat.getWorker()).getRack(), roster.nowMillis(), reply);
    groups.forEach(group -> reply.addAssignments(moves.assignment(beat.getWorker(), group)));
    beat.getOpenBlocksList().stream()
        .filter(block -> commits.refuses(block) || mayBreak(block))
        .forEach(reply::addSealedBlocks);
    return reply
        .addAllToCheck(healthView.links().toCheck(beat.getWorker(), roster.nowMillis(), random))
        .build();
  }

  /** Its head should lend it no more, as if it were sealed. */
  private boolean mayBreak(long block) {
    GroupRecord group = topology.findGroup(Frames.group(block));
    return group != null
        && group.getHoldersList().stream()
            .anyMatch(
                holder ->
                    roster.cutOff().contains(holder)
                        || roster.inMaintenance().contains(holder)
                        || placement.shuns(holder));
  }

  /** See {@link HealthView#pingTheQuiet}. Any thread may call it. */
  public void pingOverdue(BiFunction<String, Duration, Duration> silence) {
    healthView.advance(monotonicNanos());
    healthView.pingTheQuiet(silence);
  }

  /**
   * Call it every {@link #TICK}, also while the log is busy. Returns what has changed, in words.
   */
  public List<String> weighHealth() {
    readClock();
    roster.findCuts();
    return healthView.newVerdicts();
  }

  /** The live workers that have lost their links to others. Any thread may ask. */
  public Set<String> cutOff() {
    return roster.cutOff();
  }

  public Settings settings() {
    return settings;
  }

  /** To share with the scheduler. Any thread may ask. */
  public HealthView healthView() {
    return healthView;
  }

  public KeptBlocks keep(KeepBlocks kept) {
    readClock();
    leases.renew(kept.getBlocksList(), roster.nowMillis());
    writes.hear(kept);
    return commits.judge(kept);
  }

  /**
   * See {@link CommitCheck#unsafeAmong}. A command that names these blocks must carry the answer.
   */
  public Optional<List<Long>> unsafeAmong(Set<Long> blocks) {
    readClock();
    return commits.unsafeAmong(blocks);
  }

  /** Whether these committed blocks have three copies. If not, they are repaired at once. */
  public boolean secure(Set<Long> blocks) {
    readClock();
    List<Long> scarce = commits.scarceAmong(blocks);
    scarce.forEach(moves::hurry);
    return scarce.isEmpty();
  }

  /** Why blocks that are not {@link #secure} lack copies, and what they wait for. */
  public String whyInsecure(Set<Long> blocks) {
    List<String> lost = commits.lostHoldersOf(commits.scarceAmong(blocks));
    String obstacle = moves.repairObstacle();
    return (lost.isEmpty() ? "" : "Silent or hung: " + String.join(", ", lost) + ". ")
        + (obstacle.isEmpty() ? "Repair is copying those bytes first" : obstacle);
  }

  /** Whether {@link #secure} has started the group's repair ahead of the delay. */
  public boolean isHurried(int group) {
    return moves.isHurried(group);
  }

  /** False for a moment after a start or an election, when few workers have reported. */
  public boolean isReadyToPlace() {
    readClock();
    return !anyIsAwaited.get() || !roster.awaitsAny(GATHER_MILLIS);
  }

  /** Whether some worker has yet to report, and doesn't count as silent yet. */
  public boolean awaitsReports() {
    readClock();
    return anyIsAwaited.get();
  }

  /**
   * Completes a request for a block, ready to be logged.
   *
   * @return empty if workers that have yet to report may make it possible
   */
  public Optional<OpenBlock> place(OpenBlock request) throws RoostException {
    readClock();
    topology.requireCurrent(request.getHead(), request.getIncarnation());
    requireDependableHead(request);
    try {
      return Optional.of(placement.choose(request).setCapacity(settings.blockSize()).build());
    } catch (RoostException refusal) {
      if (roster.awaitsAny(Vitals.FIRST_CONTACT_MILLIS)) {
        return Optional.empty();
      }
      throw refusal;
    }
  }

  /** Its blocks would refuse their commits. */
  private void requireDependableHead(OpenBlock request) throws RoostException {
    if (!roster.isDependable(request.getHead())
        && roster.workersTakingData().stream()
            .map(WorkerInfo::getName)
            .filter(roster::isDependable)
            .anyMatch(name -> !request.getAvoidList().contains(name))) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          request.getHead()
              + (roster.isUnsteady(request.getHead()) ? " keeps coming and going" : " is cut off")
              + ", so new blocks start on other workers");
    }
  }

  /** The seals and moves that are due, if any. */
  public Optional<Upkeep> upkeep(LogFacts log) {
    readClock();
    Upkeep.Builder upkeep = Upkeep.newBuilder();
    maintenance.expire(upkeep);
    roster.findCuts();
    writes.look();
    commits.look(log.format());
    leases.expire(roster.nowMillis(), upkeep);
    moves.plan(log).stream().filter(step -> !writes.holdUp(step)).forEach(upkeep::addSteps);
    Forgetting.plan(topology, roster, departures(log), settings.repairDelay, upkeep);
    return Optional.of(upkeep.build()).filter(work -> work.getSerializedSize() > 0);
  }

  public Shortage shortage(LongPredicate hasLiveBytes) {
    readClock();
    Duration timeToFree = leases.timeToSettle().plus(settings.deleteDelay).plus(TIME_TO_RECONCILE);
    return Shortage.of(
        topology, roster, comingBytes(hasLiveBytes), placement.obstacle().isPresent(), timeToFree);
  }

  /** The same while a job that holds so much is stuck for lack of space. */
  public Shortage shortageOfJob(long heldBytes, LongPredicate hasLiveBytes) {
    return shortage(hasLiveBytes)
        .withStuckJob(topology, roster, comingBytes(hasLiveBytes), heldBytes);
  }

  private ToLongFunction<String> comingBytes(LongPredicate hasLiveBytes) {
    return name ->
        roster.space.garbageBytes(name).orElse(0)
            + abandoned.bytesOn(name, hasLiveBytes, roster.nowMillis());
  }

  /** What stuck repairs lack. Empty if none does, or if it is too early to tell. */
  public Optional<RoomNeeds> roomNeeds() {
    readClock();
    return moves.roomNeeds();
  }

  /** After this, what an abandoned write has left counts as garbage. */
  public Duration timeToSettle() {
    return leases.timeToSettle();
  }

  public Outlook room(Outlook.Trash trash, long trashBytes) {
    return new Outlook(
        trash,
        trashBytes,
        topology.workers().stream()
            .map(WorkerInfo::getName)
            .filter(name -> roster.isWorking(name) || roster.mayBeBackSoon(name))
            .filter(name -> !topology.draining().contains(name))
            .collect(Collectors.toUnmodifiableSet()));
  }

  /** Whether every worker that is too full for a block has been found so since that moment. */
  public boolean knowsRoomSince(long millis) {
    readClock();
    return working()
        .allMatch(
            name -> roster.space.hasRoom(name) || roster.space.measuredMillis(name) >= millis);
  }

  private Stream<String> working() {
    return topology.workers().stream().map(WorkerInfo::getName).filter(roster::isWorking);
  }

  /** The present moment, for {@link #hasHeardSince}. */
  public long nowMillis() {
    readClock();
    return roster.nowMillis();
  }

  /**
   * Whether every worker has reported since that moment or is silent. Until then, {@link #health}
   * would count the copies of a worker that has just died.
   */
  public boolean hasHeardSince(long millis) {
    long waited = nowMillis() - millis;
    return topology.workers().stream()
        .map(WorkerInfo::getName)
        .allMatch(
            name ->
                roster.status(name) == Status.SILENT
                    || (roster.isLive(name) && roster.quietMillis(name) <= waited));
  }

  /** Empty while bad news may only mean that this leader is new. */
  public Optional<Health> health(LongPredicate hasLiveBytes) {
    boolean settled = nowMillis() >= Vitals.FIRST_CONTACT_MILLIS;
    return Optional.of(
            copies.health(hasLiveBytes).toBuilder()
                .setRepairObstacle(moves.repairObstacle())
                .build())
        .filter(health -> settled || health.getUnderReplicated() + health.getMissing() == 0);
  }

  /** See {@link PeerList#since}. */
  public WorkerList peers(long knownVersion) {
    readClock();
    return peers.since(knownVersion);
  }

  public WorkerList workers(LogFacts log) {
    readClock();
    Departures departures = departures(log);
    WorkerList.Builder list = moves.summary().setBlockSize(settings.blockSize());
    if (!roster.awaitsAny(Vitals.FIRST_CONTACT_MILLIS)) {
      placement.obstacle().ifPresent(list::setWriteObstacle);
    }
    for (WorkerInfo worker : topology.workers()) {
      if (Forgetting.isGone(worker, topology, roster, departures, settings.repairDelay)) {
        continue;
      }
      String name = worker.getName();
      WorkerState.Builder state =
          WorkerState.newBuilder()
              .setWorker(roster.withHints(worker))
              .setCaughtUp(roster.seemsWell(name))
              .setHung(roster.isLive(name) && roster.isHung(name))
              .setAwaited(roster.status(name) == Status.AWAITED)
              .setUnsteady(roster.isUnsteady(name))
              .setLosesLargePackets(healthView.links().losingLargePackets().contains(name))
              .addAllLostDisks(roster.lostDisks(name))
              .setInMaintenance(roster.inMaintenance().contains(name))
              .setMaintenanceLeftMillis(maintenance.leftMillis(name))
              .setIncarnation(roster.incarnation(name))
              .addAllDisks(roster.disks(name))
              .addAllSlowParts(healthView.speeds().slowParts(name))
              .setUsedBytes(roster.space.usedBytes(name))
              .setSpace(roster.space.use(name))
              .setFreeBytes(roster.space.freeBytes(name));
      if (worker.getDraining()) {
        state.setDrain(departures.judge(name, moves.drainOf(name)));
      }
      list.addWorkers(state);
    }
    return list.build();
  }

  private Departures departures(LogFacts log) {
    return new Departures(topology, roster, writes, log);
  }

  /** Why these workers should not stop now. As for {@link #health}, reports must be fresh. */
  public Objections objectionsToStopping(List<String> workers) throws RoostException {
    readClock();
    return new StopCheck(topology, roster, writes).objections(workers);
  }

  /** Puts workers in {@link Maintenance}, unless there are objections to their stopping. */
  public Objections reserve(SetMaintenance order) throws RoostException {
    Objections objections = objectionsToStopping(order.getWorkersList());
    if (objections.getReasonsCount() == 0) {
      maintenance.reserve(order.getWorkersList(), order.getMillis());
    }
    return objections;
  }

  /** See {@link Maintenance#reservations}. */
  public List<SetMaintenance> reservations() {
    readClock();
    return maintenance.reservations();
  }

  /** From now on, only the log says whether these workers are in maintenance. */
  public void release(List<String> workers) {
    readClock();
    maintenance.reserve(workers, 0);
  }

  /** See {@link Waves}. */
  public StopWaves waves(List<String> workers) throws RoostException {
    readClock();
    return Waves.plan(workers, topology, roster);
  }

  /** See {@link Drains#requireEnoughAlive}. */
  public SetDraining checked(SetDraining order) throws RoostException {
    readClock();
    Drains.requireEnoughAlive(order, topology, name -> !commits.isLost(name));
    return order;
  }

  /** Marks the holders that readers should try last. */
  public GroupLocation withHints(GroupLocation location) {
    GroupRecord group = topology.findGroup(location.getGroup());
    if (group == null) {
      return location;
    }
    GroupLocation.Builder hinted = location.toBuilder().clearHolders();
    for (WorkerInfo holder : location.getHoldersList()) {
      String name = holder.getName();
      hinted.addHolders(roster.withHints(holder));
      if (roster.isLive(name) && !roster.isWhole(name, group)) {
        hinted.addIncomplete(name);
      }
    }
    for (StandInLocation.Builder standIn : hinted.getStandInsBuilderList()) {
      standIn.setWorker(roster.withHints(standIn.getWorker()));
    }
    group.getStandInsList().stream()
        .filter(
            standIn ->
                roster.copyOf(standIn, group).filter(copy -> copy.lacking().isEmpty()).isEmpty())
        .map(StandIn::getWorker)
        .distinct()
        .forEach(hinted::addIncomplete);
    return hinted.build();
  }

  public CopyCounts copiesOf(int id) {
    readClock();
    return copies.counts(id);
  }

  /** A stand-in goes by its parts, and hundreds of them ask at once. */
  public Deal dealFor(ManifestRequest request) {
    GroupRecord group = topology.findGroup(request.getGroup());
    return group != null && Topology.isOnlyStandIn(request.getKeeper(), group)
        ? Deal.NONE
        : dealOf(request.getGroup());
  }

  public Deal dealOf(int id) {
    readClock();
    GroupRecord group = topology.findGroup(id);
    return group == null ? Deal.NONE : Deal.of(group, roster, copies);
  }

  /** See {@link Copies#hasStrayOfMissingBlock}. */
  public boolean hasStrayOfMissingBlock() {
    readClock();
    return copies.hasStrayOfMissingBlock();
  }

  /** See {@link WitnessPanel#addresses}. */
  public List<String> witnesses(Set<String> slow) {
    readClock();
    return panel.addresses(slow);
  }

  /** See {@link WitnessPanel#names}. */
  public List<String> witnessNames(List<String> logged) {
    return panel.names(logged);
  }

  private long monotonicNanos() {
    return MILLISECONDS.toNanos(monotonicMillis.getAsLong());
  }

  private void readClock() {
    roster.advance(monotonicMillis.getAsLong());
  }
}
