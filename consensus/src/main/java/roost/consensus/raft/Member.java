package roost.consensus.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.MemberConfig;
import roost.consensus.ReplicatedLog;
import roost.consensus.StateMachine;
import roost.consensus.View;
import roost.consensus.admission.Standing;
import roost.consensus.storage.MemberFolder;
import roost.consensus.storage.RocksStore;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.Software;
import roost.wire.rpc.Nonces;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/**
 * Puts a member's parts together, and runs its threads: one looks after its standing, one tells the
 * application of its role, and one logs proposals.
 */
public final class Member implements ReplicatedLog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration EAGER_TICK = Duration.ofMillis(25);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(2);
  private static final long NOT_LEADING = -1;

  private final MemberFolder folder;
  private final DiskPulse disk;
  private final Replica replica;
  private final Peers peers;
  private final Standing standing;
  private final Engine engine;
  private final Gate gate;
  private final AdmissionDriver driver;
  private final Proposer proposer;
  private final ReadIndex readIndex;
  private final Hearing hearing;
  private final Leadership leadership;
  private final Consumer<Throwable> onFailure;
  private final Software software = Versions.software();
  private final Wakeup tending = new Wakeup();
  private final Wakeup announcing = new Wakeup();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile boolean closed;
  private long announcedTerm = NOT_LEADING;

  private interface Chore {
    void run() throws IOException, InterruptedException;
  }

  /**
   * Opens the folder.
   *
   * @param onFailure told if the member can't go on, as when its disk or its state machine fails
   */
  public Member(
      MemberConfig config,
      Rpc rpc,
      StateMachine machine,
      Leadership leadership,
      Limits limits,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.leadership = leadership;
    this.onFailure = onFailure;
    folder = MemberFolder.open(config.folder(), config.addressesByName().keySet());
    try {
      RocksStore.loadLibrary(folder.scratch());
      replica = new Replica(machine, new RocksStore(folder.current().state(), this::fail));
    } catch (IOException e) {
      folder.close();
      throw e;
    }
    disk = DiskPulse.of(folder.scratch());
    peers = new Peers(config, rpc, replica::roster);
    standing = new Standing(config.name(), ByteBuffer.wrap(Nonces.next()).getLong());
    engine = new Engine(folder, replica, peers, standing, limits, new Events());
    gate = new Gate(peers, standing, replica, engine);
    proposer = new Proposer(peers, engine);
    driver = new AdmissionDriver(peers, standing, replica, engine, gate, proposer);
    readIndex = new ReadIndex(peers, engine);
    hearing = new Hearing(peers, engine, rpc);
  }

  /** Loads the state and begins to take part. Closes the member if it can't. */
  public void start(RpcServer server) throws IOException {
    try {
      engine.start();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    Membership membership = new Membership(peers, engine, proposer, driver);
    server.handle(MemberMethods.STATUS, _ -> status());
    server.handle(MemberMethods.RECOVER, membership::recover);
    server.handle(MemberMethods.REPLACE, membership::replace);
    server.handle(MemberMethods.MOVED, _ -> membership.moved(server.clientConnections()));
    server.handle(MemberMethods.JOIN, membership::join);
    server.handle(MemberMethods.VOTE, gate::vote);
    server.handle(MemberMethods.APPEND, gate::append);
    server.handle(MemberMethods.READ_INDEX, readIndex::serve);
    List.of(MemberMethods.VOTE, MemberMethods.APPEND, MemberMethods.READ_INDEX)
        .forEach(server::putFirst);
    List.of(MemberMethods.HEARS_QUORUM, MemberMethods.JOIN, MemberMethods.SNAPSHOT)
        .forEach(server::reserveFor);
    server.handle(MemberMethods.HEARS_QUORUM, _ -> hearing.hearsQuorum());
    server.stream(
        MemberMethods.SNAPSHOT,
        new SnapshotReceiver(peers, gate, replica, folder.scratch(), this::fail)::receive);
    server.stream(MemberMethods.BACKUP, (_, exchange) -> StatePages.send(this, exchange));
    disk.start(() -> closed);
    hearing.start();
    repeat("admission", this::tend);
    repeat("leadership", this::announce);
    repeat("proposer", () -> proposer.logQueued(TICK));
  }

  private void repeat(String name, Chore chore) {
    Runnable loop =
        () -> {
          try {
            while (!closed) {
              chore.run();
            }
          } catch (IOException | InterruptedException | RuntimeException e) {
            fail(e);
          }
        };
    threads.add(Thread.ofPlatform().daemon().name(peers.self() + "-" + name).start(loop));
  }

  private void tend() throws IOException, InterruptedException {
    if (!engine.with(Ratis::alive)) {
      throw new IOException("Ratis has closed itself, after an error that it logged");
    }
    boolean wasVoter = standing.voter();
    try {
      engine.with(
          ratis -> {
            ratis.watchElections();
            if (gate.lag().isLong() && followsALeader()) {
              ratis.candidacy().isBehindItsLeader();
            }
            return ratis.stepDownIfStuck(LONGEST_SILENCE);
          });
      driver.step();
    } catch (IOException e) {
      LOG.debug("{} will try again: {}", peers.self(), e.toString());
    }
    if (standing.voter() != wasVoter) {
      announcing.signal();
    }
    tending.await(standing.voter() ? TICK : EAGER_TICK);
  }

  private void announce() throws InterruptedException {
    Role role = engine.role();
    announce(standing.voter() && role.proof() != null ? role.term() : NOT_LEADING);
    announcing.await(TICK);
  }

  private void announce(long term) {
    if (announcedTerm != term && announcedTerm != NOT_LEADING) {
      LOG.info("{} no longer leads", peers.self());
      leadership.follow();
    }
    if (announcedTerm != term && term != NOT_LEADING) {
      LOG.info("{} leads in term {}", peers.self(), term);
      leadership.lead(term);
    }
    announcedTerm = term;
  }

  private void fail(Throwable cause) {
    if (!closed) {
      onFailure.accept(cause);
    }
  }

  /** One that could not log the next entry has not caught up, though it may lack none. */
  public MemberStatus status() throws IOException {
    MemberStatus.Builder status = driver.status().toBuilder().setSoftware(software);
    disk.trouble(System.nanoTime())
        .or(hearing::trouble)
        .ifPresent(why -> status.setCaughtUp(false).setWaitingFor(why));
    return status.build();
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] command, LongConsumer onMajority) {
    if (command.length > RatisSettings.MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new RoostException(
              ErrorCode.INVALID,
              "A metadata change of %d bytes is over the limit of %d. Nothing was changed. Split it up."
                  .formatted(command.length, RatisSettings.MAX_COMMAND_BYTES)));
    }
    return standing.voter()
        ? proposer.propose(Replica.entry(command), onMajority)
        : CompletableFuture.failedFuture(notLeader());
  }

  @Override
  public View.Snapshot readLatest() throws RoostException {
    if (gate.lag().delaysReads() && followsALeader()) {
      throw notLeader();
    }
    try {
      if (standing.voter() && replica.awaitApplied(readIndex.find(), ReadIndex.PATIENCE)) {
        return replica.snapshot();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.debug("{} has no read index: {}", peers.self(), e.getMessage());
    }
    throw notLeader();
  }

  private boolean followsALeader() {
    String leader = engine.role().leader();
    return !leader.isEmpty() && !leader.equals(peers.self());
  }

  @Override
  public void awaitFollowers() throws InterruptedException {
    LeaderProof proof = engine.role().proof();
    if (proof != null) {
      proof.awaitQuorumKeepingUp(LONGEST_SILENCE);
    }
  }

  @Override
  public View.Snapshot readLocal() {
    return replica.snapshot();
  }

  @Override
  public long lastRecovery() {
    return engine.history().lastRecovery();
  }

  @Override
  public RoostException notLeader() {
    return driver.notLeader();
  }

  /** A leader is told to follow before the state closes. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    proposer.stop();
    hearing.close();
    tending.signal();
    announcing.signal();
    try (folder;
        replica) {
      engine.close();
      for (Thread thread : threads) {
        thread.join();
      }
      announce(NOT_LEADING);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private final class Events implements Engine.Listener {
    @Override
    public void roleChanged() {
      tending.signal();
      announcing.signal();
    }

    @Override
    public void failed(Throwable cause) {
      fail(cause);
    }
  }
}
