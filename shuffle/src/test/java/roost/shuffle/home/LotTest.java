package roost.shuffle.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.api.Bytes;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.files.Disks;
import roost.shuffle.records.Batch;
import roost.shuffle.records.Origin;
import roost.shuffle.records.Slice;
import roost.throttle.Throttle;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.SavedLot;

/** A home's lots on one disk, in 1 MiB of memory. */
class LotTest {
  @TempDir Path root;
  private final HomeMemory memory = new HomeMemory(1 << 20, 1);
  private volatile long freeBytes = 1L << 40;
  private Disks disks;
  private Lot lot;
  private long outputs;

  @BeforeEach
  void begin() throws IOException {
    Files.createFile(root.resolve(WorkerFolder.IDENTITY));
    disks =
        new Disks(
            new SpaceLedger(List.of(root), _ -> new SpaceLedger.Gauge(1L << 40, freeBytes)),
            Throttle.NONE);
    lot = new Lot(List.of(0), disks.folder(disk -> disk.resolve("runs")), memory);
  }

  @AfterEach
  void end() {
    memory.close();
    disks.close();
  }

  private void arrive(int kilobytes) {
    Slice slice = new Slice();
    slice.add(Origin.ofMap(++outputs, 0), Bytes.of("key"), Bytes.of(new byte[kilobytes << 10]));
    BatchIndex.Builder index = BatchIndex.newBuilder();
    Batch.describe(index, outputs, 0, 0, 1, slice.bytes());
    byte[] bytes = Arrays.copyOf(slice.bytes().array(), slice.bytes().limit());
    lot.accept("source", new Batch(outputs, 0, index.build(), bytes));
  }

  @Test
  void smallRunsAreMergedAlsoBeforeALargeOne() throws IOException {
    for (int kilobytes : List.of(1, 1, 1, 100, 1)) {
      arrive(kilobytes);
      lot.flush();
    }

    assertThat(Compaction.tidy(lot)).isTrue();
    assertThat(lot.runs()).map(run -> run.file().length() >> 10).containsExactly(3L, 100L, 1L);
    assertThat(Compaction.tidy(lot)).isFalse();
  }

  @Test
  void aPurgeRewritesOnlyTheRunsThatItConcernsAndEndsReadsThatNeedWhatItTook() throws IOException {
    Selection all = new Selection();
    for (int run = 0; run < 3; run++) {
      arrive(10);
      lot.acceptEnd("source", outputs, OutputEnd.newBuilder().setBatches(1).build());
      all.add(outputs, List.of());
      lot.flush();
    }
    lot.snapshot(all, 0).orElseThrow().close();
    List<Run> before = lot.runs();

    Compaction.purge(lot, lot.bookmarks(), Map.of(1L, ByteString.EMPTY, 3L, ByteString.EMPTY));

    disks.settle();
    assertThat(lot.runs()).containsExactly(before.getFirst(), before.getLast());
    assertThat(before)
        .map(run -> Files.exists(run.file().path()))
        .containsExactly(true, false, true);
    assertThat(lot.snapshot(all, 0)).isEmpty();
  }

  @Test
  void aRestartBetweenAPurgeAndTheNextSaveKeepsTheLot() throws IOException {
    arrive(10);
    arrive(10);
    SavedLot saved = lot.save();

    Compaction.purge(lot, lot.bookmarks(), Map.of(1L, ByteString.EMPTY));
    disks.settle();

    assertThat(Lot.load(saved, lot.folder, memory)).isPresent();

    lot.saved(lot.save());
    disks.settle();

    assertThat(Lot.load(saved, lot.folder, memory)).isEmpty();
  }

  @Test
  void onAFullDiskReadersDoNotWaitForARunAndOtherJobsHearWhyTheyWait() {
    freeBytes = 0;
    arrive(1100);

    assertTimeoutPreemptively(Duration.ofSeconds(30), memory::awaitRuns);
    assertThat(new Lot(List.of(1), lot.folder, memory).outOfSpace()).isTrue();
  }

  @Test
  void largeBatchesAreLetInOneAtATime() throws InterruptedException {
    try (HomeMemory.Lease first = memory.admit(64 << 20, Duration.ZERO)) {
      assertThat(first).isNotNull();
      assertThat(memory.admit(64 << 20, Duration.ZERO)).isNull();
      assertThat(memory.admit(1 << 20, Duration.ZERO)).isNotNull();
    }
    assertThat(memory.admit(64 << 20, Duration.ZERO)).isNotNull();
  }
}
