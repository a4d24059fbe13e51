package roost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.Frames;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Extent;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.ReplicateRequest;
import roost.wire.proto.Traffic;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Addresses;
import roost.wire.rpc.Exchange;

/** More peers than a worker has buffers stop in the middle of a payload, and close nothing. */
class LostPeersTest {
  private static final int PEERS = 50;
  private static final int MORE_THAN_ALL_SPARES = 600;
  private static final int REPAIRS_ACROSS_RACKS = 4;
  private static final Duration BEFORE_THEY_TIME_OUT = Duration.ofSeconds(20);

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<AutoCloseable> peers = new ArrayList<>();
  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, "a1", "a2", "b1");
  }

  @AfterEach
  void stop() throws Exception {
    threads.shutdownNow();
    for (AutoCloseable peer : peers) {
      peer.close();
    }
    cluster.close();
  }

  @Test
  void lostWritersHoldUpNoOtherWrite() throws IOException {
    for (int i = 0; i < PEERS; i++) {
      Session lost = new Session(cluster.rpc, linkThatIsCutAfter("a1", 10_000));
      peers.add(lost);
      lost.send(100_000);
    }

    Extent written = assertTimeout(BEFORE_THEY_TIME_OUT, () -> cluster.write(1_000_000));

    assertThat(read(written)).isEqualTo(TestCluster.frames(written));
  }

  /** More than there are spares. Their time-out is five minutes. */
  @Test
  void theSessionsOfALostMemberHoldUpNoOtherWriteForLong() throws Exception {
    ReplicateRequest.Builder place =
        ReplicateRequest.newBuilder()
            .setCapacity(FakeMeta.CAPACITY)
            .addAllPipeline(cluster.meta.location().getHoldersList())
            .setHop(2);
    ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    peers.add(silent);
    place.getPipelineBuilder(1).setName("lost").setAddress("127.0.0.1:" + silent.getLocalPort());
    for (int i = 0; i < MORE_THAN_ALL_SPARES; i++) {
      place.setBlock(Frames.blockId(FakeMeta.GROUP, 1000 + i));
      Exchange lost =
          cluster.rpc.open(
              linkThatIsCutAfter("b1", 10_000),
              StoreMethods.REPLICATE,
              place.build(),
              TestCluster.TIMEOUT);
      peers.add(lost);
      lost.send(WriteStep.getDefaultInstance(), ByteBuffer.allocate(20_000));
    }
    // Each waits a second before it takes a spare.
    Thread.sleep(Duration.ofSeconds(3));

    Extent written =
        assertTimeoutPreemptively(Duration.ofMinutes(2), () -> cluster.write(1_000_000));

    assertThat(read(written)).isEqualTo(TestCluster.frames(written));
  }

  @Test
  void lostReadersHoldUpNoOtherRead() throws IOException {
    Extent large = cluster.write(12 << 20);
    byte[] expected = TestCluster.frames(large);

    assertTimeout(
        BEFORE_THEY_TIME_OUT,
        () -> {
          for (int i = 0; i < PEERS; i++) {
            Exchange lost =
                cluster.rpc.open(
                    cluster.address("a1"),
                    StoreMethods.READ,
                    cluster.request("a2", large).build(),
                    TestCluster.TIMEOUT);
            peers.add(lost);
            lost.receive(ReadChunk.parser());
          }
          assertThat(read(large)).isEqualTo(expected);
        });
  }

  @Test
  void lostJoinersHoldUpNoOtherRepair() throws IOException {
    Extent large = cluster.write(12 << 20);
    ReadRequest.Builder repair = cluster.request("b1", large).setTraffic(Traffic.URGENT_REPAIR);
    for (int i = 0; i < REPAIRS_ACROSS_RACKS; i++) {
      Exchange lost =
          cluster.rpc.open(
              cluster.address("a1"), StoreMethods.READ, repair.build(), TestCluster.TIMEOUT);
      peers.add(lost);
      while (lost.payloadBytes() == 0) {
        lost.receive(ReadChunk.parser());
      }
    }

    byte[] copied =
        assertTimeoutPreemptively(
            Duration.ofMinutes(1), () -> cluster.read("a1", StoreMethods.READ, repair).frames());

    assertThat(copied).isEqualTo(TestCluster.frames(large));
  }

  private byte[] read(Extent extent) throws IOException {
    return cluster.read("a1", StoreMethods.READ, cluster.request("a2", extent)).frames();
  }

  /** The address of a way to a worker, for one connection. */
  private String linkThatIsCutAfter(String worker, int bytes) throws IOException {
    ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    Socket target = new Socket();
    peers.addAll(List.of(port, target));
    target.connect(Addresses.resolve(cluster.address(worker)));
    var _ =
        threads.submit(
            () -> {
              try (Socket writer = port.accept()) {
                var _ =
                    threads.submit(
                        () -> target.getInputStream().transferTo(writer.getOutputStream()));
                IOUtils.copyLarge(writer.getInputStream(), target.getOutputStream(), 0, bytes);
                return writer.getInputStream().transferTo(OutputStream.nullOutputStream());
              }
            });
    return "127.0.0.1:" + port.getLocalPort();
  }
}
