package roost.shuffle.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.files.Disks;
import roost.shuffle.records.Batch;
import roost.throttle.Throttle;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Traffic;

/** Ten batches of 100 bytes fill the memory, and five make a segment. */
class BatchMemoryTest {
  @TempDir Path root;
  private final BatchMemory memory = new BatchMemory(1000);
  private final Followers homes = new Followers(() -> 0);
  private final List<HeldBatch> batches = new ArrayList<>();
  private final Queue<Runnable> duringAWrite = new ArrayDeque<>();
  private Disks disks;
  private Shelf shelf;
  private Output output;

  @BeforeEach
  void fill() throws Exception {
    Files.createFile(root.resolve(WorkerFolder.IDENTITY));
    disks =
        new Disks(
            new SpaceLedger(
                List.of(root),
                _ -> {
                  Optional.ofNullable(duringAWrite.poll()).ifPresent(Runnable::run);
                  return new SpaceLedger.Gauge(1L << 40, 1L << 40);
                }),
            Throttle.NONE);
    shelf = new Shelf(disks.folder(disk -> disk.resolve("log")), Shelf.NO_NOTICES);
    output = new Output(1, shelf, shelf);
    Output other = new Output(2, shelf, shelf);
    for (int serial = 0; serial < 10; serial++) {
      Output of = serial == 0 ? output : other;
      BatchIndex.Builder index = BatchIndex.newBuilder();
      Batch.describe(index, of.id(), of.batches(), 0, 1, ByteBuffer.allocate(100));
      memory.take(100);
      batches.add(of.add(new Batch(of.id(), of.batches(), index.build(), new byte[100]), serial));
      memory.settle(batches.getLast(), 100, homes);
    }
  }

  @AfterEach
  void end() {
    disks.close();
  }

  @Test
  void aSegmentWaitsUntilEveryHomeHasAllOfIt() {
    homes.beginPull(List.of(0), 4, Followers.NO_END);
    memory.spillAhead();
    assertThat(batches).allMatch(HeldBatch::inMemory);
    homes.served(List.of(0), 5, true);
    memory.spillAhead();
    assertThat(shelf.segments()).singleElement().matches(segment -> segment.batches.size() == 5);
  }

  @Test
  void aBatchThatIsBeingSavedIsNotChosenAgainToMakeRoom() throws IOException {
    duringAWrite.add(memory::spillAhead);
    memory.spill(shelf, Set.of(output));
    assertThat(shelf.segments())
        .map(segment -> segment.index.getSerialsList())
        .containsExactly(List.of(0L), List.of(1L, 2L, 3L, 4L, 5L));
  }

  @Test
  void aSecondWriteOfABatchLeavesItWhereItIs() throws IOException {
    shelf.write(batches.subList(0, 1), Traffic.FOREGROUND);
    shelf.write(batches.subList(0, 2), Traffic.FOREGROUND);
    assertThat(batches).noneMatch(HeldBatch::isEmpty);
  }
}
