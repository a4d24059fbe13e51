package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.client.FakeCluster.bytes;
import static roost.client.FakeCluster.read;
import static roost.client.FakeCluster.write;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.client.FakeWorker.Fault;
import roost.client.cluster.Namespace;
import roost.client.cluster.Workers;
import roost.testing.KnownBug;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.NamedFile;
import roost.wire.proto.WriteRequest;
import roost.wire.rpc.RpcServer;

class WriteTest extends ClusterTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_535, 65_536, 65_537, 1 << 20, (1 << 20) + 1, 8 << 20, 30_000_001})
  void filesComeBackWithOneExtentPerBlock(int size) throws IOException {
    write(client, "/f", bytes(size));
    assertThat(read(client, "/f")).isEqualTo(bytes(size));
    assertThat(cluster.meta.data("/f").getExtentsList())
        .extracting(Extent::getBlock)
        .doesNotHaveDuplicates();
  }

  @Test
  void anInterruptedCloseIsNotSentAgain() throws Exception {
    Thread writer = Thread.currentThread();
    CompletableFuture<Boolean> gaveUp = new CompletableFuture<>();
    CountDownLatch applied = new CountDownLatch(1);
    cluster.meta.beforeCommit = applied::countDown;
    cluster.meta.holdsBack =
        () -> {
          cluster.meta.holdsBack = () -> false;
          writer.interrupt();
          return gaveUp.join();
        };

    assertThatThrownBy(() -> write(client, "/f", bytes(3))).hasMessageContaining("may be saved");
    assertThat(Thread.interrupted()).isTrue();
    gaveUp.complete(true);

    assertThat(applied.await(1, TimeUnit.SECONDS)).isFalse();
  }

  @Test
  @KnownBug("A stream can't see that an exception led to its close")
  void aCloseAfterTheWritersOwnExceptionSavesNothing() throws IOException {
    assertThatThrownBy(
            () -> {
              try (OutputStream out = client.create("/f")) {
                out.write(bytes(3));
                throw new IOException("the source failed");
              }
            })
        .hasMessage("the source failed");

    assertThat(client.exists("/f")).isFalse();
  }

  @Test
  void aWriteIsUnavailableOnceAllWorkersHaveDied() throws IOException {
    write(client, "/before", bytes(3));
    for (FakeWorker worker : cluster.workers) {
      worker.close();
      worker.info = worker.info.toBuilder().setSilent(true).build();
    }

    assertThatThrownBy(() -> write(client, "/f", bytes(1 << 20)))
        .isInstanceOfSatisfying(
            RoostException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void aWorkerWithOtherKeysIsPassedOver() throws IOException {
    try (RpcServer misfit = new RpcServer("127.0.0.1:0", "another secret")) {
      misfit.start();
      worker(0).info = worker(0).info.toBuilder().setAddress(misfit.address()).build();
      FakeCluster.write(client, "/file", FakeCluster.bytes(1 << 20));
      assertThat(FakeCluster.read(client, "/file")).isEqualTo(FakeCluster.bytes(1 << 20));
    }
  }

  @Test
  void aFileStartsOnTheOwnWorkerAndStaysInAGroupForEightBlocks() throws IOException {
    write(client, "/f", new byte[9 * FakeCluster.BLOCK_BYTES]);
    assertThat(worker(0).writes)
        .extracting(WriteRequest::getPreferGroup)
        .containsExactly(0, 1, 1, 1, 1, 1, 1, 1, 0, 1);
  }

  @Test
  void aClientOutsideTheClusterGivesEachHeadAMegabyteInTurn() throws IOException {
    RoostClient outside = cluster.client(null);
    for (int i = 0; i < 24; i++) {
      write(outside, "/f" + i, bytes(256 << 10));
    }
    assertThat(cluster.workers).allSatisfy(worker -> assertThat(worker.writes).hasSize(4));
    for (int i = 0; i < 24; i++) {
      assertThat(outside.locate("/f" + i).get(0).replicas())
          .isEqualTo(outside.locate("/f" + i / 4 * 4).get(0).replicas());
    }
  }

  @Test
  @Timeout(30)
  void aQuickWriterOfSmallFilesHasItsNextHeadOpenABlockBeforeItMovesOn() throws Exception {
    RoostClient outside = cluster.client(null);
    for (int i = 0; i < 32; i++) {
      write(outside, "/f" + i, bytes(32 << 10));
    }
    Optional<FakeWorker> readied = Optional.empty();
    while (readied.isEmpty()) {
      Thread.sleep(10);
      readied =
          cluster.workers.stream()
              .filter(each -> each.writes.stream().anyMatch(write -> write.getOnlyBytes() == 0))
              .findAny();
    }

    write(outside, "/moved", bytes(100));

    assertThat(readied.get().writes.getLast().getOnlyBytes()).isEqualTo(Frames.storedLength(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3_000_000, 6_000_000, 9_000_000, 19_999_000})
  void goesOnWithoutTheWorkerThatBrokeThePipeline(int failAt) throws IOException {
    worker(0).failAfter(failAt, Fault.MATE_FAILS);
    write(client, "/f", bytes(20_000_000));
    assertThat(read(client, "/f")).isEqualTo(bytes(20_000_000));
    assertThat(worker(0).writes.getLast().getAvoidList()).containsExactly("w1");
  }

  @Test
  void leavesAHeadThatIsCutOffAfterOneBrokenPipeline() throws IOException {
    write(client, "/before", bytes(100));
    worker(0).listedAsCutOff = true;
    worker(0).failAfter(0, Fault.MATE_FAILS);
    write(client, "/f", bytes(2_000_000));
    assertThat(cluster.meta.data("/f").getExtentsList())
        .noneMatch(extent -> Frames.group(extent.getBlock()) == 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"HANGS_UP", "STALLS"})
  void movesToARackMateWhenTheHeadFails(Fault fault) throws IOException {
    worker(0).failAfter(5_000_000, fault);
    write(client, "/f", bytes(20_000_000));
    assertThat(read(client, "/f")).isEqualTo(bytes(20_000_000));
    assertThat(Frames.group(cluster.meta.data("/f").getExtentsList().getLast().getBlock()))
        .isIn(2, 3);
  }

  @Test
  void triesNoRackMateThatFellSilentWithTheHead() throws IOException {
    write(client, "/before", bytes(2_000_000));
    worker(0).close();
    for (FakeWorker mate : List.of(worker(1), worker(2))) {
      mate.info = mate.info.toBuilder().setSilent(true).build();
    }

    write(client, "/f", bytes(2_000_000));

    assertThat(worker(1).writes).isEmpty();
    assertThat(worker(2).writes).isEmpty();
  }

  @Test
  void afterOneBrokenPipelineItLeavesTheNextOnTheLeadersWord() throws IOException {
    worker(0).failAfter(0, Fault.HANGS_UP);
    for (int mate = 1; mate <= 2; mate++) {
      worker(mate).failAfter(0, Fault.STALLS);
      worker(mate + 3).listedAsCutOff = true;
    }

    write(client, "/f", bytes(2_000_000));

    assertThat(read(client, "/f")).isEqualTo(bytes(2_000_000));
    assertThat(cluster.workers)
        .flatExtracting(each -> each.writes)
        .flatExtracting(WriteRequest::getAvoidList)
        .containsAnyOf("w4", "w5");
  }

  @Test
  void staysWithASlowHeadThatAnswersPings() throws IOException {
    worker(0).failAfter(5_000_000, Fault.LAGS);
    write(client, "/f", bytes(20_000_000));
    assertThat(read(client, "/f")).isEqualTo(bytes(20_000_000));
    assertThat(cluster.meta.data("/f").getExtentsList())
        .allMatch(extent -> Frames.group(extent.getBlock()) == 1);
  }

  @Test
  void aSmallFileIsWrittenAgainBeforeAStalledPipelineIsBlamed() throws IOException {
    worker(0).failAfter(0, Fault.STALLS);
    write(client, "/f", bytes(100));
    assertThat(read(client, "/f")).isEqualTo(bytes(100));
    // Had the first session been given up, its head would have been avoided.
    assertThat(worker(0).writes).hasSizeGreaterThan(1);
  }

  @Test
  void aSmallFileLeavesAnOwnWorkerWhoseEveryPipelineStalls() throws IOException {
    worker(0).stallsEveryWrite = true;
    write(client, "/f", bytes(100));
    assertThat(read(client, "/f")).isEqualTo(bytes(100));
    assertThat(cluster.workers)
        .flatExtracting(each -> each.writes)
        .allMatch(write -> write.getAvoidCount() == 0, "no pipeline had to be given up first");
  }

  @Test
  void aFileRecordsWhatABrokenPipelineWasSent() throws IOException {
    worker(0).failAfter(3_000_000, Fault.MATE_FAILS);
    write(client, "/f", bytes(5_000_000));
    assertThat(cluster.meta.data("/f").getStraysList())
        .singleElement()
        .matches(stray -> Frames.group(stray.getBlock()) == 1)
        .matches(stray -> stray.getStart() == 0 && stray.getEnd() >= 3_000_000);
  }

  @Test
  void aSmallFileRecordsTheCopyThatLostTheRace() throws IOException {
    worker(0).failAfter(0, Fault.STALLS);
    write(client, "/f", bytes(100));
    assertThat(cluster.meta.data("/f").getStraysList())
        .isNotEmpty()
        .allMatch(stray -> stray.getEnd() - stray.getStart() == Frames.storedLength(100));
  }

  @Test
  void aClientOutsideTheClusterLeavesAHeadThatHasGone() throws IOException {
    RoostClient outside = cluster.client(null);
    write(outside, "/f", bytes(100));
    cluster.workers.stream().filter(each -> !each.writes.isEmpty()).findAny().orElseThrow().close();

    write(outside, "/later", bytes(100));

    assertThat(read(outside, "/later")).isEqualTo(bytes(100));
  }

  @Test
  void picksAnotherHeadWhenItsOwnIsGone() throws IOException {
    worker(0).close();
    write(client, "/f", bytes(100));
    assertThat(read(client, "/f")).isEqualTo(bytes(100));
  }

  @Test
  void bytesInASealedBlockAreWrittenAgain() throws IOException {
    long sealed;
    try (Upload upload = client.upload()) {
      for (int size : new int[] {100, 12_000_000, 0, 70_000}) {
        try (OutputStream out = upload.create("/f" + size)) {
          out.write(bytes(size));
        }
      }
      sealed = upload.finish().getFirst().getData().getExtents(0).getBlock();
      cluster.meta.sealed.add(sealed);
      upload.commit(files -> Namespace.create(files, List.of()));
    }
    for (int size : new int[] {100, 12_000_000, 0, 70_000}) {
      assertThat(read(client, "/f" + size)).isEqualTo(bytes(size));
    }
    assertThat(worker(0).writes.getLast().getSealedBlocksList()).containsExactly(sealed);
  }

  @Test
  void anUploadPacksFilesAndLeavesAbortedOnesOut() throws IOException {
    try (Upload upload = cluster.clientOn(0).upload()) {
      for (String path : List.of("/a", "/aborted", "/b")) {
        try (RoostOutputStream out = upload.create(path)) {
          out.write(bytes(92));
          if (path.equals("/aborted")) {
            out.abort();
          }
        }
      }
      List<NamedFile> files = upload.finish();
      assertThat(files).extracting(NamedFile::getPath).containsExactly("/a", "/b");
      assertThat(files)
          .extracting(file -> file.getData().getExtents(0).getOffset())
          .containsExactly(0L, 200L);
      assertThat(upload.crossRackBytes()).isEqualTo(300);
      assertThat(worker(0).writes).hasSize(1);
    }
  }

  @Test
  void streamsThatAreOpenTogetherStayApart() throws IOException {
    byte[] first = bytes(3_000_000);
    byte[] second = bytes(3_000_001);
    try (Upload upload = client.upload()) {
      try (OutputStream a = upload.create("/a");
          OutputStream b = upload.create("/b")) {
        for (int at = 0; at < first.length; at += 1000) {
          a.write(first, at, 1000);
          b.write(second, at, 1000);
        }
        b.write(second[3_000_000]);
      }
      upload.commit(files -> Namespace.create(files, List.of()));
    }
    assertThat(read(client, "/a")).isEqualTo(first);
    assertThat(read(client, "/b")).isEqualTo(second);
  }

  @Test
  void anAbortedStreamSavesNothing() throws IOException {
    try (RoostOutputStream out = client.create("/f")) {
      out.write(bytes(5_000_000));
      out.abort();
    }
    assertThat(client.exists("/f")).isFalse();
  }

  @Test
  void aStreamWhoseWriteFailedSavesNothingEvenOnceTheClusterIsBack() throws IOException {
    cluster.workers.forEach(worker -> worker.refusal = "Only 2 machines have space");
    OutputStream out = client.create("/f");
    assertFails(
        ErrorCode.UNAVAILABLE, "Only 2 machines have space", () -> out.write(bytes(3_000_000)));
    cluster.workers.forEach(worker -> worker.refusal = null);
    assertThatThrownBy(out::close).hasMessageContaining("not saved");
    assertThat(client.exists("/f")).isFalse();
  }

  @Test
  void aWriteFindsTheFewWorkersThatHaveRoom() throws IOException {
    for (FakeWorker worker : cluster.workers.subList(0, 5)) {
      worker.full = true;
      worker.refusal = "It has only 5 bytes free";
    }
    for (int i = 0; i < 10; i++) {
      write(client, "/f" + i, bytes(1000));
      assertThat(read(client, "/f" + i)).isEqualTo(bytes(1000));
    }
  }

  @Test
  void aWriteFindsTheOnlyWorkerThatIsSteady() throws IOException {
    for (FakeWorker worker : cluster.workers.subList(0, 5)) {
      worker.unsteady = true;
      worker.refusal = "It keeps coming and going";
    }
    for (int i = 0; i < 3; i++) {
      write(client, "/f" + i, bytes(1000));
    }
  }

  @Test
  void aWorkerWhoseDiskHangsIsNotSteady() throws IOException {
    cluster.workers.subList(0, 5).forEach(worker -> worker.unsteady = true);
    worker(5).listedAsHung = true;

    assertThat(Workers.near(client.meta(), null).heads()).hasSize(6);
  }

  @Test
  void aWriteGoesOnIfNoWorkerIsSteady() throws IOException {
    cluster.workers.forEach(worker -> worker.unsteady = true);
    write(client, "/f", bytes(1000));
  }

  @Test
  void aWriteFindsTheWorkerThatHasRoomThoughItsListIsOld() throws IOException {
    // So that the client would try it last.
    worker(5).listedAsCutOff = true;
    write(client, "/before", bytes(1000));
    for (FakeWorker worker : cluster.workers.subList(0, 5)) {
      worker.full = true;
      worker.refusal = "It has only 5 bytes free";
    }
    write(client, "/f", bytes(1_000_000));
    assertThat(read(client, "/f")).isEqualTo(bytes(1_000_000));
  }

  @Test
  void aWriteAsksOtherHeadsHoweverLongTheFirstTookToRefuse() throws IOException {
    worker(0).refusal = "It has only 0 bytes free";
    worker(0).refusalDelay = Duration.ofSeconds(21);
    write(client, "/f", bytes(1_000_000));
    assertThat(read(client, "/f")).isEqualTo(bytes(1_000_000));
  }

  @Test
  void aFullClusterSaysSo() {
    for (FakeWorker worker : cluster.workers) {
      worker.full = true;
      worker.refusal = "Only 2 machines have space";
    }
    assertFails(
        ErrorCode.UNAVAILABLE, "have space", () -> write(cluster.client(null), "/f", bytes(1)));
  }

  @Test
  void aWriteWaitsForTheSpaceOfRemovedFiles() throws IOException {
    for (FakeWorker worker : cluster.workers) {
      worker.full = true;
      worker.refusal = "Only 2 machines have space";
    }
    cluster.meta.makeRoom =
        () -> {
          cluster.workers.forEach(worker -> worker.refusal = null);
          return true;
        };
    write(client, "/f", bytes(1000));
    assertThat(read(client, "/f")).isEqualTo(bytes(1000));
  }

  @Test
  void aWriteAsksOnceMoreWhenTheLeadersFiguresAreFresh() throws IOException {
    for (FakeWorker worker : cluster.workers) {
      worker.full = true;
      worker.refusal = "Only 2 machines have space";
    }
    cluster.meta.makeRoom =
        () -> {
          cluster.workers.forEach(worker -> worker.refusal = null);
          return false;
        };
    write(client, "/f", bytes(1_000_000));
    assertThat(read(client, "/f")).isEqualTo(bytes(1_000_000));
  }

  @Test
  void pipelinesThatBreakOnFullDisksAreALackOfSpace() throws IOException {
    cluster.workers.forEach(worker -> worker.mateIsFull = true);
    try (Upload upload = client.upload()) {
      assertThatThrownBy(
              () -> {
                try (OutputStream out = upload.create("f")) {
                  out.write(bytes(1000));
                }
                upload.finish();
              })
          .cause()
          .isInstanceOfSatisfying(
              RoostException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NO_SPACE));
      assertThat(upload.roomWait()).isPositive();
    }
  }

  @Test
  void aSourceThatFailsSavesNothing() throws IOException {
    InputStream broken = InputStream.nullInputStream();
    broken.close();
    InputStream source =
        new SequenceInputStream(new ByteArrayInputStream(bytes(5_000_000)), broken);
    assertFails(
        ErrorCode.INTERNAL, "Nothing was saved", () -> client.put(source, "/f", new Progress()));
    assertThat(client.exists("/f")).isFalse();
  }

  @Test
  void anIdleWriterKeepsItsBlock() throws Exception {
    try (OutputStream out = client.create("/f")) {
      out.write(bytes(2_000_000));
      assertThat(cluster.meta.kept.take()).isEqualTo(Frames.blockId(1, 1));
    }
    assertThat(read(client, "/f")).isEqualTo(bytes(2_000_000));
    assertThat(worker(0).writes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 5_000_000})
  void neverOverwrites(int size) throws IOException {
    write(client, "/f", bytes(1));
    assertFails(ErrorCode.ALREADY_EXISTS, "/f", () -> write(client, "/f", bytes(size)));
    assertThat(read(client, "/f")).isEqualTo(bytes(1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "relative", "/nul\0", "/half\ud800"})
  void refusesBadPaths(String path) {
    assertFails(ErrorCode.INVALID, "not a path", () -> client.create(path));
  }

  @Test
  void ofFilesClosedTogetherOnlyThoseWithATakenNameFail() throws Exception {
    List<Callable<Integer>> closes = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      int size = i;
      closes.add(
          () -> {
            try {
              write(client, "/f" + size / 2, bytes(size));
              return size;
            } catch (RoostException e) {
              assertThat(e.code()).isEqualTo(ErrorCode.ALREADY_EXISTS);
              return -1;
            }
          });
    }
    int saved = 0;
    try (ExecutorService threads = Executors.newFixedThreadPool(64)) {
      for (Future<Integer> close : threads.invokeAll(closes)) {
        int size = close.get();
        if (size >= 0) {
          saved++;
          assertThat(read(client, "/f" + size / 2)).isEqualTo(bytes(size));
        }
      }
    }
    assertThat(saved).isEqualTo(200);
  }

  @Test
  void refusesAnUnknownNode() {
    assertFails(ErrorCode.INVALID, "w9", () -> write(cluster.client("w9"), "/f", bytes(1)));
  }
}
