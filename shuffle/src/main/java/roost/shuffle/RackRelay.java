package roost.shuffle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.held.Holdings;
import roost.shuffle.held.OutputId;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.RelayRequest;
import roost.wire.proto.RelaySource;
import roost.wire.proto.WorkerInfo;

/**
 * Moves a small shuffle through one relay in each rack, so that a worker talks to its rack mates
 * and to one worker of every other rack, and not to all. Thread-safe.
 *
 * <p>Relays are asked again whenever sources change, and no answer depends on them. Like a push, a
 * request claims the slices that it expects, and the {@link Fetcher} then gets whatever has not
 * come, and reports what is missing.
 */
final class RackRelay {
  private static final Logger LOG = LoggerFactory.getLogger(RackRelay.class);
  private static final int GATHERED_AT_ONCE = 16;

  private record Held(WorkerInfo source, OutputId output) {}

  private record Gathering(WorkerInfo source, Slices slices) {}

  private interface Transfer {
    /** Returns the outputs that did not arrive whole. */
    List<OutputId> run() throws RoostException, InterruptedException;
  }

  private final long job;
  private final Site site;
  private final Holdings holdings;
  private final SliceStreams streams;
  private final Fetcher fetcher;
  private final Departures departures = new Departures();
  private final ReentrantLock gathering = new ReentrantLock();

  /** What each source was asked for. Asked again, a dead one would hold up each caller in turn. */
  private final Map<Held, BitSet> tried = new HashMap<>();

  private volatile List<PartitionHome> homes = List.of();

  RackRelay(long job, Site site, Holdings holdings, SliceStreams streams, Fetcher fetcher) {
    this.holdings = holdings;
    this.job = job;
    this.site = site;
    this.streams = streams;
    this.fetcher = fetcher;
  }

  void homes(List<PartitionHome> latest) {
    homes = latest;
    departures.homes(latest.stream().map(PartitionHome::getWorker).toList());
  }

  void sources(MapOutputs latest) {
    departures.sources(latest.getWorkersList());
  }

  /**
   * Starts to ask for what is lacking of these partitions. A reducer away from its home asks the
   * home's relays, which are the ones that gather its partition.
   */
  void ask(MapOutputs outputs, BitSet partitions) {
    List<PartitionHome> all = homes;
    for (PartitionHome home : all) {
      BitSet wanted = new BitSet();
      home.getPartitionsList().stream().filter(partitions::get).forEach(wanted::set);
      if (!wanted.isEmpty()) {
        new RelayPlan(home.getWorker(), all)
            .toAsk(outputs)
            .forEach((relay, sources) -> ask(relay, sources, wanted, outputs));
      }
    }
  }

  private void ask(
      WorkerInfo relay,
      Map<WorkerInfo, List<OutputId>> sources,
      BitSet partitions,
      MapOutputs outputs) {
    List<OutputId> inRack = sources.values().stream().flatMap(List::stream).toList();
    Slices claimed = fetcher.claim(new Slices(inRack, partitions));
    if (claimed.outputs().isEmpty()) {
      return;
    }
    Thread.startVirtualThread(
        () -> {
          boolean complete = false;
          try {
            RelayRequest request = request(claimed, sources);
            complete =
                allCame(relay, () -> streams.ask(relay, ShuffleMethods.RELAY, request, claimed));
          } finally {
            fetcher.relayEnded(claimed, complete, outputs);
          }
        });
  }

  private RelayRequest request(Slices wanted, Map<WorkerInfo, List<OutputId>> sources) {
    RelayRequest.Builder request =
        RelayRequest.newBuilder().setWanted(wanted.toMessage(job, site.self().getRack()));
    Set<OutputId> lacking = Set.copyOf(wanted.outputs());
    for (var source : sources.entrySet()) {
      List<OutputId> held = source.getValue().stream().filter(lacking::contains).toList();
      if (!held.isEmpty()) {
        request
            .addSourcesBuilder()
            .setWorker(source.getKey())
            .setOutputs(new Slices(held, new BitSet()).toMessage(job, ""));
      }
    }
    return request.build();
  }

  /** The first caller fetches for all whose relay this worker is, and the others wait for it. */
  void gather(List<RelaySource> sources, BitSet asked) throws InterruptedException {
    BitSet partitions = new RelayPlan(site.self(), homes).relayed();
    partitions.or(asked);
    gathering.lockInterruptibly();
    try {
      var _ =
          sources.stream()
              .filter(source -> !source.getWorker().equals(site.self()))
              .map(source -> takeUntried(source, partitions))
              .filter(each -> !each.slices().outputs().isEmpty())
              .gather(Gatherers.mapConcurrent(GATHERED_AT_ONCE, this::gather))
              .toList();
    } finally {
      gathering.unlock();
    }
  }

  private Gathering takeUntried(RelaySource source, BitSet partitions) {
    List<OutputId> outputs = new ArrayList<>();
    BitSet untried = new BitSet();
    for (OutputId output : Slices.from(source.getOutputs()).outputs()) {
      BitSet before =
          tried.computeIfAbsent(new Held(source.getWorker(), output), _ -> new BitSet());
      BitSet lacking = holdings.lacking(output, partitions);
      lacking.andNot(before);
      if (!lacking.isEmpty()) {
        before.or(lacking);
        untried.or(lacking);
        outputs.add(output);
      }
    }
    return new Gathering(source.getWorker(), new Slices(outputs, untried));
  }

  private boolean gather(Gathering each) {
    return allCame(each.source(), () -> streams.fetch(each.source(), each.slices()));
  }

  private boolean allCame(WorkerInfo peer, Transfer transfer) {
    try {
      departures.waitFor(peer);
      return transfer.run().isEmpty();
    } catch (RoostException | InterruptedException e) {
      LOG.info("Job {}: nothing is relayed from {}: {}", job, peer.getName(), e.getMessage());
      return false;
    } finally {
      departures.stopWaiting();
    }
  }
}
