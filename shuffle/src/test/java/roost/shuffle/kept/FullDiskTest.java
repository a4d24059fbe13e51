package roost.shuffle.kept;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.files.Disks;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.records.Batch;
import roost.shuffle.source.Output;
import roost.shuffle.source.Outputs;
import roost.throttle.Throttle;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptCells;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.Traffic;

/** A disk of 160 KB has three kept shuffles of 30 KB each. A job is using the oldest. */
class FullDiskTest {
  private static final int KB = 1000;
  private static final int SLICE_HEADER_BYTES = 24;

  @TempDir Path root;
  private final Outputs outputs = new Outputs(1 << 20);
  private final HomeMemory memory = new HomeMemory(1 << 20, 1);
  private Disks disks;
  private KeptShuffles kept;

  @BeforeEach
  void keepThree() throws IOException {
    disks =
        new Disks(
            new SpaceLedger(
                List.of(root),
                _ -> new SpaceLedger.Gauge(160 * KB, 160 * KB - bytesBelow(root.toFile()))),
            Throttle.NONE);
    Files.createFile(root.resolve(WorkerFolder.IDENTITY));
    kept = new KeptShuffles(disks, outputs, memory, 1 << 20);
    for (int id = 1; id <= 3; id++) {
      KeptShuffle shuffle = keep(id, 30);
      shuffle.jobs.set(id == 1 ? 1 : 0);
      shuffle.usedMillis = System.currentTimeMillis() - (4 - id) * 60_000L;
    }
  }

  private KeptShuffle keep(int id, int kilobytes) throws IOException {
    KeptShuffle shuffle = kept.acquire("form", KeptLayout.newBuilder().setId(id).build());
    byte[] slice = new byte[kilobytes * KB - SLICE_HEADER_BYTES];
    BatchIndex.Builder index = BatchIndex.newBuilder();
    Batch.describe(index, id, 0, 0, 1, ByteBuffer.wrap(slice));
    OutputEnd end = OutputEnd.newBuilder().setBatches(1).build();
    Output output =
        outputs.mirror(
            id, shuffle.shelf(), Set.of(0), end, _ -> new Batch(id, 0, index.build(), slice));
    outputs.add(output);
    shuffle.keep(output, KeptCells.newBuilder().addCells(KeptCell.getDefaultInstance()).build());
    return shuffle;
  }

  @AfterEach
  void stop() {
    kept.close();
    memory.close();
  }

  @Test
  void unusedShufflesGiveWayToMapOutputLeastRecentlyUsedFirst() throws IOException {
    ShuffleFile log = disks.folder(disk -> disk.resolve("scratch")).create();

    append(log, 55);
    assertThat(ids()).containsExactly(1L, 2L, 3L);
    append(log, 10);
    assertThat(ids()).containsExactly(1L, 3L);
    append(log, 30);
    assertThat(ids()).containsExactly(1L);
    assertThatThrownBy(() -> append(log, 30)).hasMessageContaining("No space is left");
    assertThat(ids()).containsExactly(1L);
    assertThat(Stream.of(1, 2, 3).filter(id -> outputs.get(id) != null)).containsExactly(1);
  }

  @Test
  void theyCountAsFreeAndGiveWayToStoredFilesOnlyAtTheMargin() throws IOException {
    assertThat(disks.ledger().evictableBytes()).isEqualTo(60 * KB);

    Files.write(root.resolve("block"), new byte[55 * KB]);
    disks.ledger().watch();
    assertThat(ids()).containsExactly(1L, 2L, 3L);
    Files.write(root.resolve("block"), new byte[65 * KB]);
    disks.ledger().watch();
    assertThat(ids()).containsExactly(1L, 3L);
    Files.write(root.resolve("block"), new byte[125 * KB]);
    disks.ledger().watch();
    assertThat(ids()).containsExactly(1L);
  }

