package roost.shuffle;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.FileId;
import roost.shuffle.TestCluster.Worker;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.Origin;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.SectionReader;
import roost.shuffle.task.BlockRanges;
import roost.shuffle.task.MapOutput;
import roost.shuffle.task.SectionInput;
import roost.wire.Layout;
import roost.wire.MapDigests;
import roost.wire.methods.RunnerMethods;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundOutput;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptCells;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.PutMapOutput;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.SectionPiece;
import roost.wire.proto.WorkerEvent;
import roost.wire.rpc.Exchange;

/** Plays the scheduler and the runners of one job. */
final class TestJob implements AutoCloseable {
  record Pair(int partition, String key, String value) {}

  private record Made(Worker source, long output, long digest) {}

  final List<OutputsMissing> missing = new CopyOnWriteArrayList<>();
  final Set<Worker> wantingList = ConcurrentHashMap.newKeySet();
  final Set<String> barred = new HashSet<>();

  /** Homes don't pull from these, which to them is as if all homes had stalled. */
  final Set<Worker> unlisted = new HashSet<>();

  final Set<Integer> mapsWithoutMirrors = new HashSet<>();
  boolean acceptsMaps = true;
  final AtomicBoolean throwsOnce = new AtomicBoolean();
  int maps;
  final Layout layout;
  private final TestCluster cluster;
  private final JobRecord record;
  private final int reduces;
  private final Worker[] homes;
  private final Map<Worker, JobShuffle> shuffles =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private final Map<Worker, PartitionsReady> ready = new ConcurrentHashMap<>();
  private final Map<Integer, Made> made = Collections.synchronizedMap(new TreeMap<>());
  private final Set<Integer> rerunning = new HashSet<>();
  long digest;
  private volatile MapOutputs list = MapOutputs.getDefaultInstance();

  /** Partitions go round the workers that are up. */
  TestJob(TestCluster cluster, JobRecord record, int reduces) {
    this.cluster = cluster;
    this.record = record;
    this.reduces = reduces;
    layout = new Layout(record, reduces);
    homes = new Worker[layout.partitions()];
    Arrays.setAll(homes, partition -> cluster.worker(partition % cluster.workers.size()));
    live().forEach(this::rejoin);
    setUp();
  }

  void rejoin(Worker worker) {
    shuffles.put(worker, worker.shuffle.open(record.getId(), event -> hear(worker, event)));
  }

  private void hear(Worker worker, WorkerEvent event) {
    if (throwsOnce.getAndSet(false)) {
      throw new IllegalStateException("A planted defect");
    }
    if (event.hasReady()) {
      ready.put(worker, event.getReady());
      if (event.getReady().getWantsList() && wantingList.add(worker)) {
        Thread.startVirtualThread(() -> brief(worker));
      }
    } else if (event.hasOutputsMissing()) {
      missing.add(event.getOutputsMissing());
    }
  }

  private List<Worker> live() {
    return cluster.workers.stream().filter(worker -> worker.up).toList();
  }

  /** Gives the partitions of workers that are down to others, and tells everybody. */
  void setUp() {
    List<Worker> live = live();
    JobSetup.Builder setup = JobSetup.newBuilder().setJob(record).setReduces(reduces).setMaps(maps);
    Arrays.setAll(homes, p -> homes[p].up ? homes[p] : live.get(p % live.size()));
    for (Worker worker : live) {
      if (!unlisted.contains(worker)) {
        setup.addMappers(worker.info);
      }
      PartitionHome.Builder home = setup.addHomesBuilder().setWorker(worker.info);
      IntStream.range(0, homes.length)
          .filter(p -> homes[p].equals(worker))
          .forEach(home::addPartitions);
    }
    live.stream()
        .filter(shuffles::containsKey)
        .forEach(worker -> shuffles.get(worker).setUp(setup.build()));
  }

  /** As the scheduler does it: every partition leaves its home for a moment. */
  void emptyHomes() {
    for (int step : List.of(1, -1)) {
      Collections.rotate(Arrays.asList(homes), step);
      setUp();
    }
  }

  void kill(Worker worker) throws IOException {
    shuffles.remove(worker).close();
    worker.stop();
  }

  MapOutput begin(Worker worker) throws IOException {
    long id = MapOutput.newId();
    PutMapOutput request = PutMapOutput.newBuilder().setJob(record.getId()).setOutput(id).build();
    Exchange exchange =
        cluster.rpc.open(
            worker.info.getAddress(), RunnerMethods.PUT_MAP_OUTPUT, request, Duration.ofMinutes(1));
    exchange.timeout(Duration.ofMinutes(1), Duration.ofMinutes(1));
    return new MapOutput(id, exchange, layout, shuffles.get(worker).batchBytes());
  }

