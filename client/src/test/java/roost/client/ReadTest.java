package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.client.FakeCluster.bytes;
import static roost.client.FakeCluster.read;
import static roost.client.FakeCluster.write;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import roost.client.FakeWorker.Fault;
import roost.client.read.UnreadableFrame;
import roost.wire.Frames;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.Locality;

class ReadTest extends ClusterTestBase {
  private static final byte[] CONTENT = bytes(6_000_000);
  private static final long BLOCK = Frames.blockId(1, 1);

  private final ReadMeter meter = new ReadMeter();

  @Test
  void readsAnyRangeInAnyOrder() throws IOException {
    byte[] content = bytes(20_000_000);
    write(client, "/f", content);
    FileData data = cluster.meta.data("/f");
    Random random = new Random(1);
    try (RangeScan scan =
        cluster
            .clientOn(0)
            .scan(List.of(new FileRange(data, 5_000_000, 15_000_000)), List.of(), meter)) {
      for (FileReader reader :
          List.of(scan.reader(0), client.reader(data, List.of(), meter, false))) {
        int position = 0;
        for (int i = 0; i < 300; i++) {
          byte[] got = new byte[random.nextInt(1 << random.nextInt(22))];
          position = random.nextInt(4) == 0 ? random.nextInt(content.length) : position;
          int count = reader.read(position, got, 0, got.length);
          assertThat(count).isEqualTo(Math.min(got.length, content.length - position));
          assertThat(Arrays.mismatch(got, 0, count, content, position, position + count))
              .isEqualTo(-1);
          position += count;
        }
      }
    }
  }

  @Test
  void aStreamSeeksAndSkips() throws IOException {
    write(client, "/f", CONTENT);
    try (RoostInputStream in = client.open("/f")) {
      in.seek(5_000_000);
      assertThat(in.read()).isEqualTo(CONTENT[5_000_000] & 0xff);
      in.seek(10);
      in.skipNBytes(990);
      assertThat(in.readAllBytes()).isEqualTo(Arrays.copyOfRange(CONTENT, 1000, CONTENT.length));
      assertThat(in.read()).isEqualTo(-1);
    }
  }

  @Test
  void aScanReadsPackedFilesOnceWhateverItsReadersPeekAt() throws IOException {
    List<FileRange> ranges = pack(2000, 3000);
    try (RangeScan scan = cluster.clientOn(0).scan(ranges, List.of(), meter)) {
      for (int i = 0; i < ranges.size(); i++) {
        FileReader reader = scan.reader(i);
        byte[] got = new byte[(int) reader.size()];
        reader.read(got.length - 28, got, 0, 28);
        reader.read(0, got, 0, got.length);
        assertThat(got).isEqualTo(bytes(3000 + i));
      }
    }
    long stored = ranges.stream().mapToLong(range -> Frames.storedLength(range.end())).sum();
    assertThat(meter.total()).isEqualTo(Locality.newBuilder().setLocal(stored).build());
  }

  @Test
  void aLookAtTheHeaderOrTheTailCostsOneFrame() throws IOException {
    write(client, "/f", bytes(100 * Frames.DATA_BYTES));
    FileRange range =
        new FileRange(cluster.meta.data("/f"), 10L * Frames.DATA_BYTES, 90L * Frames.DATA_BYTES);
    try (RangeScan scan = cluster.clientOn(0).scan(List.of(range), List.of(), meter)) {
      FileReader reader = scan.reader(0);
      reader.read(0, new byte[100], 0, 100);
      reader.read(reader.size() - 28, new byte[28], 0, 28);
      reader.transferTo(
          range.start(), range.end(), Channels.newChannel(OutputStream.nullOutputStream()));
    }
    assertThat(meter.total().getLocal()).isEqualTo(82L * Frames.FULL_BYTES);
  }

  @Test
  void aScanStepsOverTheHoleOfARemovedFile() throws IOException {
    List<FileRange> ranges = new ArrayList<>(pack(3, 3000));
    Extent removed = ranges.remove(1).data().getExtents(0);
    for (FakeWorker holder : cluster.members(1)) {
      holder.flipBit(BLOCK, removed.getOffset() + 20);
    }
    for (RoostClient reader : List.of(cluster.clientOn(0), cluster.client(null))) {
      try (RangeScan scan = reader.scan(ranges, List.of(), meter)) {
        byte[] got = new byte[3002];
        scan.reader(1).read(0, got, 0, got.length);
        assertThat(got).isEqualTo(bytes(3002));
      }
    }
    assertThat(worker(0).damage).isEmpty();
  }

  @Test
  void localDamageIsReportedAndReadElsewhere() throws IOException {
    write(client, "/f", CONTENT);
    worker(0).flipBit(BLOCK, 20L * Frames.FULL_BYTES + 100);
    assertThat(read(cluster.clientOn(0), "/f")).isEqualTo(CONTENT);
    assertThat(worker(0).damage)
        .singleElement()
        .satisfies(report -> assertThat(report.getOffset()).isEqualTo(20L * Frames.FULL_BYTES));
  }

