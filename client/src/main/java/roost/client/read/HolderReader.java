package roost.client.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import roost.client.cluster.Patience;
import roost.client.cluster.Suspects;
import roost.wire.GroupParts;
import roost.wire.RackBudget;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Locality;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.Traffic;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Method;
import roost.wire.rpc.Rpc;

/**
 * Reads a stored range from other workers. It moves on from one that fails or sends bad bytes, asks
 * a second beside one that stalls, and remembers both for a while. Thread-safe.
 */
public final class HolderReader {
  private static final Duration HEDGE_AFTER = Duration.ofSeconds(1);

  /** Takes a range's verified frames in order, on the caller's thread. */
  public interface Sink {
    /** The buffer is valid only during the call. {@code offset} is its place in the block. */
    void accept(ByteBuffer frames, long offset, Locality cameFrom) throws IOException;
  }

  /** A worker to ask, and how long it may be silent before the next is asked too. */
  public record Source(
      WorkerInfo worker, Method<ReadRequest, ReadChunk> method, Duration hedgeAfter) {}

  private final Patience patience = new Patience(Duration.ofMillis(40));
  private final Rpc rpc;
  private final RackBudget throttle;
  private final Suspects suspects = new Suspects();
  private final ReadLoad load = new ReadLoad();

  /** Charges the throttle for what it receives from other racks. */
  public HolderReader(Rpc rpc, RackBudget throttle) {
    this.rpc = rpc;
    this.throttle = throttle;
  }

  /** Reads from these sources, in their order. Fails with UNAVAILABLE, giving each one's reason. */
  public void read(ReadRequest request, List<Source> sources, Sink sink) throws IOException {
    long start = System.nanoTime();
    new HedgedRead(rpc, throttle, suspects, load, request, sources).run(sink);
    if (isSmall(request)) {
      patience.took(System.nanoTime() - start);
      load.smallReadDone();
    }
  }

  /** The holders by distance from the request's labels, with the doubtful ones last. */
  public List<Source> nearestFirst(ReadRequest request, GroupLocation location) {
    List<WorkerInfo> holders = GroupParts.sourcesOf(request.getBlock(), location);
    List<String> doubted = new ArrayList<>(suspects.names());
    doubted.addAll(location.getIncompleteList());
    Comparator<WorkerInfo> order =
        Comparator.comparingInt(holder -> rank(holder, request, doubted));
    holders.sort(order);
    // Equally near holders share the load by block, so that each disk still reads in sequence.
    long nearest =
        holders.stream().filter(each -> order.compare(each, holders.get(0)) == 0).count();
    List<WorkerInfo> equals = holders.subList(0, (int) nearest);
    Collections.rotate(equals, Long.hashCode(request.getBlock()));
    if (isSmall(request)) {
      Map<WorkerInfo, Integer> delays =
          equals.stream().collect(Collectors.toMap(holder -> holder, this::delayOfSmallRead));
      equals.sort(Comparator.comparing(holder -> delays.getOrDefault(holder, 0)));
    }
    Duration hedgeAfter =
        isSmall(request) ? Collections.min(List.of(patience.current(), HEDGE_AFTER)) : HEDGE_AFTER;
    List<Source> sources = new ArrayList<>();
    for (WorkerInfo holder : holders) {
      sources.add(new Source(holder, StoreMethods.READ, hedgeAfter));
    }
    return sources;
  }

  /** A handshake takes longer than the read, and a queue longer still. */
  private int delayOfSmallRead(WorkerInfo holder) {
    int handshake = rpc.hasIdleConnection(holder.getAddress()) ? 0 : 1;
    return 2 * load.levelAt(holder.getName()) + handshake;
  }

  /** Whether a worker is silent, cut off or slow, or has lately failed this reader. */
  public boolean doubts(WorkerInfo worker) {
    return worker.getSilent()
        || worker.getCutOff()
        || worker.getSlow()
        || suspects.names().contains(worker.getName());
  }

  static boolean isSmall(ReadRequest request) {
    return request.getTraffic() == Traffic.FOREGROUND
        && request.getStoredLength() <= Patience.SMALL_BYTES;
  }

  private static int rank(WorkerInfo holder, ReadRequest reader, List<String> doubted) {
    boolean doubtful = holder.getCutOff() || holder.getSlow() || doubted.contains(holder.getName());
    int doubt = holder.getSilent() ? 2 : doubtful ? 1 : 0;
    return doubt * Distance.COUNT + Distance.between(reader, holder).steps;
  }
}
