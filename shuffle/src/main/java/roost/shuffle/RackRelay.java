package roost.shuffle;

import com.google.protobuf.Message;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.held.OutputId;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.RelayRequest;
import roost.wire.proto.RelaySource;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Method;

/**
 * Moves a small shuffle through one relay in each rack, so that a worker talks to its rack mates
 * and to one worker of every other rack, and not to all. Thread-safe.
 *
 * <p>Each partition is asked for once, and no answer depends on it. Like a push it claims the
 * slices that it expects, and the {@link Fetcher} then gets whatever has not come, and reports what
 * is missing.
 */
final class RackRelay {
  private static final Logger LOG = LoggerFactory.getLogger(RackRelay.class);
  private static final int GATHERED_AT_ONCE = 16;

  private final long job;
  private final Site site;
  private final SliceStreams streams;
  private final Fetcher fetcher;
  private final BitSet asked = new BitSet();
  private final ReentrantLock gathering = new ReentrantLock();
  private boolean gathered;
  private volatile List<PartitionHome> homes = List.of();
  private volatile MapOutputs outputs = MapOutputs.getDefaultInstance();

  RackRelay(long job, Site site, SliceStreams streams, Fetcher fetcher) {
    this.job = job;
    this.site = site;
    this.streams = streams;
    this.fetcher = fetcher;
  }

  void homes(List<PartitionHome> latest) {
    homes = latest;
  }

  void sources(MapOutputs latest) {
    outputs = latest;
  }

  /**
   * Starts to ask for these partitions, and comes before any fetch of them. A reducer away from its
   * home asks the home's relays, which are the ones that gather its partition.
   */
  synchronized void ask(BitSet partitions) {
    BitSet fresh = (BitSet) partitions.clone();
    fresh.andNot(asked);
    asked.or(fresh);
    List<PartitionHome> all = homes;
    for (PartitionHome home : all) {
      BitSet wanted = new BitSet();
      home.getPartitionsList().stream().filter(fresh::get).forEach(wanted::set);
      if (!wanted.isEmpty()) {
        new RelayPlan(home.getWorker(), all)
            .toAsk(outputs)
            .forEach((relay, sources) -> ask(relay, sources, wanted));
      }
    }
  }

  private void ask(WorkerInfo relay, Map<WorkerInfo, List<OutputId>> sources, BitSet partitions) {
    List<OutputId> inRack = sources.values().stream().flatMap(List::stream).toList();
    Slices claimed = fetcher.pushStarts(new Slices(inRack, partitions));
    if (claimed.outputs().isEmpty()) {
      return;
    }
    Thread.startVirtualThread(
        () -> {
          boolean complete = false;
          try {
            complete = receive(relay, ShuffleMethods.RELAY, request(claimed, sources), claimed);
          } finally {
            fetcher.pushEnded(claimed, complete);
          }
        });
  }

  private RelayRequest request(Slices wanted, Map<WorkerInfo, List<OutputId>> sources) {
    RelayRequest.Builder request =
        RelayRequest.newBuilder().setWanted(wanted.toMessage(job, site.self().getRack()));
    sources.forEach(
        (source, held) ->
            request
                .addSourcesBuilder()
                .setWorker(source)
                .setOutputs(new Slices(held, new BitSet()).toMessage(job, "")));
    return request.build();
  }

  /** The first caller fetches for all whose relay this worker is, and the others wait for it. */
  void gather(List<RelaySource> sources) throws InterruptedException {
    gathering.lockInterruptibly();
    try {
      if (!gathered) {
        gathered = true;
        BitSet relayed = new RelayPlan(site.self(), homes).relayed();
        var _ =
            sources.stream()
                .filter(source -> !relayed.isEmpty() && !source.getWorker().equals(site.self()))
                .gather(Gatherers.mapConcurrent(GATHERED_AT_ONCE, each -> gather(each, relayed)))
                .toList();
      }
    } finally {
      gathering.unlock();
    }
  }

  private boolean gather(RelaySource source, BitSet partitions) {
    Slices slices = new Slices(Slices.from(source.getOutputs()).outputs(), partitions);
    var request = slices.toMessage(job, site.self().getRack());
    return receive(source.getWorker(), ShuffleMethods.FETCH, request, slices);
  }

  /** Returns whether all came. */
  private <Q extends Message> boolean receive(
      WorkerInfo peer, Method<Q, ?> method, Q request, Slices slices) {
    try (Exchange exchange =
        site.rpc().open(peer.getAddress(), method, request, Fetcher.SOURCE_TIMEOUT)) {
      boolean complete = streams.receive(exchange, slices, peer.getRack()).isEmpty();
      exchange.finish();
      return complete;
    } catch (RoostException | InterruptedException e) {
      LOG.info("Job {}: nothing is relayed from {}: {}", job, peer.getName(), e.getMessage());
      return false;
    }
  }
}
