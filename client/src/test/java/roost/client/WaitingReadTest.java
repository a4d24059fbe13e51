package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.client.FakeCluster.bytes;
import static roost.client.FakeCluster.read;
import static roost.client.FakeCluster.write;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import roost.client.FakeWorker.Fault;
import roost.client.read.PagePool;
import roost.wire.proto.FileData;

class WaitingReadTest extends ClusterTestBase {
  private static final int READS = 3000;

  @Test
  void itHoldsNoPageForAHolderThatHasSentNothing() throws Exception {
    write(client, "/f", bytes(1000));
    cluster.workers.forEach(worker -> worker.failAfter(0, Fault.STALLS));
    FutureTask<byte[]> reading = new FutureTask<>(() -> read(cluster.client(null), "/f"));
    Deque<ByteBuffer> taken = new ArrayDeque<>();
    try {
      while (!PagePool.scarce()) {
        taken.add(PagePool.take());
      }
      for (int spare = 0; spare < 3; spare++) {
        PagePool.giveBack(taken.remove());
      }
      new Thread(reading).start();
      while (cluster.workers.stream().filter(worker -> !worker.reads.isEmpty()).count() < 3) {
        Thread.sleep(10);
      }

      assertThat(PagePool.scarce()).isFalse();
    } finally {
      reading.cancel(true);
      taken.forEach(PagePool::giveBack);
    }
  }

  @Test
  void norForItsTurnAmongThousands() throws Exception {
    byte[] content = bytes(300_000);
    write(client, "/f", content);
    FileData data = cluster.meta.data("/f");
    cluster.workers.forEach(worker -> worker.readDelay = Duration.ofMillis(300));
    RoostClient reader = cluster.client(null);
    BufferPoolMXBean direct =
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .filter(pool -> pool.getName().equals("direct"))
            .findAny()
            .orElseThrow();
    long before = direct.getMemoryUsed();
    CyclicBarrier together = new CyclicBarrier(READS);
    Callable<Long> read =
        () -> {
          together.await();
          try (RoostInputStream in = reader.open(data, List.of(), new ReadMeter())) {
            assertThat(Arrays.mismatch(in.readAllBytes(), content)).isEqualTo(-1);
            return direct.getMemoryUsed() - before;
          }
        };

    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Long> grown : threads.invokeAll(Collections.nCopies(READS, read))) {
        assertThat(grown.get()).isLessThan(READS / 3L * PagePool.PAGE_BYTES);
      }
    }
  }
}