  static void emit(MapOutput output, Origin origin, List<Pair> pairs) throws IOException {
    for (Pair pair : pairs) {
      if (output.add(pair.partition, origin, Bytes.of(pair.key), Bytes.of(pair.value))) {
        output.flush();
      }
    }
  }

  /** Runs an attempt, which becomes the one that counts. */
  void map(int map, Worker worker, List<Pair> pairs) throws IOException {
    launched(map);
    try (MapOutput output = begin(worker)) {
      emit(output, Origin.ofMap(output.id(), map), pairs);
      long digest = output.takeDigest();
      output.finish(
          OutputEnd.newBuilder().setMap(map).setDigest(digest), KeptCells.getDefaultInstance());
      made.put(map, new Made(worker, output.id(), digest));
    }
  }

  /** A list that is sent meanwhile must say so, or the worker drops the new output as unnamed. */
  private synchronized void launched(int map) {
    if (map < list.getOutputsCount()) {
      rerunning.add(map);
    }
  }

  /** Adopts the files that live workers have kept, and returns the others, which it has mapped. */
  List<Integer> mapKept(int map, Worker worker, List<Integer> files, IntFunction<List<Pair>> mapper)
      throws IOException {
    FindKept.Builder find = FindKept.newBuilder().setJob(record.getId());
    BlockRanges ranges = new BlockRanges();
    files.forEach(file -> ranges.add(TestCluster.BLOCK, (long) file * TestCluster.FILE_BYTES));
    find.addAllRanges(ranges.toList());
    live().forEach(source -> find.addSources(source.info));
    OutputEnd.Builder end = OutputEnd.newBuilder().setMap(map).setDigest(1);
    List<Integer> fresh = new ArrayList<>(files);
    for (FoundOutput found :
        cluster
            .rpc
            .call(
                worker.info.getAddress(),
                RunnerMethods.FIND_KEPT,
                find.build(),
                Duration.ofSeconds(30))
            .getOutputsList()
            .stream()
            .filter(
                each ->
                    !barred.contains(each.getSource())
                        && !(mapsWithoutMirrors.contains(map) && each.getMirror()))
            // As the runner's Adoption does: the homes are surer to have the newer.
            .sorted(
                Comparator.comparing(FoundOutput::getMirror)
                    .thenComparing(FoundOutput::getMadeMillis, Comparator.reverseOrder()))
            .toList()) {
      BitSet claimed = new BitSet();
      for (KeptCell cell : KeptCells.parseFrom(found.getCells()).getCellsList()) {
        if (fresh.remove(Integer.valueOf((int) (cell.getOffset() / TestCluster.FILE_BYTES)))) {
          claimed.set(cell.getNumber());
        }
      }
      if (!claimed.isEmpty()) {
        end.addClaimsBuilder()
            .setOutput(found.getOutput())
            .setSource(found.getSource())
            .setMirror(found.getMirror())
            .addAllCells(BitSets.ranges(claimed));
      }
    }
    try (MapOutput output = begin(worker)) {
      KeptCells.Builder cells = KeptCells.newBuilder();
      for (int file : fresh) {
        FileId id = new FileId(TestCluster.BLOCK, (long) file * TestCluster.FILE_BYTES);
        int number = cells.getCellsCount();
        emit(output, Origin.ofCell(output.id(), number, id, 0).labelled(file), mapper.apply(file));
        cells
            .addCellsBuilder()
            .setBlock(id.block())
            .setOffset(id.offset())
            .setNumber(number)
            .setBytes(TestCluster.FILE_BYTES);
      }
      output.finish(end, cells.build());
      made.put(map, new Made(worker, output.id(), 1));
      if (acceptsMaps) {
        shuffles.get(worker).keep(List.of(output.id()));
      }
    }
    return fresh;
  }

  /** Tells the homes which outputs count. */
  synchronized void name() {
    digest = made.values().stream().map(Made::digest).toList().hashCode();
    MapOutputs.Builder outputs = MapOutputs.newBuilder().setJob(record.getId()).setDigest(digest);
    for (Made one : made.values()) {
      outputs
          .addMapDigests(one.digest)
          .addOutputs(one.output)
          .addSources(outputs.getWorkersCount())
          .addWorkers(one.source.info);
    }
    list = outputs.build();
    rerunning.clear();
    List.copyOf(shuffles.keySet()).forEach(this::brief);
  }

