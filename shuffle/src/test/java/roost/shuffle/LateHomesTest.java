package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.shuffle.TestCluster.Worker;
import roost.shuffle.TestJob.Pair;

/**
 * What it costs a source's disk when its homes stall, and come back after its maps have gone on.
 */
class LateHomesTest {
  private static final int MAPS = 20;
  private static final int PAIRS_PER_MAP = 240;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {12, 48})
  void theyShareOnePassOverItsLog(int workers) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, workers, 4 << 20);
        TestJob job = cluster.job(workers)) {
      Worker source = cluster.worker(0);
      List<Pair> pairs =
          IntStream.range(0, MAPS * PAIRS_PER_MAP)
              .mapToObj(i -> new Pair(i % workers, "key" + i % 97, i + "x".repeat(1000)))
              .toList();
      List<Pair> first = pairs.subList(0, pairs.size() / 4);
      // More than its memory holds, so that it has met every home by the end.
      job.map(0, source, first);
      job.unlisted.add(source);
      job.setUp();
      for (int at = first.size(), map = 1; at < pairs.size(); at += PAIRS_PER_MAP, map++) {
        job.map(map, source, pairs.subList(at, at + PAIRS_PER_MAP));
      }
      long segments = source.files().size();
      long before = source.shuffle.diskRequests();

      job.unlisted.clear();
      job.name();
      job.setUp();

      assertThat(job.reduceAll().equals(TestJob.sorted(pairs.stream()))).isTrue();
      assertThat(segments).isGreaterThan(5);
      assertThat(source.shuffle.diskRequests() - before)
          .as("the pass, and four stragglers at most")
          .isBetween(1L, 5 * segments);
    }
  }
}
