package roost.shuffle.kept;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.shuffle.task.BlockRanges;
import roost.wire.Frames;
import roost.wire.proto.Bundles;
import roost.wire.proto.FileStart;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptCells;
import roost.wire.proto.MapInventory;

/**
 * What a source knows of a kept output besides its batches: the cells that it covers, and its map's
 * inventory until a later job has replaced that.
 */
record KeptOutput(
    ByteString encodedCells,
    @Nullable MapInventory inventory,
    BlockRanges ranges,
    Map<Integer, Long> bytesByGroup,
    boolean isMirror,
    long madeMillis,
    AtomicLong usedMillis) {

  private static final long BYTES_PER_OUTPUT = 1000;
  private static final long BYTES_PER_BLOCK = 130;

  static KeptOutput of(KeptCells cells, boolean isMirror, long madeMillis, long usedMillis) {
    BlockRanges ranges = new BlockRanges();
    Map<Integer, Long> bytesByGroup = new HashMap<>();
    for (KeptCell cell : cells.getCellsList()) {
      ranges.add(cell.getBlock(), cell.getOffset());
      bytesByGroup.merge(Frames.group(cell.getBlock()), cell.getBytes(), Long::sum);
    }
    cells.getInventory().getGroupsList().forEach(group -> bytesByGroup.putIfAbsent(group, 0L));
    // As objects, a worker's 170,000 cells would take five times the memory.
    return new KeptOutput(
        cells.toBuilder().clearInventory().build().toByteString(),
        cells.hasInventory() ? cells.getInventory() : null,
        ranges,
        bytesByGroup,
        isMirror,
        madeMillis,
        new AtomicLong(usedMillis));
  }

  KeptOutput with(@Nullable MapInventory other) {
    return new KeptOutput(
        encodedCells, other, ranges, bytesByGroup, isMirror, madeMillis, usedMillis);
  }

  /** Whether it has nothing to offer a later job. */
  boolean isUseless() {
    return inventory == null && ranges.blocks() == 0;
  }

  /** Whether it has a cell, or lists a file that has bytes. */
  boolean coversAFile() throws InvalidProtocolBufferException {
    return ranges.blocks() > 0
        || (inventory != null
            && Bundles.parseFrom(inventory.getBundles()).getBundlesList().stream()
                .anyMatch(bundle -> bundle.getInput().getBytes() > 0));
  }

  /** A KeptCells message with only the inventory. */
  ByteString encodedInventory() {
    return inventory == null
        ? ByteString.EMPTY
        : KeptCells.newBuilder().setInventory(inventory).build().toByteString();
  }

  /** A KeptCells message with all that it has. */
  ByteString encoded() {
    return encodedCells.concat(encodedInventory());
  }

  /** About what the output takes of the heap, without its batches' indexes. */
  long heapBytes() {
    return BYTES_PER_OUTPUT
        + encodedCells.size()
        + (inventory == null ? 0 : inventory.getSerializedSize())
        + BYTES_PER_BLOCK * ranges.blocks();
  }

  /** Sets the bits of the files whose first cells it has. */
  void findStarts(List<FileStart> starts, BitSet found) {
    Map<List<Long>, List<Integer>> possible = new HashMap<>();
    for (int i = 0; i < starts.size(); i++) {
      FileStart start = starts.get(i);
      if (ranges.covers(start.getBlock(), start.getOffset())) {
        possible
            .computeIfAbsent(List.of(start.getBlock(), start.getOffset()), _ -> new ArrayList<>())
            .add(i);
      }
    }
    if (!possible.isEmpty()) {
      for (KeptCell cell : cells(_ -> true).getCellsList()) {
        possible
            .getOrDefault(List.of(cell.getBlock(), cell.getOffset()), List.of())
            .forEach(found::set);
      }
    }
  }

  KeptCells cells(Predicate<KeptCell> chosen) {
    KeptCells all;
    try {
      all = KeptCells.parseFrom(encodedCells);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("They were encoded here", e);
    }
    return all.toBuilder()
        .clearCells()
        .addAllCells(all.getCellsList().stream().filter(chosen).toList())
        .build();
  }
}
