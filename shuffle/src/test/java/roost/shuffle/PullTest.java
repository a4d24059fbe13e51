package roost.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.Piece;
import roost.wire.proto.PieceBatch;
import roost.wire.proto.SliceSet;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

class PullTest extends ShuffleFixture {

  @ParameterizedTest
  @ValueSource(longs = {PLENTY, SCARCE})
  void partitionsComeWholeWhateverTheMemory(long memoryBytes) throws Exception {
    List<TestWorker> three =
        List.of(worker("a", memoryBytes), worker("a", memoryBytes), worker("b", memoryBytes));
    long[] digests = LongStream.range(100, 160).toArray();
    WorkerInfo[] sources = new WorkerInfo[digests.length];
    for (int map = digests.length - 1; map >= 0; map--) {
      put(three.get(map % 3), map, digests[map]);
      sources[map] = three.get(map % 3).info;
    }
    MapOutputs outputs = outputs(digests, sources);
    three.forEach(worker -> worker.job.sources(outputs));

    for (int partition = 0; partition < PARTITIONS; partition++) {
      assertThat(three.get(partition % 3).read(partition, outputs.getDigest()))
          .isEqualTo(expected(outputs, partition));
    }
    assertThat(three.getFirst().spills().isEmpty()).isEqualTo(memoryBytes == PLENTY);
  }

  @Test
  void aJobWithoutMapsHasEmptyPartitions() throws Exception {
    TestWorker reducer = worker("a", PLENTY);
    MapOutputs none = outputs(new long[0]);
    reducer.job.sources(none);

    assertThat(reducer.read(0, none.getDigest())).isEmpty();
  }

  @Test
  void onlyBytesFromOtherRacksAreCounted() throws Exception {
    TestWorker reducer = worker("a", PLENTY);
    TestWorker near = worker("a", PLENTY);
    TestWorker far = worker("b", PLENTY);
    put(near, 0, 1);
    put(far, 1, 2);
    MapOutputs outputs = outputs(new long[] {1, 2}, near.info, far.info);
    reducer.job.sources(outputs);

    reducer.read(3, outputs.getDigest());

    assertThat(reducer.job.takeCrossRackBytes()).isEqualTo(output(2).get(3).length);
    assertThat(reducer.job.takeCrossRackBytes()).isZero();
  }

  @Test
  void twoDigestsOfAMapNeverMix() throws Exception {
    TestWorker reducer = worker("a", PLENTY);
    TestWorker source = worker("a", PLENTY);
    put(reducer, 0, 1);
    put(source, 0, 1);
    put(source, 0, 2);
    MapOutputs first = outputs(new long[] {1}, source.info);
    MapOutputs second = outputs(new long[] {2}, source.info);

    reducer.job.sources(first);
    assertThat(reducer.read(3, first.getDigest())).isEqualTo(expected(first, 3));
    reducer.job.sources(second);
    assertThat(reducer.read(3, second.getDigest())).isEqualTo(expected(second, 3));
    assertFails(() -> reducer.read(3, first.getDigest()), ErrorCode.FENCED);
  }

  @Test
  void aMissingOutputIsNotTakenForAnEmptySlice() throws Exception {
    TestWorker reducer = worker("a", PLENTY);
    TestWorker source = worker("a", PLENTY);
    put(source, 0, 4);
    MapOutputs outputs = outputs(new long[] {4, 8}, source.info, source.info);
    assertThat(expected(outputs, 0)).isEmpty();
    reducer.job.sources(outputs);

    Future<byte[]> input = inBackground(() -> reducer.read(0, outputs.getDigest()));

    assertThat(missing(reducer).getMapsList()).containsExactly(1);
    assertThat(input).isNotDone();
    put(source, 1, 8);
    assertThat(input.get()).isEmpty();
  }

  @Test
  void aReaderOutlivesADeadSource() throws Exception {
    TestWorker dead = worker("a", PLENTY);
    put(dead, 0, 1);
    dead.close();

    assertRecoversFrom(dead.info);
  }

  @Test
  void aReaderOutlivesASilentSource() throws Exception {
    try (RpcServer neverStarted = new RpcServer("127.0.0.1:0", TestWorker.SECRET)) {
      assertRecoversFrom(peer(neverStarted));
    }
  }

  @Test
  void aReaderOutlivesASourceThatSendsBadBytes() throws Exception {
    try (RpcServer server = new RpcServer("127.0.0.1:0", TestWorker.SECRET)) {
      server.stream(
          ShuffleMethods.FETCH,
          (_, peer) -> {
            PieceBatch.Builder batch = PieceBatch.newBuilder().addOutputs(0).addPartitions(3);
            peer.send(batch.addLengths(5).addChecksums(1).build(), ByteBuffer.allocate(5));
            sendPiece(peer, 0, SliceStreams.END_OF_OUTPUT, new byte[0]);
            peer.send(PieceBatch.newBuilder().setLast(true).build());
          });
      server.start();

      assertRecoversFrom(peer(server));
    }
  }

