package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.shuffle.TestCluster.Worker;
import roost.shuffle.TestJob.Pair;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.Pull;
import roost.wire.proto.Pulled;
import roost.wire.rpc.Exchange;

/** Costs that a cluster pays for each source and home, and so feels only when it is large. */
class BudgetsTest {
  private static final int PARTITIONS = 40;

  @TempDir Path folder;

  /** In the order of their partitions, so that most batches have nothing for any one. */
  private static List<Pair> kilobytes(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Pair(i * PARTITIONS / count, "key", i + "x".repeat(1000)))
        .toList();
  }

  @Test
  void aHealthyHomeNeedsNoListAndHearsOfNoBatchThatHasNothingForIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 2, 8 << 20);
        TestJob job = cluster.job(PARTITIONS)) {
      List<Pair> pairs = kilobytes(1200);
      job.map(0, cluster.worker(0), pairs);
      job.name();

      assertThat(job.reduceAll().equals(TestJob.sorted(pairs.stream()))).isTrue();
      assertThat(job.wantingList).isEmpty();
      assertThat(messagesToRefill(cluster, 0)).as("its slice and the end").isEqualTo(2);
      assertThat(messagesToRefill(cluster, PARTITIONS - 1)).isEqualTo(2);
    }
  }

  @Test
  void aRefillReadsEachSegmentOnceHoweverManyMapsItHas() throws Exception {
    int maps = 100;
    try (TestCluster cluster = new TestCluster(folder, 2, 4 << 20);
        TestJob job = cluster.job(PARTITIONS)) {
      Worker source = cluster.worker(0);
      job.unlisted.add(source);
      job.setUp();
      // With no maps, so that no home pulls or is waited for.
      job.name();
      for (int map = 0; map < maps; map++) {
        job.map(map, source, kilobytes(PARTITIONS));
      }
      long segments = source.files().size();
      long before = source.shuffle.diskRequests();

      assertThat(messagesToRefill(cluster, 7)).isEqualTo(2 * maps);
      assertThat(segments).isBetween(4L, 10L);
      assertThat(source.shuffle.diskRequests() - before).isEqualTo(segments);
    }
  }

  /** Follows the first worker's log of the first job. */
  private static int messagesToRefill(TestCluster cluster, int partition) throws Exception {
    Pull pull = Pull.newBuilder().setJob(1).addPartitions(partition).setLimit(4 << 20).build();
    String address = cluster.worker(0).info.getAddress();
    try (Exchange source =
        cluster.rpc.open(address, ShuffleMethods.PULL, pull, Duration.ofMinutes(1))) {
      int messages = 0;
      for (; !source.receive(Pulled.parser()).hasLast(); messages++) {
        var _ = source.readPayload();
      }
      return messages;
    }
  }
}
