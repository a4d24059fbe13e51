package roost.meta.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import roost.consensus.View;
import roost.meta.blocks.Catalog;
import roost.meta.cluster.Trust;
import roost.meta.jobs.JobRecords;
import roost.meta.leader.Controller;
import roost.meta.leader.RepairPurges;
import roost.meta.leader.Shortage;
import roost.meta.leader.Turnover;
import roost.meta.liveness.LogFacts;
import roost.meta.loss.LossWatch;
import roost.meta.namespace.FolderTotals;
import roost.meta.repair.RoomNeeds;
import roost.meta.state.MetaState;
import roost.scheduler.space.Outlook;
import roost.wire.RoostException;
import roost.wire.access.RevocationLists;
import roost.wire.health.HealthView;
import roost.wire.health.Vitals;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupStep;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.Reply;
import roost.wire.proto.Revocations;
import roost.wire.proto.RoomReply;
import roost.wire.proto.RoomRequest;
import roost.wire.proto.StandIn;
import roost.wire.proto.StandInChange;
import roost.wire.proto.Upkeep;
import roost.wire.rpc.Rpc;

/** One spell as leader: the lock around its controller, and its background threads. */
final class Term implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Term.class);

  private static final int LOSS_ENTRIES_PER_TICK = 4;
  private static final int COUNTED_PER_ENTRY = 5000;

  /** How often a request that waits for heartbeats looks again. Each look costs O(workers). */
  private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

  /** Less than a caller waits for one member, so that it hears why. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration BETWEEN_LOOKS_FOR_LOSSES = Duration.ofSeconds(5);
  private static final Duration WITNESS_PATIENCE = Duration.ofSeconds(10);

  /** A call into the controller. */
  interface Call<R, E extends Exception> {
    R on(Controller controller) throws E;
  }

  private interface Chore {
    /** Returns whether there is more to do at once. */
    boolean run() throws IOException, InterruptedException;
  }

  private final Controller controller;
  private final LossWatch losses;
  private final Runnable onTick;
  private final Proposer proposer;
  private final ReapBudget reapBudget = new ReapBudget();
  private final Rpc rpc;
  private final Witnesses witnesses;
  private final Saves saves;
  private final Holds holds;
  private final Publications publications;
  private final TrashCollector trash;
  private final RepairPurges repairPurges;
  private final KeptMender mender;

  private final ReentrantLock lock = new ReentrantLock();
  private final CountDownLatch over = new CountDownLatch(1);

  /** What a job holds that has asked for room since the trash was last looked at. */
  private final AtomicReference<OptionalLong> stuckJobBytes =
      new AtomicReference<>(OptionalLong.empty());

  private volatile Outlook room = Outlook.unknown(Outlook.Trash.MAY_GIVE);

  private Trust announcedTrust = Trust.NORMAL;

  Term(Controller controller, LossWatch losses, Proposer proposer, Rpc rpc, Runnable onTick) {
    this.rpc = rpc;
    this.witnesses = new Witnesses(rpc);
    this.losses = losses;
    this.onTick = onTick;
    this.controller = controller;
    this.proposer = proposer;
    this.holds = new Holds(proposer.state(), proposer.clock());
    this.saves = new Saves(this, proposer);
    this.publications = new Publications(this, proposer.log());
    this.trash = new TrashCollector(proposer, losses);
    mender = new KeptMender(this, proposer, new Turnover(controller.settings().repairDelay()));
    repairPurges = new RepairPurges(controller.timeToSettle());
  }

  void start() {
    Thread.ofPlatform()
        .daemon()
        .name("meta-mender")
        .start(() -> repeat(this::mendKept, BETWEEN_LOOKS_FOR_LOSSES));

    Thread.ofPlatform().daemon().name("meta-upkeep").start(() -> repeat(this::upkeep));
    Thread.ofPlatform().daemon().name("meta-health").start(() -> repeat(this::weighHealth));
    Thread.ofPlatform().daemon().name("meta-reaper").start(() -> repeat(this::reap));
    Thread.ofPlatform().daemon().name("meta-trash").start(() -> repeat(this::collectTrash));
    Thread.ofPlatform().daemon().name("meta-repair-room").start(() -> repeat(this::purgeForRepair));
    Thread.ofPlatform()
        .daemon()
        .name("meta-pings")
        .start(() -> repeat(this::ping, HealthView.PING_INTERVAL));
  }

  HealthView healthView() {
    return controller.healthView();
  }

  Holds holds() {
    return holds;
  }

  Saves saves() {
    return saves;
  }

  Publications publications() {
    return publications;
  }

  LossWatch losses() {
    return losses;
  }

  <R, E extends Exception> R call(Call<R, E> call) throws E {
    lock.lock();
    try {
      return call.on(controller);
    } finally {
      lock.unlock();
    }
  }

  void run(Consumer<Controller> action) {
    lock.lock();
    try {
      action.accept(controller);
    } finally {
      lock.unlock();
    }
  }

  /** Reads the log under the lock, so that no report counts before the loss that it has shown. */
  <R> R callWithLog(BiFunction<Controller, LogFacts, R> call) throws RoostException {
    return call(leader -> call.apply(leader, logFacts()));
  }

  /** Returns false if the time is up, or the term is over, before the condition holds. */
  boolean await(Predicate<Controller> condition) throws InterruptedException {
    long start = System.nanoTime();
    while (!call(condition::test)) {
      if (System.nanoTime() - start > PATIENCE.toNanos() || !rest(LOOK_AGAIN)) {
        return false;
      }
    }
    return true;
  }

  /** Waits until each worker has reported anew, or is silent. */
  void awaitFreshReports() throws RoostException, InterruptedException {
    awaitReportsNewerThan(0);
  }

  /** The same for a question that was asked this long ago. */
  void awaitReportsNewerThan(long ageMillis) throws RoostException, InterruptedException {
    long asked = call(Controller::nowMillis) - ageMillis;
    if (!await(leader -> leader.hasHeardSince(asked))) {
      throw stillListening();
    }
  }

  /**
   * See {@link Proposer.Entrance}. A command waits while the log may lack changes that it needs.
   */
  List<Long> unsafeAmong(Command command, Set<Long> blocks) throws RoostException {
    List<Long> unsafe =
        blocks.isEmpty()
            ? List.of()
            : call(leader -> leader.unsafeAmong(blocks)).orElseThrow(Term::stillListening);
    if (losses.holdsBack(command, () -> call(Controller::isReadyToPlace))) {
      throw stillListening();
    }
    return unsafe;
  }

  /** Comes before a change is acknowledged. See {@link Witnesses}. */
  void awaitWitness() throws RoostException, InterruptedException {
    long index = proposer.state().lastIndex();
    long start = System.nanoTime();
    while (!tryWitnesses(index)) {
      if (!losses.mayInsistOnWitnesses()) {
        witnesses.countUnwitnessed();
        return;
      }
      if (System.nanoTime() - start > WITNESS_PATIENCE.toNanos() || !rest(LOOK_AGAIN)) {
        witnesses.countUnwitnessed();
        throw new RoostException(
            ErrorCode.OUTCOME_UNKNOWN,
            "A change counts only once a worker has recorded it, and none has. Start a worker");
      }
    }
  }

  /** So that a right that has just been taken away stays so, even if the log is lost at once. */
  void entrustRevocations() throws InterruptedException {
    MetaState state = proposer.state();
    Revocations list = state.revocations();
    if (witnesses.lack(list)) {
      Set<String> slow = witnesses.slow();
      witnesses.entrust(
          call(leader -> leader.witnesses(slow)),
          losses.applied().toBuilder()
              .setRevocations(RevocationLists.inFormat(list, state.activeFormat()))
              .build());
    }
  }

  /** Asks one panel of witnesses. Returns whether any worker has synced this index. */
  boolean tryWitnesses(long index) throws InterruptedException {
    Set<String> slow = witnesses.slow();
    // The panel comes first, since a member's report may have shown a loss.
    List<String> panel = call(leader -> leader.witnesses(slow));
    AppliedIndex applied = losses.applied();
    return witnesses.awaitSync(panel, applied, Math.min(index, applied.getIndex()))
        && applied.getIndex() >= index;
  }

  /** Returns whether the sender should witness the index in the reply. */
  boolean hearWitness(Heartbeat beat, HeartbeatReply told) {
    boolean isOurs =
        beat.getReign() == told.getReign() && beat.getSyncedIndex() <= told.getAppliedIndex();
    return witnesses.hear(isOurs ? beat.getSyncedIndex() : 0);
  }

  /** Given a save's place in Raft's log, calls the witnesses while the entry is being applied. */
  LongConsumer earlyWitnesses() {
    Set<String> slow = witnesses.slow();
    List<String> panel = call(leader -> leader.witnesses(slow));
    LongFunction<AppliedIndex> forecast = losses.forecast();
    return index -> witnesses.foretell(panel, forecast.apply(index));
  }

  String failingChore() {
    return proposer.rehearsals().failingChore();
  }

  long unwitnessedSaves() {
    return witnesses.unwitnessed();
  }

  void noteWrite() {
    trash.noteWrite();
  }

  void noteStuckJob(long heldBytes) {
    stuckJobBytes.set(OptionalLong.of(heldBytes));
  }

  /** As of a moment ago. It takes no lock. */
  Outlook room() {
    return room;
  }

  RoomReply makeRoom(RoomRequest request) throws RoostException, InterruptedException {
    long began = call(Controller::nowMillis) - request.getWaitedMillis();
    if (call(Controller::nowMillis) < Vitals.FIRST_CONTACT_MILLIS) {
      awaitFreshReports();
    }
    if (!await(leader -> leader.knowsRoomSince(began))) {
      return RoomReply.newBuilder().setComing(true).build();
    }
    trash.noteWrite();
    collectTrash();
    return RoomReply.newBuilder()
        .setComing(trash.outlook(call(Controller::nowMillis)) == Outlook.Trash.GIVING)
        .build();
  }

  /** It makes the caller ask again, and here: a worker's reports must not lose the leader. */
  static RoostException stillListening() {
    return RoostException.heldBack("The metadata leader is still waiting to hear from the workers");
  }

  private boolean upkeep() throws RoostException, InterruptedException {
    logLosses();
    onTick.run();
    Optional<Upkeep> work = callWithLog(Controller::upkeep);

    if (work.isPresent()) {
      work.get().getStepsList().forEach(this::log);
      work.get().getForgetWorkersMap().keySet().forEach(name -> LOG.info("Forgetting {}", name));
      work.get()
          .getEndMaintenanceMap()
          .keySet()
          .forEach(name -> LOG.warn("The maintenance of {} has run out", name));
      proposer.await(Command.newBuilder().setUpkeep(work.get()));
    }
    return false;
  }

  private void logLosses() throws RoostException, InterruptedException {
    for (int logged = 0; logged < LOSS_ENTRIES_PER_TICK; logged++) {
      Optional<Command.Builder> due = dueForLosses();
      if (due.isEmpty() || proposer.await(due.get()).hasFailure()) {
        break;
      }
      losses.logged(due.get());
    }
    Trust trust = logFacts().trust();
    if (trust != announcedTrust && !trust.deletionObstacle().isEmpty()) {
      LOG.error("Trust in the metadata is now {}. {}", trust, trust.deletionObstacle());
    } else if (trust != announcedTrust) {
      LOG.info("Trust in the metadata is now {}", trust);
    }
    announcedTrust = trust;
  }

  private Optional<Command.Builder> dueForLosses() throws RoostException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      return call(leader -> losses.due(snapshot, leader));
    }
  }

  private LogFacts logFacts() throws RoostException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      return LogFacts.of(snapshot, losses.trustIn(snapshot));
    }
  }

  private boolean mendKept() throws RoostException, InterruptedException {
    mender.look();
    return false;
  }

  /**
   * It logs nothing, since an outage must be known within seconds, and an entry may take longer.
   */
  private boolean weighHealth() {
    call(Controller::weighHealth).forEach(LOG::info);
    return false;
  }

  private boolean ping() {
    controller.pingOverdue(rpc::silence);
    return false;
  }

  private boolean reap() throws RoostException, InterruptedException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      if (!MetaState.hasGarbage(snapshot)
          && !new JobRecords(snapshot).hasOverdueNames(proposer.clock().millis())
          && FolderTotals.areComplete(snapshot)) {
        return false;
      }
    }
    long start = System.nanoTime();
    Reply reply =
        proposer.await(
            Command.newBuilder()
                .setUpkeep(
                    Upkeep.newBuilder()
                        .setReap(reapBudget.next())
                        .setRecordFreed(true)
                        .setCount(COUNTED_PER_ENTRY)));
    reapBudget.took(Duration.ofNanos(System.nanoTime() - start));
    return !reply.hasFailure();
  }

  private boolean collectTrash() throws RoostException, InterruptedException {
    UploadService.abortAbandoned(proposer, losses);
    Shortage shortage = shortage();
    long now = call(Controller::nowMillis);
    boolean more = trash.collect(shortage, now);
    Outlook.Trash outlook = trash.outlook(now);
    long trashBytes = trash.mostBytes(now);
    room = call(leader -> leader.room(outlook, trashBytes));
    return more;
  }

  private Shortage shortage() throws RoostException {
    OptionalLong held = stuckJobBytes.getAndSet(OptionalLong.empty());
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      LongPredicate live = new Catalog(snapshot)::hasLiveBytes;
      return call(
          leader ->
              held.isPresent()
                  ? leader.shortageOfJob(held.getAsLong(), live)
                  : leader.shortage(live));
    }
  }

  /** A look reads the whole trash, so this has a thread of its own. */
  private boolean purgeForRepair() throws IOException, InterruptedException {
    long now = call(Controller::nowMillis);
    Optional<RoomNeeds> needs =
        repairPurges.isLookDue(logFacts(), now) ? call(Controller::roomNeeds) : Optional.empty();
    if (needs.isPresent()) {
      List<RemovedPart> removals;
      try (View.Snapshot snapshot = proposer.log().readLatest()) {
        removals = repairPurges.look(snapshot, needs.get(), now);
      }
      if (call(Controller::roomNeeds).filter(later -> later.include(needs.get())).isPresent()) {
        trash.purgeForRepair(removals);
      }
    }
    return false;
  }

  private void repeat(Chore chore) {
    repeat(chore, Controller.TICK);
  }

  private void repeat(Chore chore, Duration period) {
    ChoreFailures failures = new ChoreFailures();
    try {
      boolean more = false;
      while (rest(more ? Duration.ZERO : period)) {
        more = false;
        try {
          more = chore.run();
        } catch (RoostException e) {
          LOG.atLevel(failures.deservesWarning(e, System.nanoTime()) ? Level.WARN : Level.DEBUG)
              .log("Background work was refused, and will be tried again: {}", e.getMessage());
        } catch (IOException | RuntimeException e) {
          LOG.error("Background work failed, and will be tried again", e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false if the term is over. */
  private boolean rest(Duration time) throws InterruptedException {
    return !over.await(time.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void log(GroupStep step) {
    if (step.hasStandIns()) {
      StandInChange change = step.getStandIns();
      LOG.info(
          "Group {}: of its {} parts, {} get a stand-in and {} lose one: {}",
          step.getGroup(),
          change.getParts(),
          change.getAddCount(),
          change.getDropCount(),
          Stream.concat(change.getAddList().stream(), change.getDropList().stream())
              .map(StandIn::getWorker)
              .distinct()
              .toList());
    } else if (!step.getLeaving().isEmpty()) {
      LOG.info("Group {}: {} replaces {}", step.getGroup(), step.getJoining(), step.getLeaving());
    } else if (step.getReleaseStandbys()) {
      LOG.info("Group {}: its holders are whole, so its standbys leave", step.getGroup());
    } else if (step.getJoining().isEmpty()) {
      LOG.info("Group {}: the move is cancelled", step.getGroup());
    } else if (step.getRelieving().isEmpty() && call(leader -> leader.isHurried(step.getGroup()))) {
      LOG.info(
          "Group {}: {} copies it at once, since a job or an upload waits",
          step.getGroup(),
          step.getJoining());
    } else {
      String cause = step.getRelieving().isEmpty() ? "repair" : "relieve " + step.getRelieving();
      LOG.info("Group {}: {} starts to copy it, to {}", step.getGroup(), step.getJoining(), cause);
    }
  }

  @Override
  public void close() {
    over.countDown();
  }
}
