package roost.shuffle.home;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.records.Batch;
import roost.shuffle.records.KeyRange;
import roost.shuffle.streams.Uplink;
import roost.wire.Layout;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.Pulled;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.ShuffleOutOfSpace;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/**
 * One job's partitions on this worker: keeps their lots pulling, and tells the scheduler when they
 * are ready and what they can't get. Thread-safe.
 */
public final class JobHome implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JobHome.class);
  private static final Duration SPACE_REPORTS = Duration.ofSeconds(3);

  /** The scheduler launches a reduce after a home's word, so only a race makes one wait. */
  private static final Duration PATIENCE_FOR_READY = Duration.ofSeconds(5);

  /**
   * Where the job's lots are.
   *
   * @param alone whether no other job uses {@code records}
   * @param notices the partition that goes to {@code scratch}, since it is never kept
   */
  public record Shelves(Lots records, BooleanSupplier alone, Lots scratch, int notices) {}

  /** What the home tells the rest of its worker. Called with its lock held. */
  public interface Listener {
    void send(WorkerEvent event);

    void adopted(Set<Long> outputs);
  }

  private final long job;

  private final Puller puller;
  private final Uplink uplink;
  private final Shelves shelves;
  private final Excerpts excerpts;
  private final Listener listener;
  private final Map<Lot, PullPlan> plans = new LinkedHashMap<>();

  /**
   * What lots had from an earlier job with the named digest. They need nothing of this one's maps.
   */
  private final Map<Lot, Optional<Selection>> recalled = new HashMap<>();

  /** What each lot was last told to remember. */
  private final Map<Lot, Selection> remembered = new HashMap<>();

  /** The digest that the scheduler has asked to be recalled. */
  private OptionalLong toRecall = OptionalLong.empty();

  private Layout layout;
  private Set<Integer> partitions = Set.of();
  private Map<String, WorkerInfo> mappers = Map.of();
  private @Nullable MapOutputs named;
  private PartitionsReady reported = PartitionsReady.getDefaultInstance();
  private long spaceReportDue = System.nanoTime();
  private final Intake intake;
  private boolean closed;

  public JobHome(
      long job,
      Layout layout,
      Puller puller,
      Uplink uplink,
      Shelves shelves,
      Excerpts excerpts,
      Listener listener) {
    this.excerpts = excerpts;
    this.job = job;
    this.layout = layout;
    this.puller = puller;
    this.uplink = uplink;
    this.shelves = shelves;
    this.listener = listener;
    intake = new Intake(job);
    Thread.startVirtualThread(this::run);
  }

  public synchronized void assign(
      Layout latest, Set<Integer> assigned, Set<Integer> elsewhere, List<WorkerInfo> liveMappers) {
    layout = latest;
    shelves.scratch.giveUp(elsewhere);
    if (shelves.alone.getAsBoolean()) {
      shelves.records.giveUp(elsewhere);
    }
    // Also for the same partitions: the scheduler may have had them elsewhere meanwhile.
    reportAgain();
    partitions = assigned;
    mappers = liveMappers.stream().collect(Collectors.toMap(WorkerInfo::getName, mapper -> mapper));
    findLots();
  }

  public synchronized void name(MapOutputs outputs) {
    if (named != null && named.getPlan() != outputs.getPlan()) {
      reportAgain();
    }
    named = outputs;
    if (!outputs.getRecalled()) {
      plans.values().forEach(plan -> plan.name(outputs, System.nanoTime()));
    } else if (!toRecall.equals(OptionalLong.of(outputs.getDigest()))) {
      toRecall = OptionalLong.of(outputs.getDigest());
      recalled.clear();
    }
    notifyAll();
  }

  public synchronized Set<Integer> partitions() {
    return partitions;
  }

  /** What each partition takes of the disks. */
  public synchronized Map<Integer, Long> runBytes() {
    Map<Integer, Long> bytes = new HashMap<>();
    plans
        .keySet()
        .forEach(
            lot ->
                lot.partitions()
                    .forEach(each -> bytes.put(each, lot.runBytesIn(each, KeyRange.ALL))));
    return bytes;
  }

  public synchronized void reportAgain() {
    intake.reportAgain();
    reported = PartitionsReady.getDefaultInstance();
    notifyAll();
  }

  private void findLots() {
    if (closed) {
      return;
    }
    Set<Integer> records = new HashSet<>(partitions);
    Set<Integer> notices = records.remove(shelves.notices) ? Set.of(shelves.notices) : Set.of();
    Map<Lot, Boolean> takesClaims = new LinkedHashMap<>();
    shelves.scratch.covering(notices).forEach(lot -> takesClaims.put(lot, false));
    shelves.records.covering(records).forEach(lot -> takesClaims.put(lot, true));
    plans.keySet().retainAll(takesClaims.keySet());
    long now = System.nanoTime();
    takesClaims.forEach(
        (lot, claims) -> {
          PullPlan plan =
              plans.computeIfAbsent(
                  lot, _ -> new PullPlan(lot::bookmark, claims, lot.partitions().getFirst()));
          plan.mappers(mappers.keySet(), now);
          if (named != null && !named.getRecalled()) {
            plan.name(named, now);
          }
        });
    notifyAll();
  }

  private synchronized void run() {
    try {
      while (!closed) {
        long idle = SPACE_REPORTS.toNanos();
        try {
          idle = Math.min(idle, step(System.nanoTime()));
        } catch (RuntimeException e) {
          // The lots hold all that counts, so new plans lose nothing.
          LOG.error("Job {}: its partitions here start their plans afresh", job, e);
          plans.clear();
          reported = PartitionsReady.getDefaultInstance();
        }
        TimeUnit.NANOSECONDS.timedWait(this, idle);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns how long nothing will be due. */
  private long step(long now) {
    if (plans.isEmpty()
        ? !partitions.isEmpty()
        : plans.keySet().stream().anyMatch(Lot::discarded)) {
      findLots();
    }
    long idle = Long.MAX_VALUE;
    for (Map.Entry<Lot, PullPlan> entry : plans.entrySet()) {
      advance(entry.getKey(), entry.getValue(), now);
      idle = Math.min(idle, entry.getValue().idleNanos(now));
    }
    reportReady();
    reportSpace(now);
    return Math.min(idle, reportIntake(now));
  }

  private void advance(Lot lot, PullPlan plan, long now) {
    for (PullPlan.Order next = plan.next(now); next != null; next = plan.next(now)) {
      PullPlan.Order order = next;
      WorkerInfo source = Objects.requireNonNull(mappers.get(order.source()));
      Thread.startVirtualThread(() -> pull(lot, plan, order, source));
    }
    for (OutputsMissing.Builder missing : plan.missing(now)) {
      listener.send(WorkerEvent.newBuilder().setOutputsMissing(missing.setJob(job)).build());
    }
  }

  private void pull(Lot lot, PullPlan plan, PullPlan.Order order, WorkerInfo source) {
    Puller.Outcome outcome = new Puller.Outcome(false, 0);
    long began = System.nanoTime();
    try {
      outcome =
          puller.pull(
              job,
              lot,
              order,
              List.of(),
              source,
              uplink,
              message -> received(plan, order, message, began));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      ended(plan, order, outcome);
    }
  }

  private synchronized void received(
      PullPlan plan, PullPlan.Order order, Pulled message, long began) {
    long now = System.nanoTime();
    plan.received(order, message, now);
    intake.add(Batch.bytesOf(message.getSlices()), began, now);
  }

  private synchronized void ended(PullPlan plan, PullPlan.Order order, Puller.Outcome outcome) {
    plan.ended(order, outcome.answered(), outcome.bytes(), System.nanoTime());
    notifyAll();
  }

  private void reportReady() {
    if (named == null) {
      return;
    }
    long digest = named.getDigest();
    boolean recalls = named.getRecalled();
    PartitionsReady.Builder ready = PartitionsReady.newBuilder().setJob(job).setDigest(digest);
    Map<Integer, Records> whole = new TreeMap<>();
    plans.forEach(
        (lot, plan) -> {
          for (int partition : lot.partitions().stream().filter(partitions::contains).toList()) {
            CompletableFuture<Optional<Records>> records = recordsOf(partition, lot, digest);
            if (records.isDone()) {
              records
                  .join()
                  .ifPresentOrElse(
                      found -> whole.put(partition, found),
                      () ->
                          ready
                              .setForgotten(recalls)
                              .setWantsList(ready.getWantsList() || plan.wantsList()));
            }
          }
        });
    long now = System.nanoTime();
    ready.addAllLastSources(
        plans.values().stream()
            .flatMap(plan -> plan.lastSources(now).stream())
            .distinct()
            .toList());
    List<Records> distinct = whole.values().stream().distinct().toList();
    distinct.forEach(records -> records.lot().expectReaders());
    whole.keySet().removeIf(partition -> !isReported(partition));
    if (!ready.addAllPartitions(whole.keySet()).build().equals(reported)) {
      if (!ready.getLastSourcesList().equals(reported.getLastSourcesList())) {
        LOG.info("Job {}: the late sources are now {}", job, ready.getLastSourcesList());
      }
      reported = ready.build();
      listener.send(WorkerEvent.newBuilder().setReady(withSizes(ready, whole)).build());
      distinct.forEach(records -> listener.adopted(records.selection().outputs()));
      notifyAll();
    }
  }

  /** All that the job reads of one of the lot's partitions. Empty if the maps must bring more. */
  private CompletableFuture<Optional<Records>> recordsOf(int partition, Lot lot, long digest) {
    Optional<Selection> selection =
        Optional.ofNullable(selectionOf(lot, Objects.requireNonNull(plans.get(lot)), digest));
    return selection.isEmpty() && toRecall.equals(OptionalLong.of(digest))
        ? excerpts.of(partition, digest, this::wake)
        : CompletableFuture.completedFuture(selection.map(whole -> new Records(lot, whole)));
  }

  private synchronized void wake() {
    notifyAll();
  }

  /** Null until the lot has all of the map outputs with this digest. */
  private @Nullable Selection selectionOf(Lot lot, PullPlan plan, long digest) {
    Selection pulled = plan.selection(digest);
    if (pulled != null && layout.isKept() && !pulled.equals(remembered.put(lot, pulled))) {
      lot.remember(digest, pulled);
    }
    return pulled != null || !toRecall.equals(OptionalLong.of(digest))
        ? pulled
        : recalled.computeIfAbsent(lot, _ -> lot.recall(digest)).orElse(null);
  }

  /**
   * Records are called ready together with each reduce's share of them, so only once it has one.
   */
  private boolean isReported(int partition) {
    return layout.isCut() || partition == shelves.notices;
  }

  /** The scheduler starts the largest reduces first, and each where most of it lies. */
  private PartitionsReady.Builder withSizes(
      PartitionsReady.Builder ready, Map<Integer, Records> whole) {
    for (int reduce :
        whole.keySet().stream().flatMapToInt(layout::reducesNear).distinct().toArray()) {
      long bytes = 0;
      for (int partition : layout.partitionsOf(reduce)) {
        Records records = whole.get(partition);
        bytes += records == null ? 0 : records.lot().bytesIn(partition, rangeOf(reduce));
      }
      if (bytes > 0) {
        ready.putBytesByReduce(reduce, bytes);
      }
    }
    return ready;
  }

  private KeyRange rangeOf(int reduce) {
    return KeyRange.of(layout.from(reduce), layout.to(reduce));
  }

  /** Returns how long no report will be due. */
  private long reportIntake(long now) {
    if (named == null || named.getRecalled()) {
      return Long.MAX_VALUE;
    }
    boolean whole = reported.getPartitionsCount() >= partitions.size();
    intake
        .due(whole, plans.keySet().stream().anyMatch(Lot::outOfSpace), now)
        .ifPresent(report -> listener.send(WorkerEvent.newBuilder().setPulled(report).build()));
    return whole ? Long.MAX_VALUE : Intake.REPORTS_NANOS;
  }

  private void reportSpace(long now) {
    if (now - spaceReportDue >= 0 && plans.keySet().stream().anyMatch(Lot::outOfSpace)) {
      spaceReportDue = now + SPACE_REPORTS.toNanos();
      ShuffleOutOfSpace.Builder report = ShuffleOutOfSpace.newBuilder().setJob(job);
      listener.send(WorkerEvent.newBuilder().setOutOfSpace(report).build());
    }
  }

  /** Sends the section that the request asks for, but for its last piece. */
  public void read(ReadPartition request, PartitionReader.Sink sink)
      throws IOException, InterruptedException {
    PartitionReader reader = awaitReady(request);
    try {
      reader.sendTo(sink);
    } catch (RoostException e) {
      if (e.code() == ErrorCode.CORRUPT || e.code() == ErrorCode.UNAVAILABLE) {
        lookAgain();
      }
      throw e;
    }
  }

  /** Tells the scheduler before the reducer's failure does, so that it isn't launched in vain. */
  private synchronized void lookAgain() {
    findLots();
    plans.values().forEach(PullPlan::startOver);
    recalled.clear();
    excerpts.forget();
    reportReady();
  }

  private synchronized PartitionReader awaitReady(ReadPartition request)
      throws RoostException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE_FOR_READY.toNanos();
    for (long left = 1; left > 0 && !closed; left = deadline - System.nanoTime()) {
      for (Lot lot : plans.keySet()) {
        Optional<Records> records =
            lot.partitions().contains(request.getPartition())
                ? recordsOf(request.getPartition(), lot, request.getDigest())
                    .getNow(Optional.empty())
                : Optional.empty();
        if (records.isPresent()) {
          return new PartitionReader(records.get().lot(), records.get().selection(), request);
        }
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    throw new RoostException(
        ErrorCode.UNAVAILABLE,
        "Partition %d is not ready at its home".formatted(request.getPartition()));
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