  @Test
  void aWorkerWithoutACopyFetchesThroughItsCache() throws IOException {
    write(client, "/f", CONTENT);
    FileData data = cluster.meta.data("/f");
    ByteArrayOutputStream got = new ByteArrayOutputStream();
    cluster
        .clientOn(5)
        .download(data, cluster.locations(data), meter, true, Channels.newChannel(got));
    assertThat(got.toByteArray()).isEqualTo(CONTENT);
    assertThat(meter.total().getRemote()).isEqualTo(Frames.storedLength(CONTENT.length));
    assertThat(worker(5).fetches)
        .isNotEmpty()
        .allMatch(
            fetch ->
                fetch.getShared()
                    && fetch.hasLocation()
                    && fetch.getExtent().equals(data.getExtents(0)));
    assertThat(cluster.workers).allMatch(worker -> worker.reads.isEmpty());
  }

  @Test
  void readsInTheRackWhenTheOwnWorkerIsGone() throws IOException {
    write(client, "/f", CONTENT);
    worker(5).close();
    try (InputStream in = cluster.client("w5").open("/f", meter)) {
      assertThat(in.readAllBytes()).isEqualTo(CONTENT);
    }
    assertThat(meter.total().getRack()).isEqualTo(Frames.storedLength(CONTENT.length));
  }

  @Test
  @Timeout(60)
  void asksTheHoldersWhenTheOwnWorkerShowsLifeButCannotReachThem() throws IOException {
    write(client, "/f", CONTENT);
    worker(5).cutOff = true;
    assertThat(read(cluster.client("w5"), "/f")).isEqualTo(CONTENT);
    assertThat(worker(5).fetches).isNotEmpty();
  }

  @Test
  void aFrameIsUnreadableOnlyIfEveryHolderAnswersThatItIsBad() throws IOException {
    write(client, "/f", bytes(1000));
    for (FakeWorker holder : cluster.members(1)) {
      holder.flipBit(BLOCK, 100);
    }
    assertThatThrownBy(() -> read(client, "/f")).hasRootCauseInstanceOf(UnreadableFrame.class);

    cluster.members(1).getFirst().close();
    assertThatThrownBy(() -> read(client, "/f")).hasNoCause();
  }

  @Test
  @Timeout(30)
  void doesNotWaitForItOnceEveryHolderLacksTheBytes() throws IOException {
    write(client, "/f", bytes(1000));
    for (FakeWorker holder : cluster.members(1)) {
      holder.flipBit(BLOCK, 100);
    }
    worker(5).cutOff = true;
    assertFails(ErrorCode.UNAVAILABLE, "good copy", () -> read(cluster.client("w5"), "/f"));
  }

  @Test
  @Timeout(30)
  void doesNotWaitForItOnceEveryHolderHasDeletedTheBlock() throws IOException {
    write(client, "/f", bytes(1000));
    for (FakeWorker holder : cluster.members(1)) {
      Files.delete(holder.folder.block(BLOCK));
    }
    worker(5).cutOff = true;
    assertFails(ErrorCode.UNAVAILABLE, "no copy", () -> read(cluster.client("w5"), "/f"));
  }

  @Test
  @Timeout(30)
  void doesNotWaitForItOnceTheGroupHasMoved() throws IOException {
    write(client, "/f", bytes(100));
    var stale = cluster.location(1).toBuilder().clearHolders().addHolders(worker(4).info).build();
    worker(5).cutOff = true;
    byte[] got = new byte[100];
    cluster
        .client("w5")
        .reader(cluster.meta.data("/f"), List.of(stale), meter, false)
        .read(0, got, 0, 100);
    assertThat(got).isEqualTo(bytes(100));
  }

  /** The wait for a holder that may have the only copy is longer than this test may take. */
  @Test
  @Timeout(29)
  void doesNotWaitForASilentHolderOnceTheGroupHasMoved() throws IOException {
    write(client, "/f", bytes(100));
    worker(1).failAfter(0, Fault.STALLS);
    byte[] got = new byte[100];
    ClientConfig plain =
        new ClientConfig(List.of(cluster.meta.address()), FakeCluster.SECRET, false);
    try (Relay withoutPings = new Relay(worker(1).info.getAddress());
        RoostClient outside = RoostClient.connect(plain, null)) {
      var stale =
          cluster.location(1).toBuilder()
              .clearHolders()
              .addHolders(worker(1).info.toBuilder().setAddress(withoutPings.address()))
              .addHolders(worker(4).info)
              .build();
      outside.reader(cluster.meta.data("/f"), List.of(stale), meter, false).read(0, got, 0, 100);
    }
    assertThat(got).isEqualTo(bytes(100));
  }

