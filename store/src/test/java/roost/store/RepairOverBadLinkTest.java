package roost.store;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.Frames;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Extent;
import roost.wire.proto.FramePosition;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.RpcServer;

class RepairOverBadLinkTest {
  @Test
  void aJoinerThatGetsOnlySmallAnswersReportsAFailure(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "a1", "a2", "b1", "b2");
        RpcServer holders = new RpcServer("127.0.0.1:0", TestCluster.SECRET)) {
      Extent extent = cluster.write(3 << 20);
      cluster.meta.keepOnly(extent.getBlock(), extent);
      holders.stream(
          StoreMethods.READ,
          (_, exchange) -> {
            Thread.sleep(1000);
            exchange.close();
          });
      holders.handle(
          StoreMethods.FIND_FRAME,
          range ->
              FramePosition.newBuilder()
                  .setOffset(Math.ceilDiv(range.getOffset(), Frames.FULL_BYTES) * Frames.FULL_BYTES)
                  .build());
      holders.start();
      for (String name : List.of("a1", "a2", "b1")) {
        WorkerInfo holder = cluster.node(name).localWorker().self();
        cluster.stop(name);
        cluster.meta.register(holder.toBuilder().setAddress(holders.address()).build());
      }

      cluster.meta.edit(group -> group.setJoining("b2").setEpoch(group.getEpoch() + 1));

      TestCluster.await(
          "b2 reports a failure",
          () ->
              cluster.meta.lastBeat("b2").getMendingList().stream()
                  .anyMatch(mending -> mending.getFailures() > 0));
    }
  }
}
