package roost.client.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/** The cluster's workers as last heard of, and which one is the client's own. Thread-safe. */
public final class Workers {
  private static final long FRESH_NANOS = Duration.ofMillis(500).toNanos();
  private static final long USABLE_NANOS = Duration.ofSeconds(10).toNanos();

  private record Snapshot(WorkerList list, @Nullable WorkerInfo own, long takenNanos) {}

  private final MetaClient meta;
  private final @Nullable String node;
  private final @Nullable WorkerInfo self;
  private volatile @Nullable Snapshot snapshot;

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
   * which case their refusal says why.
   */
  public List<WorkerInfo> heads() throws IOException {
    List<WorkerInfo> roomy = new ArrayList<>();
    List<WorkerInfo> full = new ArrayList<>();
    for (WorkerState state : within(USABLE_NANOS).list().getWorkersList()) {
      WorkerInfo worker = state.getWorker();
      if (!worker.getSilent() && !worker.getDraining()) {
        (state.getFull() ? full : roomy).add(worker);
      }
    }
    return roomy.isEmpty() ? full : roomy;
  }

  /** Asks for the space of removed files, and returns whether some is on its way. */
  public boolean makeRoom() throws IOException {
    return meta.call(MetaMethods.MAKE_ROOM, Empty.getDefaultInstance()).getComing();
  }

  /** Whether the leader does not hear from the worker at this moment. */
  public boolean isSilentNow(String name) throws IOException {
    return within(FRESH_NANOS).list().getWorkersList().stream()
        .map(WorkerState::getWorker)
        .anyMatch(worker -> worker.getSilent() && worker.getName().equals(name));
  }

  /** Makes the next call ask again. */
  public void forget() {
    snapshot = null;
  }

  private Snapshot within(long ageNanos) throws IOException {
    Snapshot known = snapshot;
    if (known == null || System.nanoTime() - known.takenNanos() > ageNanos) {
      WorkerList list = meta.call(MetaMethods.PEERS, Empty.getDefaultInstance());
      known = new Snapshot(list, self == null ? findOwn(list) : self, System.nanoTime());
      snapshot = known;
    }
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
    if (node != null) {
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
