package roost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.store.TestCluster.frames;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.throttle.Throttle;
import roost.wire.Frames;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Extent;
import roost.wire.proto.ReplicateRequest;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteAck;
import roost.wire.rpc.Addresses;
import roost.wire.rpc.Exchange;

class PipelineTest {
  private static final List<String> MEMBERS = List.of("a1", "a2", "b1");

  @TempDir Path root;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(root, "a1", "a2", "b1");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void anAckMeansThatAllThreeHaveSyncedTheFileAndBothFolders() throws IOException {
    cluster.node("b1").disk().syncMillis = 100;
    Extent extent = cluster.write(1000);
    for (String member : MEMBERS) {
      assertThat(cluster.node(member).disk().syncs).hasValue(3);
      assertThat(cluster.stored(member, extent.getBlock())).isEqualTo(frames(extent));
    }
  }

  @Test
  void smallFilesLieSideBySide() throws IOException {
    Extent first = cluster.write(10);
    Extent second = cluster.write(70_000);
    assertThat(second.getBlock()).isEqualTo(first.getBlock());
    assertThat(second.getOffset()).isEqualTo(Frames.storedEnd(first));
  }

  @Test
  void aStepLargerThanABufferMayHoldFramesOfAnySize() throws IOException {
    ByteBuffer all = ByteBuffer.allocate(8 << 20);
    try (Session session = cluster.session()) {
      for (int length = 1; all.remaining() > 1 << 20; length = length * 7 % 300_001) {
        all.put(frames(session.next(length).toBuilder().setOffset(all.position()).build()));
      }
      session.exchange.send(Session.LAST, all.flip());
      assertThat(Session.nextAck(session.exchange).getSyncedOffset()).isEqualTo(all.limit());
      assertThat(ByteBuffer.wrap(cluster.stored("b1", session.grant.getBlock()))).isEqualTo(all);
    }
  }

