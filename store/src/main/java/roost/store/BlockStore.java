package roost.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.client.read.HolderReader;
import roost.folders.SpaceLedger;
import roost.store.cache.FetchService;
import roost.store.disk.Disk;
import roost.store.disk.LocalWorker;
import roost.store.read.ReadGuard;
import roost.store.read.ReadService;
import roost.store.reconcile.Reconciler;
import roost.store.reconcile.Scrubber;
import roost.store.write.WriteService;
import roost.throttle.Throttle;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.RevocationLists;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.RegisterWorker;
import roost.wire.proto.Registration;
import roost.wire.proto.Reply;
import roost.wire.proto.Revocations;
import roost.wire.proto.SpaceUse;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Nonces;
import roost.wire.rpc.RpcServer;

/** A worker's blocks: joins the cluster, and wires up writes, reads, the cache and repair. */
public final class BlockStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockStore.class);
  private static final Duration CHORE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FIRST_SCRUB = Duration.ofSeconds(30);
  private static final Duration BETWEEN_SCRUBS = Duration.ofMinutes(10);

  private interface Chore {
    void run() throws IOException, InterruptedException;
  }

  private final LocalWorker localWorker;
  private final DiskSet disks;
  private final RpcServer server;
  private final String clusterId;
  private final long incarnation;
  private final IdMemory ids;
  private final HangCheck hangs;
  private final ThreadTurns turns;
  private final Heartbeats heartbeats;
  private final Reconciler reconciler;
  private final WriteService writes;
  private final Map<Scrubber, DiskSpeed> diskSpeeds = new LinkedHashMap<>();

  /** The first samples are of code that is not compiled yet. */
  private final Speedometer coreSpeed = new Speedometer(Speedometer.MOST_SAMPLES);

  private final ReadGuard guard;
  private final ReadService reads;
  private final FetchService fetches;
  private final ThreadFactory loops =
      Thread.ofVirtual().uncaughtExceptionHandler(this::onDeathOfLoop).factory();
  private final ExecutorService chores = Executors.newThreadPerTaskExecutor(loops);

  /** A platform thread, so that busy connections can't make this worker look dead. */
  private final Thread heartbeatThread;

  private final CoreWaits coreWaits =
      new CoreWaits(Path.of("/proc"), Runtime.getRuntime().availableProcessors());
  private final Thread coreWaitsThread =
      Thread.ofPlatform().daemon().name("core-waits").unstarted(coreWaits::run);

  private final AtomicBoolean isWitnessing = new AtomicBoolean();
  private volatile SpaceUse use = SpaceUse.getDefaultInstance();
  private volatile long keptInUseBytes;
  private volatile long freeBytes;
  private volatile long scatteredBytes;
  private volatile OptionalLong garbageBytes = OptionalLong.empty();
  private volatile HeartbeatReply lastReply = HeartbeatReply.getDefaultInstance();

  private volatile long measuredAt;
  private volatile long capacityBytes;

  private BlockStore(
      LocalWorker localWorker,
      DiskSet disks,
      RpcServer server,
      Registration registration,
      MetaClient meta)
      throws IOException {
    this.localWorker = localWorker;
    this.disks = disks;
    this.server = server;
    turns = new ThreadTurns(CHORE_INTERVAL, server::hasReadWithin, System.nanoTime());
    clusterId = registration.getClusterId();
    incarnation = registration.getIncarnation();
    ids =
        new IdMemory(localWorker.folder().disks(), localWorker.disk(), registration.getErasList());
    List<DeviceWrites> devices = new ArrayList<>();
    for (Path folder : localWorker.folder().disks()) {
      devices.add(DeviceWrites.under(folder));
    }
    hangs =
        new HangCheck(
            now -> localWorker.disk().isHung(now) || disks.isHung(now), devices, System.nanoTime());
    HolderReader holders = new HolderReader(meta.rpc(), localWorker.throttle());
    heartbeats = new Heartbeats(meta, this::report, this::obey);
    reconciler =
        new Reconciler(
            localWorker,
            registration.getClusterId(),
            meta,
            holders,
            () -> freeBytes,
            heartbeats::hurry,
            loops);
    reconciler
        .scrubbers()
        .forEach(
            disk -> diskSpeeds.put(disk, new DiskSpeed(localWorker.throttle().on(disk.disk()))));
    writes = new WriteService(localWorker, meta, incarnation, ids, reconciler::written);
    guard = new ReadGuard(meta);
    reads = new ReadService(localWorker, reconciler::suspect);
    fetches = new FetchService(localWorker, meta, reads, holders);
    heartbeatThread =
        Thread.ofPlatform()
            .daemon()
            .name("heartbeat")
            .uncaughtExceptionHandler(this::onDeathOfLoop)
            .unstarted(heartbeats::run);
  }

  /** Waits for the metadata service, however long that takes, and adds handlers to the server. */
  public static BlockStore start(
      WorkerInfo self, DiskSet disks, RpcServer server, MetaClient meta, Throttle throttle)
      throws IOException {
    return start(new LocalWorker(self, disks.folder(), new Disk(), throttle), disks, server, meta);
  }

  static BlockStore start(LocalWorker localWorker, DiskSet disks, RpcServer server, MetaClient meta)
      throws IOException {
    Registration registration =
        register(disks.registration().setWorker(localWorker.self()).build(), meta);
    disks.join(registration.getClusterId());
    BlockStore store = new BlockStore(localWorker, disks, server, registration, meta);
    store.serve();
    return store;
  }

  /** Counts this worker's starts. */
  public long incarnation() {
    return incarnation;
  }

  /** What would give way in it counts as free, so it never counts against a write. */
  public SpaceLedger ledger() {
    return localWorker.ledger();
  }

  /**
   * Completes if one of the store's loops dies, another process takes this worker's name, or new
   * files take the ids of its bytes. The node must then stop.
   */
  public CompletableFuture<RoostException> fenced() {
    return heartbeats.fenced();
  }

  /** Verifies the blocks that the scrubbers have not yet reached in their current passes. */
  void scrub() throws IOException, InterruptedException {
    for (Scrubber scrubber : reconciler.scrubbers()) {
      scrubber.finishPass();
    }
  }

  private static Registration register(RegisterWorker register, MetaClient meta)
      throws IOException {
    // One command id for all tries: a first one that landed late would fence this very process.
    Command command =
        Command.newBuilder()
            .setId(ByteString.copyFrom(Nonces.next()))
            .setRegisterWorker(register)
            .build();
    while (true) {
      Reply reply;
      try {
        reply = meta.call(MetaMethods.MUTATE, command);
      } catch (RoostException e) {
        if (e.code() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        LOG.warn("Still waiting to register: {}", e.getMessage());
        LockSupport.parkNanos(CHORE_INTERVAL.toNanos());
        continue;
      }
      if (reply.hasFailure()) {
        throw new RoostException(reply.getFailure());
      }
      return reply.getRegistration();
    }
  }

  private void serve() {
    server.security().followRevocations(guard::revocations, guard::isStillWithdrawn);
    writes.serveOn(server);
    reads.serveOn(server, guard);
    fetches.serveOn(server, guard);
    reconciler.serveOn(server);
    server.handle(StoreMethods.WITNESS, this::witness);
    server.reserveFor(StoreMethods.WITNESS);
  }

  private Empty witness(AppliedIndex applied) throws IOException {
    if (!applied.getClusterId().equals(clusterId)) {
      throw new RoostException(ErrorCode.DENIED, "This worker belongs to another cluster");
    }
    if (applied.hasRevocations()) {
      ids.remember(applied.getRevocations());
    }
    ids.witness(applied.getIndex(), applied.getReign());
    return Empty.getDefaultInstance();
  }

  /** Call it once the server runs: from the first report on, this worker's copies count. */
  public void startReporting() throws IOException {
    measureFreeSpace();
    heartbeats.beat();
    reconciler.adoptFolders();
    heartbeatThread.start();
    coreWaitsThread.start();
    repeat(Duration.ZERO, CHORE_INTERVAL, turns::take);
    repeat(CHORE_INTERVAL, CHORE_INTERVAL, this::measureFreeSpace);
    repeat(Duration.ZERO, CHORE_INTERVAL, ids::refresh);
    repeat(CHORE_INTERVAL, CHORE_INTERVAL, () -> writes.endSessionsOfLostMembers(CHORE_INTERVAL));
    repeat(CHORE_INTERVAL, CHORE_INTERVAL, fetches::trimCache);
    repeat(CHORE_INTERVAL, CHORE_INTERVAL, fetches::sweepCache);
    repeat(CHORE_INTERVAL, CHORE_INTERVAL, this::measureSpeeds);
    repeat(FIRST_SCRUB, BETWEEN_SCRUBS, reconciler::adoptFolders);
    reconciler.scrubbers().forEach(each -> repeat(FIRST_SCRUB, BETWEEN_SCRUBS, each::finishPass));
  }

  private void measureSpeeds() {
    long now = System.nanoTime();
    coreSpeed.add(Speedometer.sampleCore(), now);
    diskSpeeds.values().forEach(speed -> speed.sample(now));
  }

  private void measureFreeSpace() throws IOException {
    long start = System.nanoTime();
    // First, so that bytes which are being freed count twice rather than not at all.
    OptionalLong garbage = reconciler.garbageBytes();
    SpaceLedger ledger = ledger();
    long evictableBytes = ledger.evictableBytes();
    localWorker.disk().run(() -> localWorker.turns().passOverCrowded(ledger));
    List<SpaceLedger.Gauge> gauges = localWorker.disk().call(ledger::measure);
    capacityBytes = gauges.stream().mapToLong(SpaceLedger.Gauge::totalBytes).sum();
    freeBytes = gauges.stream().mapToLong(SpaceLedger.Gauge::freeBytes).sum() + evictableBytes;
    keptInUseBytes = ledger.bytes(SpaceLedger.Kind.KEPT_IN_USE);
    use = ledger.use();
    scatteredBytes =
        gauges.stream()
            .mapToLong(gauge -> Math.min(gauge.freeBytes(), lastReply.getRepairReserveBytes()))
            .sorted()
            .limit(gauges.size() - 1L)
            .sum();
    garbageBytes = garbage;
    measuredAt = start;
  }

  private Heartbeat report() {
    long now = System.nanoTime();
    turns.advance(now);
    String whyHung =
        hangs
            .evidence(now)
            .orElse(turns.haveStopped() ? "its connections' threads get no turn" : "");
    boolean hung = !whyHung.isEmpty();
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setWorker(localWorker.self().getName())
            .setIncarnation(incarnation)
            // Before the bytes, which are then no older than it says.
            .setFreeAgeMillis(Duration.ofNanos(now - measuredAt).toMillis())
            // A hung disk offers no room, so that new blocks go elsewhere.
            .setFreeBytes(hung ? 0 : freeBytes)
            .setHung(hung)
            .setWhyHung(whyHung)
            .setOverloaded(turns.areLate())
            .setRevokedIndex(guard.revocations().getIndex())
            .setMovedIndex(guard.revocations().getMoved())
            .setKeptInUseBytes(keptInUseBytes)
            .setScatteredBytes(scatteredBytes)
            .setSpace(use)
            .setCoreSpeed(coreSpeed.speed())
            .setCapacityBytes(capacityBytes)
            .addAllLostDisks(disks.lost())
            .addAllOpenBlocks(writes.openBlocks());
    diskSpeeds.forEach((disk, speed) -> heartbeat.addDisks(speed.addTo(disk.report())));
    garbageBytes.ifPresent(heartbeat::setGarbageBytes);
    coreWaits.report(heartbeat);
    reconciler.report(heartbeat);
    localWorker.throttle().reportLinks(heartbeat);
    ids.report(heartbeat);
    ids.known().beyond(revocationsAsTold()).ifPresent(heartbeat::setRemembered);
    return heartbeat.build();
  }

  private Revocations revocationsAsTold() {
    return RevocationLists.inFormat(guard.revocations(), lastReply.getActiveFormat());
  }

  private void obey(HeartbeatReply reply) {
    try {
      ids.known().learn(reply.getHorizon(), reply.getErasList());
      ids.known().learnApplied(reply.getAppliedIndex(), reply.getReign());
    } catch (RoostException clash) {
      LOG.error("{}", clash.getMessage());
      fenced().complete(clash);
      return;
    }
    lastReply = reply;
    guard.hear(reply, ids.known().revocations());
    localWorker.throttle().obey(reply);
    ids.known().learnRevocations(revocationsAsTold());
    reconciler.assign(reply.getAssignmentsList(), reply.getRepairReserveBytes());
    writes.retireSealed(reply.getSealedBlocksList());
    if (reply.getShunned()) {
      writes.breakOffSessions();
    }
    if (reply.getWantsWitness() && !isWitnessing.getAndSet(true)) {
      loops.newThread(() -> witnessAndReport(reply)).start();
    }
  }

  private void witnessAndReport(HeartbeatReply reply) {
    try {
      ids.witness(reply.getAppliedIndex(), reply.getReign());
      heartbeats.hurry();
    } catch (IOException e) {
      LOG.warn("This worker can't witness the metadata's changes: {}", e.getMessage());
    } finally {
      isWitnessing.set(false);
    }
  }

  /** Without that loop the worker would live on, and seem to look after its copies. */
  private void onDeathOfLoop(Thread thread, Throwable error) {
    fenced()
        .complete(
            new RoostException(ErrorCode.INTERNAL, "The block store has failed: " + error, error));
    LOG.error("Thread {} failed", thread, error);
  }

  private void repeat(Duration first, Duration pause, Chore chore) {
    chores.execute(
        () -> {
          try {
            for (Thread.sleep(first); ; Thread.sleep(pause)) {
              try {
                chore.run();
              } catch (IOException | RuntimeException e) {
                LOG.warn("Background work failed, and will run again: {}", e.toString());
              }
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Stops the background work. Sessions end when the caller closes its server. */
  @Override
  public void close() {
    localWorker.disk().close();
    heartbeatThread.interrupt();
    coreWaitsThread.interrupt();
    chores.shutdownNow();
    reconciler.close();
    chores.close();
  }
}
