package roost.scheduler.simulation;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import roost.wire.Layout;
import roost.wire.proto.AttemptId;
import roost.wire.proto.JobSetup;
import roost.wire.proto.Launch;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.PullProgress;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/**
 * One worker's part in one job's shuffle: its maps' outputs, and the partitions that it collects.
 */
final class FakeShuffle {
  /** A map's output. {@code adoptedFrom} is whose kept output it stands for, if it does. */
  record Output(TaskResult result, FakeWorker adoptedFrom) {}

  private record Slice(int map, long digest) {}

  final Map<Long, Output> held = new LinkedHashMap<>();
  JobSetup setup;
  MapOutputs wanted;
  private final Simulation world;
  private final FakeWorker worker;
  private final Map<Integer, Set<Slice>> partitions = new TreeMap<>();
  private PartitionsReady told;
  private long filledAt;
  private final PullProgress.Builder pulled = PullProgress.newBuilder();
  private final Set<Integer> begun = new HashSet<>();

  FakeShuffle(Simulation world, FakeWorker worker) {
    this.world = world;
    this.worker = worker;
  }

  long job() {
    return setup.getJob().getId();
  }

  boolean isKept() {
    return new Layout(setup.getJob(), setup.getReduces()).isKept();
  }

  Set<Integer> partitions() {
    return partitions.keySet();
  }

  void setUp(JobSetup latest) {
    setup = latest;
    List<Integer> mine =
        latest.getHomesList().stream()
            .filter(home -> home.getWorker().equals(worker.info))
            .flatMap(home -> home.getPartitionsList().stream())
            .toList();
    if (partitions.keySet().retainAll(mine) && mine.isEmpty()) {
      worker.stopServing();
    }
    long late = mine.stream().filter(partition -> !partitions.containsKey(partition)).count();
    if (world.refillsTakeTime && late > 0 && !latest.getJob().getBoundaries().getUncut()) {
      double bytes =
          world.keys.bytes() * late / new Layout(latest.getJob(), latest.getReduces()).notices();
      // After all workers have heard of the move.
      filledAt = Long.MAX_VALUE;
      world.time.after(Timeline.MILLI, () -> refill(bytes));
    }
    mine.forEach(partition -> partitions.putIfAbsent(partition, new HashSet<>()));
  }

  private void refill(double bytes) {
    double nanos = worker.nanosToServe(bytes);
    for (WorkerInfo source : setup.getMappersList()) {
      nanos = Math.max(nanos, world.worker(source).nanosToServe(bytes / setup.getMappersCount()));
    }
    filledAt = world.time.now() + (long) nanos;
  }

  void pullFor(long millis) {
    if (!hasMoreToPull()) {
      return;
    }
    begun.addAll(partitions());
    long bytes = (long) (worker.linkBytesPerSecond * millis / 1000);
    pulled.setJob(job()).setBytes(pulled.getBytes() + bytes).setMillis(pulled.getMillis() + millis);
    worker.send(WorkerEvent.newBuilder().setPulled(pulled));
  }

  private boolean hasMoreToPull() {
    if (!world.pullsTakeTime || partitions.isEmpty() || wanted == null) {
      return false;
    }
    int notices = new Layout(setup.getJob(), setup.getReduces()).notices();
    return !begun.containsAll(partitions())
        || pulled.getBytes() < world.keys.bytes() * begun.size() / notices;
  }

  void newSession() {
    told = null;
  }

  void damageRuns() {
    partitions.values().forEach(Set::clear);
  }

  /** Holds a map's output, which the homes may pull at once. */
  void hold(Output output) {
    held.put(output.result.getOutput(), output);
    if (output.adoptedFrom == null && world.random.nextDouble() < world.pullChance) {
      Slice slice = new Slice(output.result.getAttempt().getTask(), output.result.getDigest());
      for (PartitionHome home : setup.getHomesList()) {
        FakeShuffle there = world.reach(worker, home.getWorker(), job());
        if (there != null) {
          there.partitions.values().forEach(slices -> slices.add(slice));
        }
      }
    }
  }

