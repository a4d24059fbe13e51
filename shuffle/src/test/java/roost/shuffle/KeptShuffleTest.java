package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.FileId;
import roost.folders.WorkerFolder;
import roost.shuffle.TestCluster.Worker;
import roost.shuffle.TestJob.Pair;
import roost.shuffle.kept.StateFile;
import roost.shuffle.records.Origin;
import roost.shuffle.task.MapOutput;
import roost.testing.KnownBug;
import roost.wire.RoostException;
import roost.wire.proto.KeptCells;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.SavedBatch;
import roost.wire.proto.SavedOutput;
import roost.wire.proto.SavedShuffle;
import roost.wire.rpc.Exchange;

/** Later jobs get the same records with all, some or none of what earlier ones kept. */
class KeptShuffleTest {
  private static final List<String> PARTITIONS = List.of("3", "6");
  private static final int MAPS = 6;

  @TempDir Path folder;

  private TestCluster cluster;
  private final List<Integer> files = new ArrayList<>(IntStream.range(0, 30).boxed().toList());
  private final Set<Integer> mapped = new TreeSet<>();
  private long crossRackBytes;
  private Set<Integer> mapsWithoutMirrors = Set.of();
  private int nights;
  private long digest;

  @BeforeEach
  void firstNight() throws Exception {
    cluster = new TestCluster(folder, 3, 2 << 20);
    assertThat(night(PARTITIONS)).hasSize(30);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  /** File 50 has keys of the middle partition only. */
  private static List<Pair> pairs(int file) {
    Random random = new Random(file);
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0; i < 1500; i++) {
      String key = "%03d".formatted(file == 50 ? random.nextInt(300, 600) : random.nextInt(1000));
      int partition = (int) PARTITIONS.stream().filter(first -> first.compareTo(key) <= 0).count();
      pairs.add(new Pair(partition, key, i + "x".repeat(100) + "<file" + file + ">"));
    }
    return pairs;
  }

  /** Checks a job over the files, whose maps differ each night. Returns those that it mapped. */
  private Set<Integer> night(List<String> parts) throws Exception {
    mapped.clear();
    nights++;
    try (TestJob job = cluster.keptJob(PARTITIONS, parts)) {
      mapAll(job);
      List<String> expected =
          TestJob.sorted(files.stream().sorted().flatMap(file -> pairs(file).stream()));
      List<String> got = null;
      for (int tries = 0; got == null; tries++) {
        assertThat(tries).isLessThan(20);
        TestCluster.await(
            () -> !job.missing.isEmpty() || IntStream.range(0, 3).allMatch(job::isReady));
        got = reduceOrMapAgain(job);
      }
      assertThat(got.equals(expected)).as("every record, once and in order").isTrue();
      crossRackBytes = job.crossRackBytes();
      digest = job.digest;
      mapsWithoutMirrors = job.mapsWithoutMirrors;
    }
    return Set.copyOf(mapped);
  }

  private List<String> reduceOrMapAgain(TestJob job) throws Exception {
    if (!job.missing.isEmpty()) {
      for (OutputsMissing report : job.missing) {
        if (report.getOnlyMirrors()) {
          job.mapsWithoutMirrors.addAll(report.getMapsList());
        } else {
          job.barred.add(report.getSource());
        }
      }
      mapAll(job);
      job.missing.clear();
      return null;
    }
    try {
      return job.reduceAll();
    } catch (RoostException damaged) {
      return null;
    }
  }

  private void mapAll(TestJob job) throws IOException {
    List<Worker> live = cluster.workers.stream().filter(worker -> worker.up).toList();
    for (int i = 0; i < MAPS; i++) {
      int map = i;
      List<Integer> own = files.reversed().stream().filter(file -> mapOf(file) == map).toList();
      mapped.addAll(
          job.mapKept(
              map, live.get((map + nights - 1) % live.size()), own, KeptShuffleTest::pairs));
    }
    job.name();
  }

  private int mapOf(int file) {
    return file / nights % MAPS;
  }

  private void restartAll() throws IOException {
    for (Worker worker : cluster.workers) {
      worker.stop();
    }
    for (Worker worker : cluster.workers) {
      worker.start();
    }
  }

  @Test
  void aNightStartedAtOnceMapsAndMovesOnlyWhatIsNew() throws Exception {
    long first = crossRackBytes;
    assertThat(night(PARTITIONS)).isEmpty();
    assertThat(crossRackBytes).isZero();
    files.add(40);
    files.remove(Integer.valueOf(7));
    assertThat(night(PARTITIONS)).containsExactly(40);
    assertThat(crossRackBytes).isBetween(1L, first / 15);
  }

