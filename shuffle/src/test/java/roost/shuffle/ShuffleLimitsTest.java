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
import roost.shuffle.records.Slice;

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
