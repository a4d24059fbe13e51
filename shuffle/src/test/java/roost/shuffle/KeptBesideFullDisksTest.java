package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.shuffle.TestJob.Pair;

/** The first worker is the source and the home of all records, so they need a mirror. */
class KeptBesideFullDisksTest {
  private static final int RECORDS = 100;

  @TempDir Path folder;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(folder, 3, 2 << 20);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aMirrorGoesToTheNextMateIfTheFirstHasNoRoom() throws Exception {
    cluster.worker(2).full = true;

    mapTwoFiles().close();

    TestCluster.await(() -> cluster.worker(1).copiesOf("<file0>") == RECORDS);
    assertThat(cluster.worker(2).copiesOf("<file0>")).isZero();
  }

  @Test
  void aPurgeWithoutRoomWaitsForTheJob() throws Exception {
    try (TestJob job = mapTwoFiles()) {
      cluster.worker(0).full = true;
      cluster.withdrawn.add(1);
      cluster.awaitSweep();

      assertThat(job.reduceAll()).containsAll(TestJob.sorted(pairs(0).stream()));
      cluster.worker(0).full = false;
    }

    TestCluster.await(
        () ->
            cluster.worker(0).copiesOf("<file0>") >= RECORDS
                && cluster.worker(0).copiesOf("<file1>") == 0);
  }

  private TestJob mapTwoFiles() throws Exception {
    TestJob job = cluster.keptJob(List.of(), List.of());
    job.mapKept(0, cluster.worker(0), List.of(0, 1), KeptBesideFullDisksTest::pairs);
    job.name();
    job.awaitReady();
    return job;
  }

  private static List<Pair> pairs(int file) {
    return IntStream.range(0, RECORDS)
        .mapToObj(i -> new Pair(0, "k" + i, "<file" + file + ">"))
        .toList();
  }
}
