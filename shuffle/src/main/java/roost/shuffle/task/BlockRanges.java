package roost.shuffle.task;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.wire.proto.BlockRange;

/** Where some cells start: the first and the last place in each of their blocks. */
public final class BlockRanges {
  private final Map<Long, BlockRange.Builder> byBlock = new HashMap<>();

  public void add(long block, long offset) {
    BlockRange.Builder range =
        byBlock.computeIfAbsent(
            block, _ -> BlockRange.newBuilder().setBlock(block).setFirst(offset));
    range.setFirst(Math.min(range.getFirst(), offset)).setLast(Math.max(range.getLast(), offset));
  }

  public boolean overlaps(BlockRange other) {
    BlockRange.Builder range = byBlock.get(other.getBlock());
    return range != null
        && range.getFirst() <= other.getLast()
        && other.getFirst() <= range.getLast();
  }

  public boolean covers(long block, long offset) {
    BlockRange.Builder range = byBlock.get(block);
    return range != null && range.getFirst() <= offset && offset <= range.getLast();
  }

  public int blocks() {
    return byBlock.size();
  }

  public List<BlockRange> toList() {
    return byBlock.values().stream().map(BlockRange.Builder::build).toList();
  }
}
