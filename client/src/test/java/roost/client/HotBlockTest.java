package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.client.FakeCluster.bytes;
import static roost.client.FakeCluster.read;
import static roost.client.FakeCluster.write;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class HotBlockTest extends ClusterTestBase {
  private static final int READS = 600;

  private final byte[] content = bytes(1000);

  @Test
  void aCrowdOfSmallReadsIsSharedAmongTheHolders() throws Exception {
    List<Integer> asked = requestsOfACrowd(Duration.ofMillis(300));

    assertThat(asked).filteredOn(count -> count > READS / 10).hasSize(3);
  }

  @Test
  void readsThatAreAllLateAskFewSecondHolders() throws Exception {
    List<Integer> asked = requestsOfACrowd(Duration.ofMillis(1500));

    assertThat(asked.stream().mapToInt(count -> count).sum()).isBetween(READS, READS * 3 / 2);
  }

  private List<Integer> requestsOfACrowd(Duration delay) throws Exception {
    write(client, "/f", content);
    cluster.workers.forEach(worker -> worker.readDelay = delay);
    RoostClient reader = cluster.client(null);
    Callable<byte[]> read = () -> read(reader, "/f");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<byte[]> got : threads.invokeAll(Collections.nCopies(READS, read))) {
        assertThat(got.get()).isEqualTo(content);
      }
    }
    return cluster.workers.stream().map(worker -> worker.reads.size()).toList();
  }
}