  private synchronized void brief(Worker home) {
    MapOutputs.Builder outline = MapOutputs.newBuilder().setJob(list.getJob()).setDigest(digest);
    outline
        .getOutlineBuilder()
        .setMaps(list.getOutputsCount())
        .setRerunning(!rerunning.isEmpty())
        .setCheck(MapDigests.inOrder(list.getMapDigestsList()));
    IntStream.range(0, list.getOutputsCount())
        .filter(map -> list.getWorkers(map).getName().equals(home.info.getName()))
        .forEach(map -> outline.getOutlineBuilder().addOwn(list.getOutputs(map)));
    MapOutputs.Builder whole = list.toBuilder();
    rerunning.forEach(map -> whole.setSources(map, -1));
    MapOutputs word = (wantingList.contains(home) ? whole : outline).build();
    Optional.ofNullable(shuffles.get(home)).ifPresent(shuffle -> shuffle.sources(word));
  }

  /** Asks the homes for what an earlier job read, and returns the word of this partition's. */
  PartitionsReady recall(long earlier, int partition) throws Exception {
    digest = earlier;
    MapOutputs word =
        MapOutputs.newBuilder().setJob(record.getId()).setDigest(digest).setRecalled(true).build();
    shuffles.values().forEach(shuffle -> shuffle.sources(word));
    Supplier<PartitionsReady> said =
        () -> ready.getOrDefault(homes[partition], PartitionsReady.getDefaultInstance());
    TestCluster.await(() -> isReady(partition) || said.get().getForgotten());
    return said.get();
  }

  /** As a scheduler that has had the partitions elsewhere for a moment. */
  void forgetWhatIsReady() {
    ready.clear();
  }

  boolean isReady(int partition) {
    PartitionsReady word = ready.get(homes[partition]);
    return word != null
        && word.getDigest() == digest
        && word.getPartitionsList().contains(partition);
  }

  void awaitReady() throws Exception {
    TestCluster.await(() -> IntStream.range(0, homes.length).allMatch(this::isReady));
  }

  Set<Integer> missingMaps() {
    return missing.stream()
        .flatMap(report -> report.getMapsList().stream())
        .collect(Collectors.toSet());
  }

  long crossRackBytes() {
    return shuffles.values().stream().mapToLong(JobShuffle::takeCrossRackBytes).sum();
  }

  /** What a reducer gets, as "key value", on the home of each partition or on another worker. */
  List<String> reduce(int reduce, @Nullable Worker on, Long... labels) throws IOException {
    List<String> records = new ArrayList<>();
    for (int partition : layout.partitionsOf(reduce)) {
      ReadPartition.Builder request =
          ReadPartition.newBuilder()
              .setJob(record.getId())
              .setPartition(partition)
              .setDigest(digest)
              .addAllLabels(List.of(labels));
      Optional.ofNullable(layout.from(reduce)).ifPresent(request::setFromKey);
      Optional.ofNullable(layout.to(reduce)).ifPresent(request::setToKey);
      String address = (on == null ? homes[partition] : on).info.getAddress();
      try (Exchange worker =
          cluster.rpc.open(
              address, RunnerMethods.READ_PARTITION, request.build(), Duration.ofMinutes(1))) {
        RecordCursor cursor =
            new SectionReader(
                new SectionInput(worker, _ -> {}),
                SectionInput.identityOf(request.build()),
                0,
                _ -> {});
        while (cursor.next()) {
          records.add(cursor.key() + " " + cursor.value());
        }
      }
    }
    return records;
  }

  /** Starts to read in a worker's name, and stops after the first bytes. */
  Exchange readAndStall(int partition, Worker reader) throws IOException {
    ReadPartition.Builder request =
        ReadPartition.newBuilder().setJob(record.getId()).setPartition(partition).setDigest(digest);
    Exchange home =
        cluster.rpc.open(
            homes[partition].info.getAddress(),
            ShuffleMethods.READ_SECTION,
            request.setAddress(reader.info.getAddress()).build(),
            Duration.ofMinutes(1));
    while (home.payloadBytes() == 0) {
      home.receive(SectionPiece.parser());
    }
    return home;
  }

  List<String> reduceAll() throws Exception {
    awaitReady();
    List<String> all = new ArrayList<>();
    for (int reduce = 0; reduce < reduces; reduce++) {
      all.addAll(reduce(reduce, null));
    }
    return all;
  }

  /** What {@link #reduceAll} must give for pairs that were emitted in this order. */
  static List<String> sorted(Stream<Pair> pairs) {
    return pairs
        .sorted(Comparator.comparingInt(Pair::partition).thenComparing(Pair::key))
        .map(pair -> pair.key + " " + pair.value)
        .toList();
  }

  @Override
  public void close() {
    shuffles.values().forEach(JobShuffle::close);
    shuffles.clear();
  }
}
