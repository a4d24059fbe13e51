package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.Frames;
import roost.wire.access.Credential;
import roost.wire.access.Receipts;
import roost.wire.proto.Extent;
import roost.wire.proto.WriteAck;
import roost.wire.proto.WriteRequest;

class SmallWritesTest {
  private static final int WRITERS = 16;

  /** What one writer was granted and answered. */
  private record Write(Extent extent, boolean shared, WriteAck ack) {}

  @TempDir Path root;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(root, "a1", "a2", "b1");
    cluster.node("b1").disk().syncMillis = 5;
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void writersShareAPassAndEachGetsAReceiptForItsOwnFrames() throws Exception {
    Receipts receipts = new Receipts(Credential.parse(TestCluster.SECRET));
    for (Write write : untilOne(false, each -> each.shared && each.ack.hasReceipt())) {
      Extent extent = write.extent;
      long end = Frames.storedEnd(extent);
      if (!write.ack.getLate()) {
        assertThat(write.ack.getReceipt())
            .isEqualTo(receipts.issue(extent.getBlock(), extent.getOffset(), end, List.of(end)));
        for (String member : List.of("a1", "a2", "b1")) {
          byte[] block = cluster.stored(member, extent.getBlock());
          assertThat(Arrays.copyOfRange(block, (int) extent.getOffset(), (int) end))
              .isEqualTo(TestCluster.frames(extent));
        }
      }
    }
  }

  @Test
  void aLateWriterGetsNoReceiptAndLeavesOnlyZeros() throws Exception {
    for (Write write : untilOne(true, each -> each.ack.getLate())) {
      if (write.ack.getLate()) {
        assertThat(write.ack.hasReceipt()).isFalse();
        byte[] block = cluster.stored("b1", write.extent.getBlock());
        Frames.verifyAll(ByteBuffer.wrap(block), write.extent.getBlock(), 0);
        int start = (int) write.extent.getOffset() + Frames.HEADER_BYTES;
        assertThat(Arrays.copyOfRange(block, start, (int) Frames.storedEnd(write.extent)))
            .containsOnly(0);
      }
    }
  }

  @Test
  void aFailedSyncFailsEveryWriterOfThePass() throws Exception {
    cluster.node("b1").disk().syncsToFail.set(Integer.MAX_VALUE);
    assertThat(untilOne(false, each -> each.shared && each.ack.getFailedWorker().equals("b1")))
        .noneMatch(each -> each.ack.hasReceipt());
  }

  /** Who shares a pass depends on timing, so this writes in rounds until the wanted case comes. */
  private List<Write> untilOne(boolean dawdle, Predicate<Write> wanted) throws Exception {
    List<Write> all = new ArrayList<>();
    TestCluster.await(
        "the wanted write",
        () -> {
          IntStream.range(0, WRITERS)
              .boxed()
              .gather(Gatherers.mapConcurrent(WRITERS, i -> write(100 + 999 * i, dawdle)))
              .forEach(all::add);
          return all.stream().anyMatch(wanted);
        });
    // A late writer hears so before its pass has ended.
    for (Write write : all) {
      if (dawdle) {
        TestCluster.await("the pass", () -> isStored(write.extent));
      }
    }
    return all;
  }

  private boolean isStored(Extent extent) throws IOException {
    return Files.exists(cluster.folder("b1").block(extent.getBlock()))
        && cluster.stored("b1", extent.getBlock()).length >= Frames.storedEnd(extent);
  }

  /** A writer that dawdles in a shared pass sends only once the pass has gone without it. */
  private Write write(int length, boolean dawdle) {
    int bytes = (int) Frames.storedLength(length);
    WriteRequest request = WriteRequest.newBuilder().setOnlyBytes(bytes).build();
    try (Session session = new Session(cluster.rpc, cluster.address("a1"), request)) {
      Extent extent = session.next(length);
      boolean shared = session.grant.getCapacity() == Frames.storedEnd(extent);
      if (shared && dawdle) {
        TestCluster.await("the pass", () -> isStored(extent));
      }
      session.exchange.send(Session.LAST, ByteBuffer.wrap(TestCluster.frames(extent)));
      return new Write(extent, shared, Session.nextAck(session.exchange));
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }
}