  @Test
  void piecesAFileTogetherFromThreeDamagedCopies() throws IOException {
    write(client, "/f", CONTENT);
    for (int i = 0; i < 3; i++) {
      cluster.members(1).get(i).flipBit(BLOCK, (10L + 30L * i) * Frames.FULL_BYTES + 100);
    }
    assertThat(read(cluster.client(null), "/f")).isEqualTo(CONTENT);
  }

  @Test
  void goesBackToAHolderOnceItIsPastItsDamage() throws IOException {
    write(client, "/f", CONTENT);
    for (int i = 0; i < 11; i++) {
      cluster.members(1).get(i % 3).flipBit(BLOCK, 8L * i * Frames.FULL_BYTES + 100);
    }
    assertThat(read(cluster.client(null), "/f")).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @EnumSource(names = {"HANGS_UP", "STALLS"})
  void getsPastAHolderThatFailsAndRemembersIt(Fault fault) throws IOException {
    write(client, "/f", CONTENT);
    worker(5).close();
    worker(3).failAfter(500_000, fault);
    RoostClient reader = cluster.client("w5");
    assertThat(read(reader, "/f")).isEqualTo(CONTENT);
    assertThat(worker(3).reads).hasSize(1);
  }

  @Test
  @Timeout(12)
  void goesBackToTheNearestHolderOnceItHasFinishedASmallReadThatItLost() throws IOException {
    write(client, "/f", bytes(1000));
    worker(5).close();
    worker(3).failAfter(0, Fault.HESITATES);
    RoostClient reader = cluster.client("w5");
    while (worker(3).reads.size() < 2) {
      assertThat(read(reader, "/f")).isEqualTo(bytes(1000));
    }
    assertThat(worker(0).reads.size() + worker(1).reads.size()).isPositive();
  }

  @Test
  void asksNoSecondHolderWhileASlowOneAnswersPings() throws IOException {
    write(client, "/f", CONTENT);
    worker(5).close();
    worker(3).failAfter(500_000, Fault.LAGS);
    assertThat(read(cluster.client("w5"), "/f")).isEqualTo(CONTENT);
    assertThat(worker(0).reads).isEmpty();
    assertThat(worker(1).reads).isEmpty();
  }

  @Test
  void noGoodCopyIsAnErrorAndNeverAShortRead() throws IOException {
    write(client, "/f", CONTENT);
    worker(0).close();
    worker(1).flipBit(BLOCK, 5_000_000);
    worker(3).flipBit(BLOCK, 5_000_000);
    assertFails(ErrorCode.UNAVAILABLE, "Bad checksum", () -> read(client, "/f"));
  }

  @Test
  void asksAgainWhereAGroupIsWhenNoHolderDelivers() throws IOException {
    write(client, "/f", bytes(100));
    var stale = cluster.location(1).toBuilder().clearHolders().addHolders(worker(5).info).build();
    byte[] got = new byte[100];
    cluster
        .client(null)
        .reader(cluster.meta.data("/f"), List.of(stale), meter, false)
        .read(0, got, 0, 100);
    assertThat(got).isEqualTo(bytes(100));
  }

  @Test
  void theTopOfAFileIsLoadedOnceForAReaderThatComesBackToIt() throws IOException {
    write(client, "/f", CONTENT);
    FileData data = cluster.meta.data("/f");
    FileReader reader = cluster.clientOn(0).reader(data, cluster.locations(data), meter, false);
    byte[] got = new byte[100];
    for (int position : new int[] {0, 10 * Frames.DATA_BYTES, 200}) {
      reader.read(position, got, 0, got.length);
      assertThat(got).isEqualTo(Arrays.copyOfRange(CONTENT, position, position + got.length));
    }
    assertThat(meter.total().getLocal()).isEqualTo(2L * Frames.FULL_BYTES);
  }

  @Test
  void anInterruptIsNotTakenForDamage() throws IOException {
    write(client, "/f", CONTENT);
    FileData data = cluster.meta.data("/f");
    FileReader reader = cluster.clientOn(0).reader(data, cluster.locations(data), meter, false);
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> reader.read(0, new byte[1], 0, 1))
        .isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(worker(0).damage).isEmpty();
    assertThat(reader.read(0, new byte[1], 0, 1)).isEqualTo(1);
  }

  /** Files side by side, each a byte longer than the one before. */
  private List<FileRange> pack(int count, int firstSize) throws IOException {
    try (Upload upload = client.upload()) {
      for (int i = 0; i < count; i++) {
        try (OutputStream out = upload.create("/f" + i)) {
          out.write(bytes(firstSize + i));
        }
      }
      return upload.finish().stream().map(file -> FileRange.whole(file.getData())).toList();
    }
  }
}
