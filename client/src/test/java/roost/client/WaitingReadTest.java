package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.client.FakeCluster.bytes;
import static roost.client.FakeCluster.read;
import static roost.client.FakeCluster.write;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import roost.client.FakeWorker.Fault;
import roost.client.read.PagePool;

class WaitingReadTest extends ClusterTestBase {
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
}
