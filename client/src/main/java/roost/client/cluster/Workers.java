package roost.client.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RoomRequest;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/** The cluster's workers as last heard of, and which one is the client's own. Thread-safe. */
public final class Workers {
  private static final long FRESH_NANOS = Duration.ofMillis(500).toNanos();
  private static final long USABLE_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * A long list is not asked for again at once, or hundreds of clients that lose a worker together
   * swamp the leader: 4.6 s for 600 workers. See journal/real-machines.md.
   */
  private static final long NANOS_PER_WORKER = Duration.ofMillis(8).toNanos();

  private static final int FEW_WORKERS = 30;

  private record Snapshot(WorkerList list, @Nullable WorkerInfo own, long takenNanos) {}

  private final MetaClient meta;
  private final @Nullable String node;
  private final @Nullable WorkerInfo self;
  private final ReentrantLock asking = new ReentrantLock();
  private volatile @Nullable Snapshot snapshot;
  private volatile long forgottenNanos = System.nanoTime();

  private Workers(MetaClient meta, @Nullable String node, @Nullable WorkerInfo self) {
    this.meta = meta;
    this.node = node;
    this.self = self;
  }

  /** For a client whose own worker has this name, or else this host's name as its machine label. */
  public static Workers near(MetaClient meta, @Nullable String node) {
    return new Workers(meta, node, null);
  }

  public static Workers on(MetaClient meta, WorkerInfo self) {
    return new Workers(meta, null, self);
  }

  public static RoostException noneLive() {
    return new RoostException(
        ErrorCode.UNAVAILABLE,
        "No worker is live, and a write needs 3 machines. Start workers, then retry.");
  }

  /** Null outside the cluster. */
  public @Nullable WorkerInfo own() throws IOException {
    if (self != null) {
      return self;
    }
    Snapshot known = snapshot;
    // A client that has no worker doesn't look for one again, so reads outlast the leader.
    return (known != null && known.own() == null ? known : within(USABLE_NANOS)).own();
  }

  /** Empty outside the cluster. */
  public String ownRack() throws IOException {
    WorkerInfo own = own();
    return own == null ? "" : own.getRack();
  }

  public long blockSize() throws IOException {
    return within(USABLE_NANOS).list().getBlockSize();
  }

  /**
   * The workers that a write may start on. Full ones are left out unless there are no others, in
   * which case their refusal says why. So are those that are slow, or keep coming and going.
   */
  public List<WorkerInfo> heads() throws IOException {
    List<WorkerInfo> roomy = new ArrayList<>();
    List<WorkerInfo> lastResort = new ArrayList<>();
    List<WorkerInfo> full = new ArrayList<>();
    boolean anyReliable = false;
    for (WorkerState state : within(USABLE_NANOS).list().getWorkersList()) {
      WorkerInfo worker = state.getWorker();
      if (!worker.getSilent() && !worker.getDraining() && !state.getInMaintenance()) {
        boolean poor = state.getUnsteady() || worker.getSlow();
        (state.getFull() ? full : poor ? lastResort : roomy).add(worker);
        anyReliable |= !(state.getFull() || poor || state.getHung() || worker.getCutOff());
      }
    }
    if (!anyReliable) {
      roomy.addAll(lastResort);
    }
    return roomy.isEmpty() ? full : roomy;
  }

  /**
   * Asks for the space of removed files, and returns whether some may be on its way. If not, the
   * leader knows what the full workers have had free within that wait.
   */
  public boolean makeRoom(Duration waited) throws IOException {
    RoomRequest request = RoomRequest.newBuilder().setWaitedMillis(waited.toMillis()).build();
    return meta.call(MetaMethods.MAKE_ROOM, request).getComing();
  }

  /** Whether the leader says so of the worker at this moment. */
  public boolean isNow(String name, Predicate<WorkerInfo> state) throws IOException {
    return within(FRESH_NANOS).list().getWorkersList().stream()
        .map(WorkerState::getWorker)
        .anyMatch(worker -> worker.getName().equals(name) && state.test(worker));
  }

  /** Makes the next call ask again, as soon as the list's length allows. */
  public void forget() {
    forgottenNanos = System.nanoTime();
  }

  /** Asks again now, whatever the list's length. For a write that would otherwise fail. */
  public void refresh() throws IOException {
    ask();
  }

  private Snapshot within(long ageNanos) throws IOException {
    Snapshot known = snapshot;
    if (known != null && serves(known, ageNanos)) {
      return known;
    }
    // Only a long list is worth waiting for another thread's call, which may be a slow one.
    boolean inTurn = known != null && known.list().getWorkersCount() > FEW_WORKERS;
    if (!inTurn) {
      return ask();
    }
    asking.lock();
    try {
      Snapshot latest = Objects.requireNonNull(snapshot);
      return serves(latest, ageNanos) ? latest : ask();
    } finally {
      asking.unlock();
    }
  }

  private boolean serves(Snapshot known, long ageNanos) {
    long age = System.nanoTime() - known.takenNanos();
    return age < NANOS_PER_WORKER * (known.list().getWorkersCount() - FEW_WORKERS)
        || (age <= ageNanos && known.takenNanos() - forgottenNanos > 0);
  }

  private Snapshot ask() throws IOException {
    WorkerList list = meta.peers();
    Snapshot known = new Snapshot(list, self == null ? findOwn(list) : self, System.nanoTime());
    snapshot = known;
    return known;
  }

  private @Nullable WorkerInfo findOwn(WorkerList list) throws RoostException {
    String wanted = node == null ? hostName() : node;
    for (WorkerState state : list.getWorkersList()) {
      WorkerInfo worker = state.getWorker();
      if (wanted.equals(node == null ? worker.getMachine() : worker.getName())) {
        return worker;
      }
    }
    // One that was there before has been drained and forgotten, and the client goes on without it.
    if (node != null && snapshot == null) {
      throw new RoostException(
          ErrorCode.INVALID,
          "The cluster has no worker named '" + node + "'. `roost cluster status` lists them.");
    }
    return null;
  }

  private static String hostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      return "";
    }
  }
}
