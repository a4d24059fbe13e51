package roost.shuffle.home;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.streams.Uplink;
import roost.wire.KeyRanges;
import roost.wire.proto.JobRecord;
import roost.wire.proto.LogCursor;
import roost.wire.proto.Pulled;
import roost.wire.proto.WantedOutput;
import roost.wire.proto.WorkerInfo;

/**
 * Serves a follow-up from partitions that this worker lacks, as when their home has died. The
 * sources pick the job's few keys out of their logs, so it waits for no refill. No map runs either:
 * any lot that an earlier job has read knows which records count. Thread-safe. See
 * journal/excerpts.md.
 */
public final class Excerpts {
  private static final Logger LOG = LoggerFactory.getLogger(Excerpts.class);

  /** Finds the worker that has each output of the kept shuffle. */
  public interface Search {
    Map<Long, WorkerInfo> sourcesByOutput() throws IOException;
  }

  private record Wanted(int partition, long digest) {}

  private final JobRecord job;
  private final JobHome.Shelves shelves;
  private final Search search;
  private final Puller puller;
  private final Uplink uplink;
  private final Map<Wanted, CompletableFuture<Optional<Records>>> begun = new HashMap<>();

  public Excerpts(
      JobRecord job, JobHome.Shelves shelves, Search search, Puller puller, Uplink uplink) {
    this.job = job;
    this.shelves = shelves;
    this.search = search;
    this.puller = puller;
    this.uplink = uplink;
  }

  /** The first call begins to fetch it. It comes out empty if the maps must run after all. */
  synchronized CompletableFuture<Optional<Records>> of(int partition, long digest, Runnable onEnd) {
    if (!KeyRanges.isFollowUp(job.getSpec()) || partition == shelves.notices()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return begun.computeIfAbsent(
        new Wanted(partition, digest),
        _ -> {
          Lot lot = shelves.scratch().covering(Set.of(partition)).getFirst();
          var fetching =
              CompletableFuture.supplyAsync(() -> fetch(lot, digest), Thread::startVirtualThread);
          var _ = fetching.thenRunAsync(onEnd, Thread::startVirtualThread);
          return fetching;
        });
  }

  /** One may have been damaged since. */
  synchronized void forget() {
    begun.clear();
  }

  private Optional<Records> fetch(Lot lot, long digest) {
    Optional<Selection> selection =
        shelves.records().all().stream()
            .flatMap(other -> other.recallForOthers(digest).stream())
            .findFirst();
    try {
      if (selection.isPresent() && pullAll(lot, selection.get())) {
        return Optional.of(new Records(lot, selection.get()));
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn(
          "Job {}: cannot fetch its keys of {}: {}", job.getId(), lot.partitions(), e.toString());
    }
    return Optional.empty();
  }

  private boolean pullAll(Lot lot, Selection selection) throws IOException {
    Map<Long, WorkerInfo> sources = search.sourcesByOutput();
    if (!sources.keySet().containsAll(selection.outputs())) {
      return false;
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      selection.outputs().stream()
          .collect(Collectors.groupingBy(output -> Objects.requireNonNull(sources.get(output))))
          .forEach((source, outputs) -> threads.execute(() -> pullFrom(source, outputs, lot)));
    }
    return selection.isCoveredBy(lot::bookmark);
  }

  /** Each source reads much and sends little, so all are asked at once. Only more takes a lane. */
  private void pullFrom(WorkerInfo source, List<Long> outputs, Lot lot) {
    AtomicBoolean lacks = new AtomicBoolean();
    try {
      for (boolean first = true; !lacks.get() && !lot.discarded(); first = false) {
        List<WantedOutput> rest =
            outputs.stream()
                .filter(output -> !lot.bookmark(output).getWhole())
                .limit(PullPlan.MOST_NAMED)
                .map(output -> PullPlan.restOf(output, lot.bookmark(output)))
                .toList();
        PullPlan.Order order =
            new PullPlan.Order(source.getName(), LogCursor.getDefaultInstance(), rest, first, true);
        Consumer<Pulled> watch = message -> lacks.compareAndSet(false, message.hasLacking());
        if (rest.isEmpty()
            || !puller
                .pull(
                    job.getId(),
                    lot,
                    order,
                    job.getSpec().getKeyRangesList(),
                    source,
                    uplink,
                    watch)
                .answered()) {
          return;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
