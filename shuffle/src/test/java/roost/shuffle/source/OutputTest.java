package roost.shuffle.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.WorkerFolder;
import roost.shuffle.files.Disks;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.Batch;
import roost.throttle.Throttle;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.SavedBatch;
import roost.wire.proto.SavedOutput;
import roost.wire.proto.Traffic;

class OutputTest {
  private static final int PARTITIONS = 1000;

  @TempDir Path root;

  private static Batch batch(int number) {
    BatchIndex.Builder index = BatchIndex.newBuilder();
    byte[] bytes = new byte[PARTITIONS];
    for (int partition = 0; partition < PARTITIONS; partition++) {
      bytes[partition] = (byte) (number + partition);
      Batch.describe(index, 1, number, partition, 1, ByteBuffer.wrap(bytes, partition, 1));
    }
    return new Batch(1, number, index.build(), bytes);
  }

  @Test
  void indexesThatOutgrowTheirMemoryLieInTheLog() throws IOException {
    Files.createFile(root.resolve(WorkerFolder.IDENTITY));
    ShuffleFolder folder =
        new Disks(List.of(root), Throttle.NONE).folder(disk -> disk.resolve("logs"));
    Shelf shelf = new Outputs(100_000).shelf(folder, Shelf.NO_NOTICES);
    OutputEnd end = OutputEnd.newBuilder().setBatches(3).build();

    SavedOutput saved = Output.write(1, shelf, null, end, OutputTest::batch).save().build();
    assertThat(saved.getBatchesList())
        .map(SavedBatch::hasIndex)
        .containsExactly(true, false, false);
    Output loaded = Output.load(saved, shelf).orElseThrow();
    assertThat(
            loaded
                .slices(2, partition -> partition == 5 || partition == 9, Traffic.FOREGROUND)
                .toBatch()
                .bytes())
        .containsExactly(7, 11);

    Path log = folder.find(saved.getFile()).orElseThrow().path();
    byte[] bytes = Files.readAllBytes(log);
    bytes[bytes.length - 1] ^= 1;
    Files.write(log, bytes);
    assertThatThrownBy(() -> loaded.slices(2, _ -> true, Traffic.FOREGROUND))
        .hasMessageContaining("checksum");
  }
}
