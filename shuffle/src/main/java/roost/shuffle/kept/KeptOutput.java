package roost.shuffle.kept;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import roost.shuffle.task.BlockRanges;
import roost.wire.Frames;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptCells;

/** What a source knows of a kept output besides its batches: the cells that it covers. */
record KeptOutput(
    ByteString encodedCells,
    BlockRanges ranges,
    Map<Integer, Long> bytesByGroup,
    boolean isMirror,
    long madeMillis,
    AtomicLong usedMillis) {

  static KeptOutput of(KeptCells cells, boolean isMirror, long madeMillis, long usedMillis) {
    BlockRanges ranges = new BlockRanges();
    Map<Integer, Long> bytesByGroup = new HashMap<>();
    for (KeptCell cell : cells.getCellsList()) {
      ranges.add(cell.getBlock(), cell.getOffset());
      bytesByGroup.merge(Frames.group(cell.getBlock()), cell.getBytes(), Long::sum);
    }
    // As objects, a worker's 170,000 cells would take five times the memory.
    return new KeptOutput(
        cells.toByteString(),
        ranges,
        bytesByGroup,
        isMirror,
        madeMillis,
        new AtomicLong(usedMillis));
  }

  KeptCells cells(Predicate<KeptCell> chosen) throws InvalidProtocolBufferException {
    KeptCells all = KeptCells.parseFrom(encodedCells);
    return all.toBuilder()
        .clearCells()
        .addAllCells(all.getCellsList().stream().filter(chosen).toList())
        .build();
  }
}
