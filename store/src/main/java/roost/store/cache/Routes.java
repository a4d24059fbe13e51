package roost.store.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.client.read.HolderReader;
import roost.client.read.HolderReader.Source;
import roost.store.disk.LocalWorker;
import roost.wire.MetaClient;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

/**
 * Lists whom to ask for a chunk, best first. Every list ends with the holders, so caches can only
 * cost time. A holder that is asked first refuses once the chunk is hot, which sends the crowd on
 * to the caches without anyone having to count readers across machines.
 */
final class Routes {
  private static final Logger LOG = LoggerFactory.getLogger(Routes.class);
  private static final Duration OWNERS_LIFETIME = Duration.ofSeconds(10);

  /** A cache shows life twice a second while it loads. */
  private static final Duration HEDGE_AFTER = Duration.ofMillis(1500);

  private static final int OWNERS_TO_TRY = 2;

  private final LocalWorker localWorker;
  private final MetaClient meta;
  private final HolderReader holders;
  private final CountDownLatch firstAnswer = new CountDownLatch(1);
  private volatile CacheOwners cacheOwners = new CacheOwners(List.of());
  private boolean refreshing;
  private long staleAt = System.nanoTime();

  Routes(LocalWorker localWorker, MetaClient meta, HolderReader holders) {
    this.localWorker = localWorker;
    this.meta = meta;
    this.holders = holders;
  }

  /** For a reader on this worker that wants all or part of the chunk. */
  List<Source> forReader(Chunk chunk, ReadRequest part) throws InterruptedException {
    List<Source> sources = new ArrayList<>();
    // A sliver isn't worth bringing the whole chunk across racks, unless many want it.
    boolean sliver = part.getStoredLength() < chunk.size() / 4;
    if (!part.getShared() && (sliver || rackHasCopy(part))) {
      nearestUnlessHot(part).forEach(sources::add);
    }
    caches(chunk, localWorker.self().getRack()).limit(OWNERS_TO_TRY).forEach(sources::add);
    sources.addAll(direct(part));
    return sources;
  }

  /** For this worker as the chunk's owner. */
  List<Source> forOwner(Chunk chunk, ReadRequest whole) throws InterruptedException {
    List<Source> sources = new ArrayList<>();
    if (!rackHasCopy(whole)) {
      if (!whole.getShared()) {
        nearestUnlessHot(whole).forEach(sources::add);
      }
      for (String rack :
          cacheOwners().ancestors(chunk, localWorker.self().getRack(), whole.getLocation())) {
        caches(chunk, rack).limit(1).forEach(sources::add);
      }
    }
    sources.addAll(direct(whole));
    return sources;
  }

  List<Source> direct(ReadRequest request) {
    return holders.nearestFirst(request, request.getLocation());
  }

  boolean rackHasCopy(ReadRequest request) {
    return request.getLocation().getHoldersList().stream()
        .anyMatch(
            holder -> holder.getRack().equals(localWorker.self().getRack()) && isTrusted(holder));
  }

  boolean isAloneInRack() throws InterruptedException {
    return cacheOwners().workersIn(localWorker.self().getRack()) == 1;
  }

  Stream<Source> caches(Chunk chunk, String rack) throws InterruptedException {
    return cacheOwners()
        .owners(chunk, rack)
        .filter(this::isTrusted)
        .map(owner -> new Source(owner, StoreMethods.READ_CACHED, HEDGE_AFTER));
  }

  private Stream<Source> nearestUnlessHot(ReadRequest request) {
    return direct(request).stream()
        .limit(1)
        .map(read -> new Source(read.worker(), StoreMethods.READ_UNLESS_HOT, read.hedgeAfter()));
  }

  private boolean isTrusted(WorkerInfo worker) {
    return !holders.doubts(worker);
  }

  /** Refreshed in the background, so that reads go on while the metadata service is away. */
  private CacheOwners cacheOwners() throws InterruptedException {
    if (startsRefresh()) {
      Thread.startVirtualThread(this::refresh);
    }
    if (!firstAnswer.await(1, SECONDS)) {
      firstAnswer.countDown();
    }
    return cacheOwners;
  }

  private synchronized boolean startsRefresh() {
    boolean due = !refreshing && System.nanoTime() >= staleAt;
    refreshing |= due;
    return due;
  }

  private void refresh() {
    try {
      List<WorkerState> workers = meta.peers().getWorkersList();
      cacheOwners = new CacheOwners(workers.stream().map(WorkerState::getWorker).toList());
    } catch (IOException e) {
      LOG.info("The rack cache keeps its old list of workers: {}", e.getMessage());
    } finally {
      firstAnswer.countDown();
      synchronized (this) {
        refreshing = false;
        staleAt = System.nanoTime() + OWNERS_LIFETIME.toNanos();
      }
    }
  }
}
