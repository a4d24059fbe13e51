package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Extent;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Exchange;

class RepairStreamsTest {
  private final List<Exchange> open = new ArrayList<>();

  @Test
  void aFifthRepairFromAnotherRackWaitsAndShowsLifeWhileOthersPass(@TempDir Path root)
      throws Exception {
    try (TestCluster cluster = new TestCluster(root, "a1", "a2", "b1")) {
      // More than the sockets hold, so that a stream that isn't read stays open.
      Extent extent = cluster.write(24 << 20);
      for (int i = 0; i < 4; i++) {
        awaitFrames(read(cluster, "b1", extent, Traffic.REPAIR));
      }
      Exchange fifth = read(cluster, "b1", extent, Traffic.REPAIR);
      for (int sign = 0; sign < 3; sign++) {
        fifth.receive(ReadChunk.parser());
        assertThat(fifth.payloadBytes()).isZero();
      }
      awaitFrames(read(cluster, "a2", extent, Traffic.REPAIR));
      awaitFrames(read(cluster, "b1", extent, Traffic.URGENT_REPAIR));
      awaitFrames(read(cluster, "b1", extent, Traffic.FOREGROUND));

      open.getFirst().close();
      awaitFrames(fifth);
    } finally {
      open.forEach(Exchange::close);
    }
  }

  private Exchange read(TestCluster cluster, String reader, Extent extent, Traffic traffic)
      throws RoostException {
    ReadRequest request = cluster.request(reader, extent).setTraffic(traffic).build();
    open.add(
        cluster.rpc.open(cluster.address("a1"), StoreMethods.READ, request, Duration.ofMinutes(1)));
    return open.getLast();
  }

  /** Signs of life come twice a second. */
  private static void awaitFrames(Exchange exchange) throws RoostException {
    for (int signs = 0; signs < 120 && exchange.payloadBytes() == 0; signs++) {
      exchange.receive(ReadChunk.parser());
    }
    assertThat(exchange.payloadBytes()).isPositive();
  }
}