  @Test
  void moreSessionsThanBuffersAllFinishWithTheirOwnBytes() throws Exception {
    List<Callable<Extent>> writers =
        IntStream.range(0, 100)
            .<Callable<Extent>>mapToObj(_ -> () -> cluster.write(300_000))
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Extent> written : threads.invokeAll(writers)) {
        Extent extent = written.get();
        assertThat(cluster.read("b1", StoreMethods.READ, cluster.request("b1", extent)).frames())
            .isEqualTo(frames(extent));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a2", "b1"})
  void aMemberThatDiesIsNamedEvenWhileTheWriterGoesOnSending(String member) throws IOException {
    try (Session session = cluster.session()) {
      session.send(1000);
      assertThat(session.sync().getFailedWorker()).isEmpty();
      cluster.stop(member);
      for (int i = 0; i < 16; i++) {
        session.send(1 << 20);
      }
      assertThat(session.sync().getFailedWorker()).isEqualTo(member);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a2", "b1"})
  void aStalledMemberIsNamedThoughAllSocketsAreFull(String member) throws Exception {
    cluster.stall(member);
    try (Session session = cluster.session()) {
      // A writer hears the head's signs of life while it sends, or it would give up on the head.
      FutureTask<WriteAck> verdict = new FutureTask<>(() -> Session.nextAck(session.exchange));
      Thread.startVirtualThread(verdict);
      for (int i = 0; i < 32; i++) {
        session.send(1 << 20);
      }
      assertThat(verdict.get().getFailedWorker()).isEqualTo(member);
    }
  }

  @Test
  @Timeout(120)
  void aLongWaitForTheNextMembersHandshakeIsNotTakenForAHungDisk() throws IOException {
    try (ServerSocket late = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      int port = Addresses.parse(cluster.address("a2")).getPort();
      Thread.startVirtualThread(() -> trickleHalfAGreeting(port, late));
      WorkerInfo member = cluster.node("a2").localWorker().self();
      cluster.meta.register(
          member.toBuilder().setAddress("127.0.0.1:" + late.getLocalPort()).build());

      try (Session session = cluster.session()) {
        assertThat(Session.nextAck(session.exchange).getFailedWorker()).isEqualTo("a2");
      }
    }
  }

  /** For longer than a disk may hang. */
  private static void trickleHalfAGreeting(int port, ServerSocket to) {
    try (Socket caller = to.accept();
        Socket node = new Socket(InetAddress.getLoopbackAddress(), port)) {
      for (byte each : node.getInputStream().readNBytes(24)) {
        caller.getOutputStream().write(each);
        Thread.sleep(Duration.ofMillis(950));
      }
    } catch (IOException | InterruptedException ignored) {
      // The caller has given up.
    }
  }

  @Test
  void aMemberThatTakesLongerThanAStallIsNotBlamed() throws IOException {
    cluster.start("b1", new Throttle.Limits(0.25, 0, 0));
    Extent extent = cluster.write(1 << 20);
    assertThat(cluster.stored("b1", extent.getBlock())).isEqualTo(frames(extent));
  }

  @Test
  @Timeout(120)
  void aMemberThatGetsNoBytesIsNamedButNotOneThatGetsFewOrIsSentNone() throws Exception {
    try (NarrowLink crawling = new NarrowLink(cluster.address("b1"), Duration.ofSeconds(2));
        NarrowLink blocked = new NarrowLink(cluster.address("b1"), Duration.ofDays(1));
        Exchange idle = replicateThrough(cluster.address("b1"), 1);
        Exchange slow = replicateThrough(crawling.address(), 2);
        Exchange stuck = replicateThrough(blocked.address(), 3)) {
      slow.send(Session.LAST, firstFrames(2));
      Thread.sleep(3000);
      stuck.send(Session.LAST, firstFrames(3));
      WriteAck verdict = Session.nextAck(stuck);
      assertThat(verdict.getFailedWorker()).isEqualTo("b1");
      assertThat(verdict.getReason()).contains("no byte from a2");

      crawling.widen();
      idle.send(Session.LAST, firstFrames(1));
      assertThat(Session.nextAck(idle).getSyncedOffset()).isEqualTo(firstFrames(1).limit());
      assertThat(Session.nextAck(slow).getSyncedOffset()).isEqualTo(firstFrames(2).limit());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1", "a2", "b1"})
  void aFailedSyncIsNeverAcknowledgedAndRetiresTheBlock(String member) throws IOException {
    Extent before = cluster.write(10);
    cluster.node(member).disk().syncsToFail.set(1);
    try (Session session = cluster.session()) {
      session.send(1000);
      WriteAck ack = session.sync();
      assertThat(ack.getFailedWorker()).isEqualTo(member);
      assertThat(ack.getReason()).contains("Input/output error");
    }
    assertThat(cluster.write(10).getBlock()).isNotEqualTo(before.getBlock());
  }

  @Test
  void aFailedEarlyWritebackFailsTheLaterSyncThatWouldHaveWorked() throws IOException {
    cluster.write(10);
    cluster.node("b1").disk().syncsToFail.set(1);
    try (Session session = cluster.session()) {
      session.send(5 << 20);
      session.send(10);
      assertThat(session.sync().getFailedWorker()).isEqualTo("b1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a1", "a2", "b1"})
  void aFullDiskFailsTheSessionWithTheReason(String member) throws IOException {
    cluster.node(member).disk().room.set(100_000);
    try (Session session = cluster.session()) {
      session.send(1 << 20);
      WriteAck ack = session.sync();
      assertThat(ack.getFailedWorker()).isEqualTo(member);
      assertThat(ack.getReason()).contains("No space left");
    }
  }

  @Test
  void aBadFrameIsNeitherStoredNorPassedOn() throws IOException {
    try (Session session = cluster.session()) {
      byte[] frames = frames(session.next(1000));
      frames[500] ^= 1;
      session.exchange.send(Session.LAST, ByteBuffer.wrap(frames));
      assertThat(Session.nextAck(session.exchange).getReason()).contains("bad frame");
    }
    MEMBERS.forEach(member -> assertThat(cluster.node(member).disk().bytesWritten).hasValue(0));
  }

  @Test
  void aRequestThatLandsAfterItsRetryChangesNothing() throws IOException {
    Extent first = cluster.write(1000);
    Extent second = cluster.write(1000);
    byte[] before = cluster.stored("b1", first.getBlock());
    for (Extent late : List.of(first, second)) {
      assertThat(replicateToLast(late.toBuilder().setLength(77).build()).getFailedWorker())
          .isEqualTo("b1");
    }
    assertThat(cluster.stored("b1", first.getBlock())).isEqualTo(before);
    assertThat(cluster.write(10).getBlock()).isEqualTo(first.getBlock());
  }

  @Test
  void aRestartedMemberRefusesItsOldBlocksEvenAtTheirEnd() throws IOException {
    Extent first = cluster.write(1000);
    cluster.start("b1");
    WriteAck ack = replicateToLast(first.toBuilder().setOffset(Frames.storedEnd(first)).build());
    assertThat(ack.getReason()).contains("is not open at byte 1008");
    assertThat(cluster.stored("b1", first.getBlock())).isEqualTo(frames(first));
  }

  @Test
  void aWorkerWhoseNameIsTakenIsFenced() throws Exception {
    cluster.meta.register(cluster.node("a1").localWorker().self());
    TestCluster.await("it is fenced", cluster.node("a1").store().fenced()::isDone);
  }

  /** Starts a new block at the second member, which is to find the third at this address. */
  private Exchange replicateThrough(String address, int number) throws IOException {
    ReplicateRequest.Builder request =
        ReplicateRequest.newBuilder()
            .setBlock(block(number))
            .setCapacity(FakeMeta.CAPACITY)
            .addAllPipeline(cluster.meta.location().getHoldersList())
            .setHop(1);
    request.getPipelineBuilder(2).setAddress(address);
    return cluster.rpc.open(
        cluster.address("a2"), StoreMethods.REPLICATE, request.build(), TestCluster.TIMEOUT);
  }

  private long block(int number) {
    return Frames.blockId(cluster.meta.location().getGroup(), number);
  }

  private ByteBuffer firstFrames(int number) {
    return ByteBuffer.wrap(
        frames(Extent.newBuilder().setBlock(block(number)).setLength(200_000).build()));
  }

  private WriteAck replicateToLast(Extent extent) throws IOException {
    ReplicateRequest request =
        ReplicateRequest.newBuilder()
            .setBlock(extent.getBlock())
            .setOffset(extent.getOffset())
            .setCapacity(FakeMeta.CAPACITY)
            .addAllPipeline(cluster.meta.location().getHoldersList())
            .setHop(2)
            .build();
    try (Exchange exchange =
        cluster.rpc.open(
            cluster.address("b1"), StoreMethods.REPLICATE, request, TestCluster.TIMEOUT)) {
      exchange.send(Session.LAST, ByteBuffer.wrap(frames(extent)));
      return Session.nextAck(exchange);
    }
  }
}