  /**
   * Fetches what it lacks, and says what is whole. It complains only if {@code patient} is false.
   */
  void collect(boolean patient) {
    if (wanted == null
        || partitions.isEmpty()
        || hasMoreToPull()
        || (world.keys != null && !hasSizesToTell())) {
      return;
    }
    for (int map = 0; map < wanted.getSourcesCount(); map++) {
      Slice slice = new Slice(map, wanted.getMapDigests(map));
      if (wanted.getSources(map) >= 0
          && !partitions.values().stream().allMatch(slices -> slices.contains(slice))) {
        OutputsMissing.Builder missing = fetch(slice);
        if (missing != null && !patient) {
          missing.setJob(job()).addMaps(map).addOutputs(wanted.getOutputs(map));
          worker.send(WorkerEvent.newBuilder().setOutputsMissing(missing));
        }
      }
    }
    PartitionsReady.Builder ready =
        PartitionsReady.newBuilder().setJob(job()).setDigest(wanted.getDigest());
    partitions().stream()
        .filter(
            p ->
                isWhole(p, wanted.getDigest())
                    && (world.time.now() >= filledAt
                        || (told != null && told.getPartitionsList().contains(p))))
        .forEach(ready::addPartitions);
    if (!ready.build().equals(told)) {
      told = ready.build();
      world.everReady.add(told);
      worker.send(WorkerEvent.newBuilder().setReady(withSizes(ready)));
    }
  }

  private boolean hasSizesToTell() {
    return !setup.getJob().getBoundaries().getUncut()
        && (told == null || !told.getPartitionsList().containsAll(partitions()));
  }

  private PartitionsReady.Builder withSizes(PartitionsReady.Builder ready) {
    Layout layout = new Layout(setup.getJob(), setup.getReduces());
    for (int reduce = 0; world.keys != null && reduce < layout.reduces(); reduce++) {
      if (partitions.containsKey(layout.readsOf(reduce).getFirst().partition())) {
        ready.putBytesByReduce(reduce, (long) world.keys.bytesOf(layout, reduce));
      }
    }
    return ready;
  }

  private OutputsMissing.Builder fetch(Slice slice) {
    WorkerInfo source = wanted.getWorkers(wanted.getSources(slice.map));
    FakeShuffle there = reach(source);
    Output output = there == null ? null : there.held.get(wanted.getOutputs(slice.map));
    if (output != null && output.adoptedFrom != null) {
      source = output.adoptedFrom.info;
      there = reach(source);
      if (there == null || output.adoptedFrom.keptIsDamaged) {
        world.reached("a kept source that failed");
        output = null;
      }
    }
    if (output == null) {
      return OutputsMissing.newBuilder().setSource(source.getName()).setUnreachable(there == null);
    }
    partitions.values().forEach(slices -> slices.add(slice));
    return null;
  }

  private FakeShuffle reach(WorkerInfo source) {
    return setup.getMappersList().contains(source) ? world.reach(worker, source, job()) : null;
  }

  private boolean isWhole(int partition, long digest) {
    Set<Slice> slices = partitions.get(partition);
    return wanted != null
        && wanted.getDigest() == digest
        && slices != null
        && IntStream.range(0, wanted.getSourcesCount())
            .allMatch(map -> slices.contains(new Slice(map, wanted.getMapDigests(map))));
  }

  List<Integer> readBy(Launch launch) {
    AttemptId id = launch.getAttempt();
    Layout layout = new Layout(setup.getJob(), setup.getReduces());
    return switch (id.getPhase()) {
      case GATHER -> List.of(layout.notices());
      case REDUCE -> launch.getPiecesCount() > 0 ? List.of() : layout.partitionsOf(id.getTask());
      case FRAGMENT -> layout.partitionsOf(launch.getFragment().getPiece());
      default -> List.of();
    };
  }

  WorkerInfo homeOf(int partition) {
    return setup.getHomesList().stream()
        .filter(each -> each.getPartitionsList().contains(partition))
        .findAny()
        .map(PartitionHome::getWorker)
        .orElse(null);
  }

  /** Streams an attempt's partitions. Returns the maps' digests in each, or null if it can't. */
  Set<List<Long>> read(Launch launch) {
    Set<List<Long>> read = new HashSet<>();
    for (int partition : readBy(launch)) {
      WorkerInfo named = homeOf(partition);
      FakeShuffle home = named == null ? null : world.reach(worker, named, job());
      if (named != null && home == null) {
        OutputsMissing.Builder report =
            OutputsMissing.newBuilder()
                .setJob(job())
                .setSource(named.getName())
                .setUnreachable(true);
        worker.send(WorkerEvent.newBuilder().setOutputsMissing(report));
      }
      if (home == null || !home.isWhole(partition, launch.getDigest())) {
        return null;
      }
      if (!home.equals(this)) {
        world.reached("a reduce away from its home");
      }
      read.add(home.wanted.getMapDigestsList());
    }
    return read;
  }
}
