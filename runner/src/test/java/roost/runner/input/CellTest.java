package roost.runner.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.InputSplit;
import roost.wire.proto.NamedFile;

class CellTest {
  private static final long FIRST = 2 * Cell.BYTES + 5;
  private static final long SIZE = FIRST + 1 + Cell.BYTES;
  private static final FileData FILE =
      FileData.newBuilder()
          .setSize(SIZE)
          .addExtents(Extent.newBuilder().setBlock(7).setOffset(100).setLength(FIRST))
          .addExtents(Extent.newBuilder().setBlock(8).setLength(1))
          .addExtents(Extent.newBuilder().setBlock(9).setLength(Cell.BYTES))
          .build();

  private static InputSplit split(FileData data, long start, long end) {
    return InputSplit.newBuilder()
        .setFile(NamedFile.newBuilder().setData(data))
        .setStart(start)
        .setEnd(end)
        .build();
  }

  @Test
  void cellsTileEachExtent() {
    long stored = Frames.storedLength(Cell.BYTES);
    assertThat(Cell.of(split(FILE, 0, SIZE), true))
        .extracting(Cell::block, Cell::offset, cell -> cell.split().getStart(), Cell::bytes)
        .containsExactly(
            tuple(7L, 100L, 0L, Cell.BYTES),
            tuple(7L, 100 + stored, Cell.BYTES, Cell.BYTES),
            tuple(7L, 100 + 2 * stored, 2 * Cell.BYTES, 5L),
            tuple(8L, 0L, FIRST, 1L),
            tuple(9L, 0L, FIRST + 1, Cell.BYTES));
  }

  @Test
  void everyPlanGivesTheSameCellsOnce() {
    Random random = new Random(1);
    for (int plan = 0; plan < 500; plan++) {
      List<Cell> cells = new ArrayList<>();
      for (long start = 0, end; start < SIZE; start = end) {
        long nearAHalf = (start * 2 / Cell.BYTES + 1) * Cell.BYTES / 2 + random.nextInt(-2, 8);
        end = random.nextBoolean() ? nearAHalf : start + random.nextLong(SIZE);
        end = Math.clamp(end, start + 1, SIZE);
        cells.addAll(Cell.of(split(FILE, start, end), true));
      }
      assertThat(cells).isEqualTo(Cell.of(split(FILE, 0, SIZE), true));
    }
  }

  @Test
  void emptyAndUnsplittableFilesAreOneCell() {
    assertThat(Cell.of(split(FileData.getDefaultInstance(), 0, 0), true)).hasSize(1);
    assertThat(Cell.of(split(FILE, 0, SIZE), false)).extracting(Cell::bytes).containsExactly(SIZE);
  }
}
