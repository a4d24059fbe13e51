package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import roost.api.BadInputException;
import roost.folders.WorkerFolder;
import roost.shuffle.TestCluster.Worker;
import roost.shuffle.TestJob.Pair;
import roost.shuffle.records.Origin;
import roost.shuffle.records.Slice;
import roost.shuffle.task.MapOutput;
import roost.wire.proto.OutputsMissing;
import roost.wire.rpc.Exchange;

/** The shuffle at the edges of its links, its memory and its records' size. */
class ShuffleLimitsTest {
  @TempDir Path folder;

  private static List<Pair> kilobytes(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Pair(0, "key" + i % 97, i + "x".repeat(1000)))
        .toList();
  }

  @ParameterizedTest
  @EnumSource
  void pullsThatGoWrongAreTakenUpAgainAndNoMapIsMissed(FaultyLink.Fault fault) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1 << 20);
        FaultyLink link = new FaultyLink(cluster.worker(1).info.getAddress(), fault, 300_000)) {
      Worker source = cluster.worker(1);
      source.info = source.info.toBuilder().setAddress(link.address()).build();
      List<Pair> pairs = kilobytes(4000);
      try (TestJob job = cluster.job(1)) {
        job.map(0, source, pairs);
        job.name();

        assertThat(job.reduceAll().equals(TestJob.sorted(pairs.stream()))).isTrue();
        assertThat(link.faults()).isGreaterThan(10);
        assertThat(job.missing).isEmpty();
        assertThat(job.crossRackBytes()).as("whole batches are kept").isLessThan(6_000_000);
      }
    }
  }

  @Test
  void aShuffleOfFourTimesTheMemoryMakesFewAndLongRequests() throws Exception {
    int memory = 12 << 20;
    List<Pair> pairs = kilobytes(4000);
    int maps = 12;
    long bytes = 1010L * pairs.size() * maps;
    try (TestCluster cluster = new TestCluster(folder, 1, memory);
        TestJob job = cluster.job(1)) {
      for (int map = 0; map < maps; map++) {
        job.map(map, cluster.worker(0), pairs);
      }
      job.name();

      assertThat(job.reduceAll().size()).isEqualTo(maps * pairs.size());

      // Requests' sizes follow from the memory. Each map and each run may add two short ones.
      long runs = 2 * bytes / memory + 1;
      long toLogs = bytes / (memory / 12);
      long toRuns = bytes / (memory / 24);
      long fromRuns = bytes / (memory / 4 * 3 / 4 / runs);
      assertThat(cluster.worker(0).shuffle.diskRequests())
          .isBetween(toLogs, toLogs + toRuns + fromRuns + 2 * (maps + runs));
    }
  }

  @Test
  void anEndedJobGivesItsMemoryBack() throws Exception {
    List<Pair> pairs = kilobytes(700);
    try (TestCluster cluster = new TestCluster(folder, 2, 4 << 20)) {
      for (int jobs = 0; jobs < 20; jobs++) {
        try (TestJob job = cluster.job(1)) {
          job.map(0, cluster.worker(1), pairs);
          job.name();
          assertThat(job.reduceAll().size()).isEqualTo(pairs.size());
          assertThat(cluster.bytesOnDisk()).isZero();
        }
      }
    }
  }

  @Test
  void anEndedJobsUnfinishedMapDoesNotFailAnothersMap() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1 << 20)) {
      Worker worker = cluster.worker(0);
      TestJob ended = cluster.job(1);
      try (MapOutput unfinished = ended.begin(worker)) {
        TestJob.emit(unfinished, Origin.ofMap(unfinished.id(), 0), kilobytes(1000));
        ended.close();
        TestCluster.await(() -> cluster.bytesOnDisk() == 0);

        try (TestJob next = cluster.job(1)) {
          next.map(0, worker, kilobytes(2000));
          next.name();
          assertThat(next.reduceAll().size()).isEqualTo(2000);
        }
      }
    }
  }

  @Test
  void mergesOfLongRecordsTakeTurns() throws Exception {
    String value = "x".repeat(33 << 20);
    try (TestCluster cluster = new TestCluster(folder, 1, 8 << 20);
        TestJob job = cluster.job(2);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int map = 0; map < 2; map++) {
        job.map(
            map,
            cluster.worker(0),
            List.of(new Pair(0, "k" + map, value), new Pair(1, "k" + map, value)));
      }
      job.name();
      job.awaitReady();
      TestCluster.await(() -> cluster.bytesOnDisk() > 7L * value.length());

      Future<List<String>> second;
      try (Exchange _ = job.readAndStall(0, cluster.worker(0))) {
        second = threads.submit(() -> job.reduce(1, null));
        assertThatThrownBy(() -> second.get(2, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
      }
      assertThat(second.get().equals(List.of("k0 " + value, "k1 " + value))).isTrue();
    }
  }

  @Test
  void damageInALongSliceIsMissedAsInAnyOther() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 1 << 20);
        TestJob job = cluster.job(1)) {
      job.kill(cluster.worker(0));
      for (int map = 0; map < 2; map++) {
        job.map(map, cluster.worker(1), List.of(new Pair(0, "k", "x".repeat(5 << 20))));
      }
      Path log = cluster.worker(1).files().getFirst();
      byte[] bytes = Files.readAllBytes(log);
      bytes[3 << 20] ^= 1;
      Files.write(log, bytes);
      job.setUp();
      job.name();

      TestCluster.await(() -> !job.missing.isEmpty());
      assertThat(job.missingMaps()).containsExactly(0);
      assertThat(job.missing).noneMatch(OutputsMissing::getUnreachable);
    }
  }

  @Test
  void aHomeOutlivesAnException() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1, 1 << 20);
        TestJob job = cluster.job(1)) {
      job.map(0, cluster.worker(0), kilobytes(10));
      job.throwsOnce.set(true);
      job.name();
      assertThat(job.reduceAll()).hasSize(10);
      assertThat(job.throwsOnce).isFalse();
    }
  }

  @Test
  void moreMapsThanAWorkerCouldListAreRefusedWithTheReason() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1, 1 << 20);
        TestJob job = cluster.job(1)) {
      job.maps = 200_001;
      job.setUp();
      assertThatThrownBy(() -> job.map(0, cluster.worker(0), kilobytes(1)))
          .hasMessageContaining("200,000 maps, not 200,001");
    }
  }

  @Test
  void nothingIsWrittenOnTheBareMountPointOfADiskThatHasGone() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1, 1 << 20);
        TestJob job = cluster.keptJob(List.of(), List.of())) {
      job.mapKept(0, cluster.worker(0), List.of(1), _ -> kilobytes(10));
      Files.delete(cluster.worker(0).folder.resolve(WorkerFolder.IDENTITY));
    }
    assertThat(WorkerFolder.kept(folder.resolve("w0"))).isEmptyDirectory();
  }

  @Test
  void aStoppedWorkerHasNoSweepingThreadLeft() throws IOException {
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    new TestCluster(folder, 1, 1 << 20).close();

    assertThat(Thread.getAllStackTraces().keySet())
        .filteredOn(thread -> !before.contains(thread))
        .map(Thread::getName)
        .doesNotContain("shuffle-trimmer", "shuffle-sweeper", "shuffle-mirrors");
  }

  @Test
  void aRecordOneByteOverTheLimitIsRefused() throws IOException {
    List<Pair> pairs = List.of(new Pair(0, "k", "x".repeat(Slice.MOST_RECORD_BYTES)));
    try (TestCluster cluster = new TestCluster(folder, 1, 1 << 20);
        TestJob job = cluster.job(1)) {
      assertThatThrownBy(() -> job.map(0, cluster.worker(0), pairs))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("64 MiB at most");
    }
  }
}
