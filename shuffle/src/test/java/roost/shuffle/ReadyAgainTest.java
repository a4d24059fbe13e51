package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadyAgainTest {
  @Test
  void aHomeThatIsGivenTheSamePartitionsSaysAgainThatTheyAreReady(@TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3, 2 << 20);
        TestJob job = cluster.keptJob(List.of(), List.of())) {
      job.mapKept(0, cluster.worker(0), List.of(0), _ -> List.of());
      job.name();
      job.awaitReady();
      job.forgetWhatIsReady();

      job.setUp();

      job.awaitReady();
      assertThat(job.reduceAll()).isEmpty();
    }
  }
}