  @Test
  void aBrokenFetchGoesOnFromTheSliceThatItWasInAndNoMapRunsAgain() throws Exception {
    TestWorker reducer = worker("a", PLENTY);
    PartitionHome.Builder home = PartitionHome.newBuilder().setWorker(reducer.info);
    home.addAllPartitions(List.of(0, 1, 2, 3));
    reducer.job.setUp(JobSetup.newBuilder().setReduces(PARTITIONS).addHomes(home).build());
    List<String> requests = new CopyOnWriteArrayList<>();
    try (RpcServer server = new RpcServer("127.0.0.1:0", TestWorker.SECRET)) {
      server.stream(
          ShuffleMethods.FETCH,
          (request, peer) -> {
            requests.add(request.getMapsList() + " " + request.getPartitionsList());
            sendSlicesInHalves(request, peer, requests.size() == 1 ? 13 : Integer.MAX_VALUE);
          });
      server.start();
      MapOutputs outputs = outputs(new long[] {1, 3}, peer(server), peer(server));
      reducer.job.sources(outputs);

      for (int partition = 0; partition < PARTITIONS; partition++) {
        assertThat(reducer.read(partition, outputs.getDigest()))
            .isEqualTo(expected(outputs, partition));
      }
    }
    assertThat(requests).containsExactly("[0, 1] [0, 1, 2, 3]", "[1] [2, 3]");
    assertThat(reducer.events).noneMatch(WorkerEvent::hasOutputsMissing);
  }

  /** Breaks the connection after this many halves, counting those of empty slices. */
  private static void sendSlicesInHalves(SliceSet request, Exchange peer, int halves)
      throws IOException {
    for (int index = 0; index < request.getMapsCount(); index++) {
      for (int partition : request.getPartitionsList()) {
        byte[] slice = output(request.getDigests(index)).get(partition);
        for (int half = 0; half < 2; half++) {
          if (halves-- == 0) {
            peer.close();
            return;
          }
          if (slice.length > 0) {
            int from = slice.length * half / 2;
            int to = slice.length * (half + 1) / 2;
            sendPiece(peer, index, partition, Arrays.copyOfRange(slice, from, to));
          }
        }
      }
      sendPiece(peer, index, SliceStreams.END_OF_OUTPUT, new byte[0]);
    }
    peer.send(PieceBatch.newBuilder().setLast(true).build());
  }

  private static void sendPiece(Exchange peer, int output, int partition, byte[] bytes)
      throws IOException {
    PieceBatch.Builder batch = PieceBatch.newBuilder().addOutputs(output).addPartitions(partition);
    batch.addLengths(bytes.length).addChecksums(TestWorker.checksum(bytes));
    peer.send(batch.build(), ByteBuffer.wrap(bytes));
  }

  @Test
  void aReaderLeavesALimpingSourceOnceAnotherIsNamed() throws Exception {
    TestWorker reducer = worker("a", PLENTY);
    TestWorker good = worker("a", PLENTY);
    put(good, 0, 1);
    Semaphore asked = new Semaphore(0);
    try (RpcServer limping = new RpcServer("127.0.0.1:0", TestWorker.SECRET)) {
      limping.stream(
          ShuffleMethods.FETCH,
          (_, peer) -> {
            try (Pulse _ = Pulse.start(peer, PieceBatch.getDefaultInstance())) {
              asked.release();
              peer.timeout(Duration.ofHours(1));
              peer.receive(Empty.parser());
            }
          });
      limping.start();
      reducer.job.sources(outputs(new long[] {1}, peer(limping)));
      reducer.job.expect(3);
      asked.acquire();

      MapOutputs outputs = outputs(new long[] {1}, good.info);
      reducer.job.sources(outputs);

      assertThat(reducer.read(3, outputs.getDigest())).isEqualTo(expected(outputs, 3));
    }
  }

  @Test
  void aFlippedBitInASpillIsReportedAndNotServed() throws Exception {
    TestWorker source = worker("a", SCARCE);
    source.put(0, 1, List.of(new byte[0], new byte[0], new byte[0], new byte[300_000]));
    try (RandomAccessFile spill = new RandomAccessFile(source.spills().getFirst().toFile(), "rw")) {
      spill.seek(15_000);
      spill.write(1);
    }

    assertRecoversFrom(source.info);
    assertThat(source.job.holds(0, 1)).isFalse();
  }