  @Test
  void anAttemptThatWasNotAcceptedLeavesNothingToAdopt() throws Exception {
    files.add(40);
    try (TestJob job = cluster.keptJob(PARTITIONS, PARTITIONS)) {
      job.acceptsMaps = false;
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(job.mapKept(0, cluster.worker(0), files, _ -> List.of())).containsExactly(40);
      }
    }
    assertThat(night(PARTITIONS)).containsExactly(40);
  }

  @Test
  void partsNeedNotBeThePartitions() throws Exception {
    assertThat(night(List.of())).isEmpty();
    assertThat(night(List.of("000", "15", "3", "301", "301", "6", "999", "a"))).isEmpty();
    try (TestJob job = cluster.keptJob(PARTITIONS, List.of("15", "45"))) {
      mapAll(job);
      job.awaitReady();
      assertThat(job.reduce(1, null)).first().asString().startsWith("150 ");
      assertThat(job.reduce(1, null)).last().asString().startsWith("449 ");
    }
  }

  @Test
  void aReaderOfSomeLabelsGetsOnlyTheirRecordsFromOldRunsAndNew() throws Exception {
    restartAll();
    files.add(40);
    try (TestJob job = cluster.keptJob(PARTITIONS, List.of())) {
      mapAll(job);
      job.awaitReady();
      assertThat(job.reduce(0, null, 40L)).isEqualTo(TestJob.sorted(pairs(40).stream()));
      assertThat(job.reduce(0, null, 3L, 40L, 99L))
          .isEqualTo(TestJob.sorted(Stream.of(3, 40).flatMap(file -> pairs(file).stream())));
    }
  }

  @Test
  void aSubsetLeavesTheRestForLater() throws Exception {
    List<Integer> all = List.copyOf(files);
    files.retainAll(List.of(3, 4, 20));
    assertThat(night(PARTITIONS)).isEmpty();
    files.clear();
    files.addAll(all);
    assertThat(night(PARTITIONS)).isEmpty();
  }

  @Test
  void aRestartOfAllWorkersLosesNothing() throws Exception {
    restartAll();
    assertThat(night(PARTITIONS)).isEmpty();
    assertThat(crossRackBytes).isZero();
  }

  @Test
  void oneDeathCostsNoMapping() throws Exception {
    awaitMirrors();
    restartAll();
    cluster.worker(1).stop();
    assertThat(night(PARTITIONS)).isEmpty();
    // The homes' sweeps must take the mirror's word for the dead worker's outputs.
    files.remove(Integer.valueOf(1));
    cluster.withdrawn.add(1);
    TestCluster.await(() -> copiesOf(1, cluster.worker(0)) + copiesOf(1, cluster.worker(2)) == 0);
    assertThat(night(PARTITIONS)).isEmpty();
    cluster.worker(1).start();
    assertThat(night(PARTITIONS)).isEmpty();
  }

  @Test
  void aFollowUpFetchesOnlyItsKeysOfADeadHomesPartitionAndRunsNoMap() throws Exception {
    awaitMirrors();
    files.add(50);
    files.remove(Integer.valueOf(7));
    night(PARTITIONS);
    TestCluster.await(() -> savedMirrors() == MAPS + 1);
    cluster.worker(1).stop();

    try (TestJob job = cluster.keptJob(PARTITIONS, List.of(), "400", "402", "410", "411")) {
      assertThat(job.recall(digest, 1).getForgotten()).isFalse();

      Stream<Pair> all = files.stream().sorted().flatMap(file -> pairs(file).stream());
      assertThat(job.reduce(0, null))
          .isEqualTo(TestJob.sorted(all.filter(pair -> pair.key().matches("400|401|410"))))
          .anyMatch(record -> record.endsWith("<file50>"));
    }
  }

  @Test
  void aFollowUpNeedsTheMapsIfASourceIsGoneToo() throws Exception {
    awaitMirrors();
    cluster.worker(1).stop();
    cluster.worker(2).stop();

    try (TestJob job = cluster.keptJob(PARTITIONS, List.of(), "400", "402")) {
      assertThat(job.recall(digest, 1).getForgotten()).isTrue();
    }
  }

  /** The two workers that are left are in different racks, so what they exchange is counted. */
  @Test
  void aFollowUpMovesLittleOfADeadHomesPartition() throws Exception {
    awaitMirrors();
    cluster.worker(0).stop();

    try (TestJob job = cluster.keptJob(PARTITIONS, List.of(), "100", "102")) {
      assertThat(job.recall(digest, 0).getForgotten()).isFalse();

      assertThat(job.crossRackBytes()).isBetween(1L, crossRackBytes / 100);
    }
  }

  @Test
  @KnownBug("A follow-up that must run maps refills its dead home's whole partition")
  void aFollowUpOnAChangedInputMovesAsLittle() throws Exception {
    awaitMirrors();
    cluster.worker(0).stop();
    files.remove(Integer.valueOf(7));

    try (TestJob job = cluster.keptJob(PARTITIONS, List.of(), "100", "102")) {
      mapAll(job);
      TestCluster.await(() -> job.isReady(0));

      assertThat(job.crossRackBytes()).isLessThan(crossRackBytes / 100);
    }
  }

  @Test
  void twoDeathsCostOnlyThoseWorkersFilesAndAreMendedAtOnce() throws Exception {
    awaitMirrors();
    cluster.worker(1).stop();
    cluster.worker(2).stop();
    Set<Integer> theirs = files.stream().filter(file -> file % 3 != 0).collect(Collectors.toSet());
    mapped.clear();
    try (TestJob job = cluster.keptJob(PARTITIONS, PARTITIONS)) {
      mapAll(job);
      TestCluster.await(() -> !job.missing.isEmpty());
      assertThat(job.missing)
          .allMatch(report -> report.getSource().equals("w0") && report.getOnlyMirrors());
      IntStream.range(0, MAPS).forEach(job.mapsWithoutMirrors::add);
      mapAll(job);
      assertThat(mapped).isEqualTo(theirs);
      job.awaitReady();
    }
    assertThat(night(PARTITIONS)).isEmpty();
  }

  /** A file's records are in a log and in runs, and those that one worker has twice in a mirror. */
  private void awaitMirrors() throws Exception {
    for (int file : List.of(0, 1, 2, 3, 4, 5)) {
      TestCluster.await(() -> copiesOf(file) == allCopiesOf(file));
    }
    TestCluster.await(() -> savedMirrors() == MAPS);
  }

  private long savedMirrors() throws IOException {
    long mirrors = 0;
    for (Worker worker : cluster.workers) {
      if (Files.exists(stateOf(worker))) {
        mirrors += saved(worker).getOutputsList().stream().filter(SavedOutput::getMirror).count();
      }
    }
    return mirrors;
  }

  private static Path stateOf(Worker worker) {
    return WorkerFolder.kept(worker.folder).resolve("0000000000000007/state");
  }

  private static SavedShuffle saved(Worker worker) throws IOException {
    return StateFile.decode(Files.readAllBytes(stateOf(worker)));
  }

  private static long allCopiesOf(int file) {
    return 2L * pairs(file).size()
        + pairs(file).stream().filter(pair -> pair.partition() == file % 3).count();
  }

  @Test
  void anOutputThatOutlivesItsSourcesRestartStillStandsForWhatItAdopted() throws Exception {
    files.add(40);
    Worker source = cluster.worker(0);
    try (TestJob job = cluster.keptJob(PARTITIONS, PARTITIONS)) {
      job.kill(cluster.worker(1));
      job.kill(cluster.worker(2));
      cluster.worker(1).start();
      cluster.worker(2).start();
      job.setUp();
      assertThat(job.mapKept(0, source, files, KeptShuffleTest::pairs)).containsExactly(40);
      job.kill(source);
      source.start();
      cluster.workers.forEach(job::rejoin);
      job.setUp();
      job.name();
      assertThat(job.reduceAll().size()).isEqualTo(files.size() * pairs(0).size());
    }
  }

  @Test
  void frozenReadersOfAnEndedJobHoldNoMemoryFromTheNext() throws Exception {
    List<Pair> large =
        IntStream.range(0, 40_000).mapToObj(i -> new Pair(0, "k" + i, "x".repeat(1000))).toList();
    List<Exchange> frozen = new ArrayList<>();
    try (TestJob job = cluster.job(1)) {
      job.map(0, cluster.worker(1), large);
      job.name();
      job.awaitReady();
      frozen.add(job.readAndStall(0, cluster.worker(1)));
      frozen.add(job.readAndStall(0, cluster.worker(1)));
    }
    assertTimeoutPreemptively(Duration.ofSeconds(60), () -> night(PARTITIONS));
    frozen.forEach(Exchange::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void damagedMissingAndSwappedFilesChangeNoRecord(int seed) throws Exception {
    Random random = new Random(seed);
    awaitMirrors();
    for (Worker worker : cluster.workers) {
      worker.stop();
    }
    Set<Integer> harmedAtSource = new TreeSet<>();
    Set<Integer> harmedAtMirror = new TreeSet<>();
    Map<Worker, SavedShuffle> states = new HashMap<>();
    for (Worker worker : cluster.workers) {
      SavedShuffle state = saved(worker);
      states.put(worker, state);
      Set<String> harmed = harmSome(worker.files(), random);
      for (SavedOutput output : state.getOutputsList()) {
        if (harmed.contains("state") || segmentsOf(output, state).anyMatch(harmed::contains)) {
          (output.getMirror() ? harmedAtMirror : harmedAtSource).addAll(filesOf(output));
        }
      }
      worker.start();
    }
    harmedAtSource.removeAll(night(PARTITIONS));

    // A chore could find the damage in logs that no home needed at any time. This finds it all now.
    for (Map.Entry<Worker, SavedShuffle> state : states.entrySet()) {
      cluster.verify(state.getKey(), state.getValue().getOutputsList());
    }
    while (!night(PARTITIONS).isEmpty()) {
      assertThat(harmedAtSource).containsAll(mapped);
      // A sound mirror will do, unless a home needs other slices than it has.
      assertThat(mapped)
          .allMatch(
              file -> harmedAtMirror.contains(file) || mapsWithoutMirrors.contains(mapOf(file)));
      harmedAtSource.removeAll(mapped);
    }
  }

  /** Returns the names of those that it has changed or moved. */
  private static Set<String> harmSome(List<Path> kept, Random random) throws IOException {
    Set<String> harmed = new TreeSet<>();
    for (Path file : kept) {
      byte[] sound = Files.readAllBytes(file);
      switch (random.nextInt(12)) {
        case 0 -> {
          byte[] flipped = sound.clone();
          flipped[random.nextInt(sound.length)] ^= 1;
          Files.write(file, flipped);
        }
        case 1 -> Files.write(file, Arrays.copyOf(sound, random.nextInt(sound.length)));
        case 2 -> Files.write(file, Files.readAllBytes(kept.getLast()));
        case 3 -> Files.move(file, file.resolveSibling("lost" + random.nextInt()));
        default -> {}
      }
      if (!Files.exists(file) || !Arrays.equals(sound, Files.readAllBytes(file))) {
        harmed.add(file.getFileName().toString());
      }
    }
    return harmed;
  }

  private static Stream<String> segmentsOf(SavedOutput output, SavedShuffle state) {
    List<Long> serials = output.getBatchesList().stream().map(SavedBatch::getSerial).toList();
    return state.getSegmentsList().stream()
        .filter(segment -> !Collections.disjoint(serials, segment.getIndex().getSerialsList()))
        .map(segment -> HexFormat.of().toHexDigits(segment.getFile()));
  }

  private static List<Integer> filesOf(SavedOutput output) throws IOException {
    return KeptCells.parseFrom(output.getCells()).getCellsList().stream()
        .map(cell -> (int) (cell.getOffset() / TestCluster.FILE_BYTES))
        .toList();
  }

  @Test
  void aWithdrawnFileLeavesEveryDiskAlsoOfAWorkerThatWasDown() throws Exception {
    awaitMirrors();
    cluster.worker(2).stop();
    files.removeAll(List.of(4, 5));
    cluster.withdrawn.addAll(List.of(4, 5));
    TestCluster.await(() -> copiesOf(4, cluster.worker(0)) + copiesOf(4, cluster.worker(1)) == 0);
    assertThat(copiesOf(4, cluster.worker(2))).isPositive();
    cluster.worker(2).start();
    TestCluster.await(() -> copiesOf(4) + copiesOf(5) == 0 && copiesOf(6) >= allCopiesOf(6));
    assertThat(night(PARTITIONS)).isEmpty();
    restartAll();
    assertThat(night(PARTITIONS)).isEmpty();
    assertThat(crossRackBytes).isZero();
  }

  @Test
  void nothingIsLeftOnceAllFilesAreWithdrawn() throws Exception {
    awaitMirrors();
    cluster.withdrawn.addAll(files);
    TestCluster.await(() -> cluster.workers.stream().allMatch(worker -> worker.files().isEmpty()));
    cluster.withdrawn.clear();
    assertThat(night(PARTITIONS)).hasSize(30);
  }

  @Test
  void theRunsOfManyNightsAreMerged() throws Exception {
    for (int file = 30; file < 40; file++) {
      files.add(file);
      assertThat(night(PARTITIONS)).containsExactly(file);
    }
    TestCluster.await(() -> saved(cluster.worker(0)).getLots(0).getRunsCount() < 8);
    assertThat(night(PARTITIONS)).isEmpty();
  }

  @Test
  void soAreThoseOfNightsThatEachAddAThirdOfARun() throws Exception {
    // With more nights, a merge ahead of the reducers could stand in for the one between jobs.
    for (int first = 30; first < 50; first += 5) {
      files.addAll(IntStream.range(first, first + 5).boxed().toList());
      assertThat(night(PARTITIONS)).hasSize(5);
    }
    restartAll();

    // Unmerged, the first night's two runs and these four make six.
    TestCluster.await(() -> saved(cluster.worker(0)).getLots(0).getRunsCount() < 6);
  }

  @Test
  void whatAnEarlierReleaseKeptIsRemoved() throws Exception {
    Worker worker = cluster.worker(0);
    worker.stop();
    Path old = Files.createDirectories(WorkerFolder.kept(worker.folder).resolve("12"));
    Files.writeString(old.resolve("pack"), "genotypes");
    worker.start();
    assertThat(old).doesNotExist();
  }

  @Test
  void soIsWhatWasKeptWithALogForEachOutput() throws Exception {
    for (Worker worker : cluster.workers) {
      worker.stop();
    }
    for (Worker worker : cluster.workers) {
      byte[] state = Files.readAllBytes(stateOf(worker));
      Files.write(stateOf(worker), ByteBuffer.wrap(state).putInt(5).array());
      worker.start();
      assertThat(worker.files()).isEmpty();
    }
    assertThat(night(PARTITIONS)).hasSize(30);
  }

  @Test
  void aLostAttemptLeavesTheSegmentsThatItSharesWithKeptOnes() throws Exception {
    Worker source = cluster.worker(0);
    try (TestJob job = cluster.keptJob(PARTITIONS, PARTITIONS)) {
      for (int map = 0; map < 20; map++) {
        int file = 40 + map % 2;
        job.acceptsMaps = file == 41;
        job.mapKept(map, source, List.of(100 + map), _ -> pairs(file).subList(0, 500));
      }
      assertThat(copiesOf(40, source)).isPositive();
    }
    TestCluster.await(() -> copiesOf(40) == 0 && copiesOf(41, source) >= 10 * 500);
  }

  @Test
  void refusedAttemptsLeaveHomesThatAreEmptiedAndWhatWasKeptReturns() throws Exception {
    try (TestJob job = cluster.keptJob(PARTITIONS, PARTITIONS)) {
      try (MapOutput refused = job.begin(cluster.worker(0))) {
        FileId file = new FileId(TestCluster.BLOCK, 40L * TestCluster.FILE_BYTES);
        TestCluster.await(
            () -> {
              TestJob.emit(refused, Origin.ofCell(refused.id(), 0, file, 0), pairs(40));
              return copiesOf(40, cluster.worker(1)) > 0;
            });
      }
      job.emptyHomes();
      files.add(41);
      assertThat(job.mapKept(0, cluster.worker(0), files, KeptShuffleTest::pairs))
          .containsExactly(41);
      job.name();
      job.awaitReady();

      TestCluster.await(() -> copiesOf(40, cluster.worker(1)) == 0);
      assertThat(
              job.reduceAll()
                  .equals(TestJob.sorted(files.stream().flatMap(file -> pairs(file).stream()))))
          .isTrue();
    }
  }

  @Test
  void theSegmentsOfManyNightsAreMergedAndRefillAHome() throws Exception {
    for (int first = 30; first < 60; first += 6) {
      files.addAll(IntStream.range(first, first + 6).map(file -> file * 7).boxed().toList());
      assertThat(night(PARTITIONS)).hasSize(6);
    }
    int spilledAtMost = 256 << 10;
    TestCluster.await(
        () ->
            saved(cluster.worker(0)).getSegmentsList().stream()
                .anyMatch(each -> each.getIndex().getEndsList().getLast() > 3L * spilledAtMost));
    restartAll();
    cluster.worker(1).stop();
    night(PARTITIONS);
  }

  private long copiesOf(int file) throws IOException {
    long copies = 0;
    for (Worker worker : cluster.workers) {
      copies += copiesOf(file, worker);
    }
    return copies;
  }

  private static long copiesOf(int file, Worker worker) throws IOException {
    return worker.copiesOf("<file" + file + ">");
  }
}
