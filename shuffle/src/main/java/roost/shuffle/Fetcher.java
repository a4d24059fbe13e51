package roost.shuffle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.FetchPlan.Fetch;
import roost.shuffle.held.Holdings;
import roost.shuffle.held.OutputId;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/** Brings one job's reducer input to this worker, and lets readers wait for it. Thread-safe. */
final class Fetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
  private static final int FAN_IN = 16;
  private static final Duration REEXAMINE = Duration.ofMillis(500);

  private final long job;
  private final Holdings holdings;
  private final SliceStreams streams;
  private final Consumer<WorkerEvent> scheduler;
  private final BiConsumer<MapOutputs, BitSet> relays;
  private final Arrivals arrivals;
  private final FetchPlan plan;
  private final Map<WorkerInfo, Thread> running = new HashMap<>();
  private volatile Homes homes = Homes.NONE;
  private @Nullable MapOutputs outputs;
  private @Nullable RoostException ownFailure;
  private long examinedNanos = System.nanoTime();
  private boolean closed;

  /** {@code relays} may claim slices of the wanted partitions before their sources are asked. */
  Fetcher(
      long job,
      Holdings holdings,
      SliceStreams streams,
      Consumer<WorkerEvent> scheduler,
      BiConsumer<MapOutputs, BitSet> relays) {
    this.relays = relays;
    this.scheduler = scheduler;
    this.job = job;
    this.holdings = holdings;
    this.streams = streams;
    this.arrivals = new Arrivals(holdings);
    this.plan = new FetchPlan(arrivals::unclaimed, new Random());
  }

  void homes(Homes latest) {
    homes = latest;
  }

  /** Returns what is wanted of a push or a relay, which is not fetched until that has ended. */
  synchronized Slices claim(Slices offered) {
    return arrivals.claim(offered);
  }

  synchronized void pushEnded(Slices claimed, boolean complete) {
    arrivals.release(claimed);
    if (!complete) {
      plan.reexamine();
    }
    changed();
  }

  /** What a relay failed to bring may have another source, or another relay, by now. */
  synchronized void relayEnded(Slices claimed, boolean complete, MapOutputs asked) {
    arrivals.release(claimed);
    if (!complete) {
      if (!asked.equals(outputs)) {
        askRelays();
      }
      plan.reexamine();
    }
    changed();
  }

  synchronized void sources(MapOutputs latest) {
    outputs = latest;
    plan.sources(latest);
    askRelays();
    // A fetch from a source that was written off would keep its slices claimed until it timed out.
    running.forEach(
        (source, thread) -> {
          if (!plan.names(source)) {
            thread.interrupt();
          }
        });
    changed();
  }

  synchronized void want(BitSet partitions) {
    if (plan.want(partitions)) {
      askRelays();
    }
    startFetches();
  }

  /** Notes that slices have come, or have been found damaged. */
  synchronized void holdingsChanged() {
    plan.reexamine();
    changed();
  }

  /** Waits until the holdings have changed more often than the reader has seen. */
  synchronized void awaitChange(long digest, int changesSeen, Pulse reader)
      throws RoostException, InterruptedException {
    RoostException earlierFailure = ownFailure;
    while (true) {
      outputs(digest);
      if (holdings.changeCount() > changesSeen) {
        return;
      }
      reader.check();
      if (ownFailure != null && !ownFailure.equals(earlierFailure)) {
        throw ownFailure;
      }
      if (System.nanoTime() - examinedNanos > REEXAMINE.toNanos()) {
        examinedNanos = System.nanoTime();
        plan.reexamine();
        startFetches();
      }
      wait(REEXAMINE.toMillis());
    }
  }

  /** Returns the outputs that a reducer with this digest reads, unless they are out of date. */
  synchronized MapOutputs outputs(long digest) throws RoostException {
    if (closed || outputs == null || outputs.getDigest() != digest) {
      throw new RoostException(
          ErrorCode.FENCED,
          closed
              ? "The job has ended"
              : "A map ran again and gave other bytes than this reducer's");
    }
    return outputs;
  }

  private void askRelays() {
    if (!closed && outputs != null) {
      relays.accept(outputs, plan.wanted());
    }
  }

  private void changed() {
    startFetches();
    notifyAll();
  }

  private void startFetches() {
    while (!closed && running.size() < FAN_IN) {
      Fetch fetch = plan.next(System.nanoTime());
      if (fetch == null) {
        return;
      }
      arrivals.claim(fetch.slices());
      running.put(fetch.source(), Thread.startVirtualThread(() -> carryOut(fetch)));
    }
  }

  private void carryOut(Fetch fetch) {
    List<OutputId> failed = fetch.slices().outputs();
    RoostException noRoom = null;
    try {
      failed = fetchFrom(fetch.source(), fetch.slices());
      failed = fetchFromHomes(new Slices(failed, fetch.slices().partitions()), fetch.source());
    } catch (RoostException e) {
      noRoom = e;
    } catch (InterruptedException e) {
      LOG.info("Job {}: no longer fetching from {}", job, fetch.source().getName());
    } catch (RuntimeException e) {
      LOG.error("Job {}: a fetch from {} broke off", job, fetch.source().getName(), e);
    }
    List<Integer> missing = ended(fetch, failed, noRoom);
    if (!missing.isEmpty()) {
      OutputsMissing.Builder report = OutputsMissing.newBuilder().setJob(job).addAllMaps(missing);
      report.setSource(fetch.source().getName());
      scheduler.accept(WorkerEvent.newBuilder().setOutputsMissing(report).build());
    }
  }

  /**
   * Asks the partitions' homes for what was pushed to them. Returns the outputs of which none had
   * anything. For the others the source is asked again, for less.
   */
  private List<OutputId> fetchFromHomes(Slices slices, WorkerInfo source)
      throws RoostException, InterruptedException {
    if (slices.outputs().isEmpty()) {
      return List.of();
    }
    List<OutputId> failed = new ArrayList<>(slices.outputs());
    for (var home : homes.split(slices.partitions()).entrySet()) {
      if (!home.getKey().getName().equals(source.getName())) {
        failed.retainAll(fetchFrom(home.getKey(), new Slices(slices.outputs(), home.getValue())));
      }
    }
    return failed;
  }

  /**
   * Returns the outputs that the peer did not deliver. A stream that breaks after some progress is
   * not held against it: the plan will ask for the rest.
   *
   * @throws RoostException if this worker has no room, which is not the peer's fault
   */
  private List<OutputId> fetchFrom(WorkerInfo peer, Slices slices)
      throws RoostException, InterruptedException {
    long lacking = countLacking(slices);
    try {
      return streams.fetch(peer, slices);
    } catch (RoostException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      if (e.code() == ErrorCode.UNAVAILABLE || e.code() == ErrorCode.INVALID) {
        throw e;
      }
      LOG.warn("Job {}: cannot fetch map output from {}: {}", job, peer.getName(), e.getMessage());
      return countLacking(slices) < lacking ? List.of() : slices.outputs();
    }
  }

  private long countLacking(Slices slices) {
    return slices.outputs().stream()
        .mapToLong(output -> holdings.lacking(output, slices.partitions()).cardinality())
        .sum();
  }

  /** Returns the maps to report. */
  private synchronized List<Integer> ended(
      Fetch fetch, List<OutputId> failed, @Nullable RoostException noRoom) {
    running.remove(fetch.source());
    arrivals.release(fetch.slices());
    List<Integer> missing = plan.ended(fetch, failed, System.nanoTime());
    if (!plan.names(fetch.source())) {
      askRelays();
    }
    if (noRoom != null) {
      ownFailure = noRoom;
    }
    changed();
    return closed || noRoom != null ? List.of() : missing;
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