  @Test
  void aSliceThatIsDamagedAtItsStartIsFetchedAgainWhileTheReducerGoesOn() throws Exception {
    TestWorker reducer = worker("a", SCARCE);
    TestWorker source = worker("a", PLENTY);
    for (int map = 0; map < 2; map++) {
      reducer.put(map, 1, List.of(new byte[300_000]));
      source.put(map, 1, List.of(new byte[300_000]));
    }
    try (var spill = new RandomAccessFile(reducer.folder.resolve("1.spill").toFile(), "rw")) {
      spill.write(1);
    }
    MapOutputs outputs = outputs(new long[] {1, 1}, source.info, source.info);
    reducer.job.sources(outputs);

    assertThat(reducer.read(0, outputs.getDigest())).isEqualTo(new byte[600_000]);
    assertThat(reducer.events).noneMatch(WorkerEvent::hasOutputsMissing);
  }

  @Test
  void aDamagedPieceFromARunnerIsRefused() throws Exception {
    TestWorker worker = worker("a", PLENTY);
    try (Exchange put = worker.openPut(0)) {
      put.send(Piece.newBuilder().setChecksum(1).build(), ByteBuffer.allocate(5));

      assertFails(() -> put.receive(Empty.parser()), ErrorCode.CORRUPT);
    }
  }

  @Test
  void aDiskThatTakesNoSpillFailsThePutAndLosesNothingHeld() throws Exception {
    TestWorker worker = worker("a", 200_000);
    put(worker, 0, 1);
    Files.delete(worker.folder);

    assertThatExceptionOfType(RoostException.class)
        .isThrownBy(() -> worker.put(1, 2, List.of(new byte[210_000])));

    assertThat(worker.job.holds(1, 2)).isFalse();
    Files.createDirectory(worker.folder);
    worker.put(2, 3, List.of(new byte[210_000]));
    MapOutputs outputs = outputs(new long[] {1}, worker.info);
    worker.job.sources(outputs);
    assertThat(worker.read(0, outputs.getDigest())).isEqualTo(expected(outputs, 0));
  }

  @Test
  void aJobWithTooManyPiecesIsToldSoHoweverMuchItStillHasToSend() throws Exception {
    TestWorker worker = worker("a", SCARCE);

    assertThatExceptionOfType(RoostException.class)
        .isThrownBy(() -> worker.put(0, 1, List.of(new byte[40_000_000])))
        .matches(e -> e.code() == ErrorCode.INVALID)
        .withMessageContaining("fewer maps or reduces");
  }

  @Test
  void theEndOfTheJobEndsAWaitingReader() throws Exception {
    TestWorker reducer = worker("a", PLENTY);
    MapOutputs outputs = outputs(new long[] {1}, reducer.info);
    reducer.job.sources(outputs);
    Future<byte[]> input = inBackground(() -> reducer.read(0, outputs.getDigest()));
    missing(reducer);

    reducer.job.close();

    assertThatExceptionOfType(Exception.class)
        .isThrownBy(input::get)
        .withMessageContaining("ended");
  }

  /** Map 0 is named on a bad source, and map 1 on a good one, which then runs map 0 again. */
  private void assertRecoversFrom(WorkerInfo bad) throws Exception {
    TestWorker reducer = worker("a", PLENTY);
    TestWorker good = worker("a", PLENTY);
    put(good, 1, 2);
    long[] digests = {1, 2};
    MapOutputs outputs = outputs(digests, bad, good.info);
    reducer.job.sources(outputs);
    Future<byte[]> input = inBackground(() -> reducer.read(3, outputs.getDigest()));

    OutputsMissing report = missing(reducer);
    assertThat(report.getSource()).isEqualTo(bad.getName());
    assertThat(report.getMapsList()).containsExactly(0);
    reducer.job.sources(outputs.toBuilder().setSources(0, -1).build());
    put(good, 0, 1);
    reducer.job.sources(outputs(digests, good.info, good.info));

    assertThat(input.get()).isEqualTo(expected(outputs, 3));
  }

  private static OutputsMissing missing(TestWorker worker) throws InterruptedException {
    return worker.awaitEvent(WorkerEvent::hasOutputsMissing).getOutputsMissing();
  }

  private static WorkerInfo peer(RpcServer server) {
    return WorkerInfo.newBuilder().setName("peer").setAddress(server.address()).build();
  }

  private interface Call {
    void run() throws IOException;
  }

  private static void assertFails(Call call, ErrorCode code) {
    assertThatExceptionOfType(RoostException.class)
        .isThrownBy(call::run)
        .extracting(RoostException::code)
        .isEqualTo(code);
  }
}