  @Test
  void theyGiveWayToAJobsFilesOnAnUncrowdedDiskUnlessThatWouldBeInVain() {
    assertThat(disks.ledger().makeRoom(root, 131 * KB)).isFalse();
    assertThat(ids()).containsExactly(1L, 2L, 3L);

    assertThat(disks.ledger().makeRoom(root, 100 * KB)).isTrue();
    assertThat(ids()).containsExactly(1L, 3L);
    assertThat(bytesBelow(root.toFile())).isEqualTo(60 * KB);
    assertThat(disks.ledger().makeRoom(root, 130 * KB)).isTrue();

    assertThat(ids()).containsExactly(1L);
  }

  @Test
  void whatAShuffleInUseHadEarlierGivesWayToItsJobLast() throws IOException {
    for (long id = 2; id <= 3; id++) {
      kept.acquire("form", KeptLayout.newBuilder().setId(id).build());
    }
    ShuffleFile log = disks.folder(disk -> disk.resolve("scratch")).create();

    assertThatThrownBy(() -> log.append(new byte[70 * KB], 0, 70 * KB, Traffic.REPAIR))
        .hasMessageContaining("No space is left");
    assertThat(Stream.of(1, 2, 3).filter(id -> outputs.get(id) != null)).hasSize(3);
    append(log, 100);
    assertThat(Stream.of(1, 2, 3).filter(id -> outputs.get(id) != null)).containsExactly(1);
  }

  @Test
  void withRoomToSpareTheyGoAfterFourteenDaysWithoutAJob() {
    for (KeptShuffle shuffle : kept.all()) {
      Duration age = Duration.ofDays(14).plusHours(shuffle.layout.getId() == 3 ? -1 : 1);
      shuffle.usedMillis = System.currentTimeMillis() - age.toMillis();
    }

    kept.trim();

    assertThat(ids()).containsExactly(1L, 3L);
    assertThat(outputs.get(2)).isNull();
  }

  @Test
  void theyGiveWayWhenTheirListsOutgrowTheirMemory() throws IOException {
    KeptCells.Builder cells = KeptCells.newBuilder();
    IntStream.range(0, 3000).forEach(block -> cells.addCellsBuilder().setBlock(block));
    for (KeptShuffle shuffle : kept.all()) {
      for (int round = 1; round <= 2; round++) {
        Output output =
            new Output(10L * round + shuffle.layout.getId(), shuffle.shelf(), shuffle.shelf());
        outputs.add(output);
        assertThat(shuffle.keep(output, cells.build())).isEqualTo(round == 1);
      }
    }
    kept.trim();
    assertThat(ids()).containsExactly(1L, 3L);
  }

  @Test
  void ofSeveralDisksOneThatIsFullLosesWhatItHoldsAndGetsNoMore(@TempDir Path other)
      throws IOException {
    List<Path> roots = List.of(other.resolve("crowded"), other.resolve("empty"));
    for (Path each : roots) {
      Files.createFile(Files.createDirectory(each).resolve(WorkerFolder.IDENTITY));
    }
    AtomicLong free = new AtomicLong(20 * KB);
    Disks two =
        new Disks(
            new SpaceLedger(
                roots,
                disk ->
                    new SpaceLedger.Gauge(
                        160 * KB, disk.endsWith("crowded") ? free.get() : 160 * KB)),
            Throttle.NONE);
    kept.close();
    kept = new KeptShuffles(two, outputs, memory, 1 << 20);
    for (int id = 4; id <= 5; id++) {
      KeptShuffle shuffle = keep(id, 1);
      append(shuffle.folder().create(id - 4), 1);
      shuffle.jobs.set(0);
    }

    two.ledger().watch();
    assertThat(ids()).containsExactly(4L, 5L);
    free.set(5 * KB);
    two.ledger().watch();
    assertThat(ids()).containsExactly(5L);
    for (int file = 0; file < roots.size(); file++) {
      assertThat(two.folder(disk -> disk).create().path()).hasParent(roots.getLast());
    }
  }

  private static void append(ShuffleFile file, int kilobytes) throws IOException {
    file.append(new byte[kilobytes * KB], 0, kilobytes * KB, Traffic.FOREGROUND);
  }

  private List<Long> ids() {
    return kept.all().stream().map(shuffle -> shuffle.layout.getId()).sorted().toList();
  }

  /** A file that is deleted meanwhile has a length of 0. */
  private static long bytesBelow(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(FullDiskTest::bytesBelow).sum();
  }
}
