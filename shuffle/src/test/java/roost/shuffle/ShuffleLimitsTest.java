package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import roost.api.BadInputException;
import roost.shuffle.TestCluster.Worker;
import roost.shuffle.TestJob.Pair;
import roost.shuffle.records.Origin;
import roost.shuffle.records.Slice;
import roost.shuffle.task.MapOutput;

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

      // The sizes are those of docs/shuffle.md. Each map and each run may add two short ones.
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
