package roost.meta.blocks;

import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import roost.consensus.Transaction;
import roost.meta.stored.BlockRecord;
import roost.meta.stored.GroupRecord;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.Failure;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/**
 * One log entry's changes to the live ranges of blocks, each of which it reads and writes once. A
 * stored byte belongs to one file at most, so freeing needs no reference counts.
 */
public final class Blocks {
  /** Far above any block's size, and far below overflow. */
  private static final long MOST_BYTES = 1L << 40;

  private final Transaction store;
  private final Groups groups;
  private final Map<Long, LiveRanges> touched = new TreeMap<>();

  public Blocks(Transaction store, Groups groups) {
    this.store = store;
    this.groups = groups;
  }

  /** Makes the files' bytes live. A BLOCK_SEALED refusal names every block that takes no more. */
  public void commit(List<NamedFile> files) throws RoostException {
    SortedSet<Long> sealed = new TreeSet<>();
    for (NamedFile file : files) {
      requireSound(file);
      for (Extent extent : file.getData().getExtentsList()) {
        if (!groups.isOpen(extent.getBlock())) {
          sealed.add(extent.getBlock());
        } else if (!ranges(extent.getBlock()).add(extent.getOffset(), Frames.storedEnd(extent))) {
          throw invalid(file, "its bytes belong to another file");
        }
      }
    }
    if (!sealed.isEmpty()) {
      throw new RoostException(
          Failure.newBuilder()
              .setCode(ErrorCode.BLOCK_SEALED)
              .setMessage(
                  "Block %s was sealed before the commit. Nothing was saved. Write the bytes again"
                      .formatted(Frames.blockName(sealed.first())))
              .addAllBlocks(sealed)
              .build());
    }
  }

  public void free(FileData file) {
    for (Extent extent : file.getExtentsList()) {
      ranges(extent.getBlock()).remove(extent.getOffset(), Frames.storedEnd(extent));
      groups.revise(Frames.group(extent.getBlock()));
    }
  }

  /** Changes the groups' counts too, so it comes before {@link Groups#save}. */
  public void save() {
    touched.forEach(
        (block, ranges) -> {
          if (ranges.isEmpty()) {
            store.delete(Table.BLOCKS.key(block));
          } else {
            store.put(Table.BLOCKS.key(block), ranges.toRecord().toByteArray());
          }
          if (ranges.isEmpty() != ranges.wasEmpty()) {
            GroupRecord.Builder group = groups.edit(Frames.group(block));
            group.setLiveBlocks(group.getLiveBlocks() + (ranges.isEmpty() ? -1 : 1));
          }
        });
  }

  private LiveRanges ranges(long block) {
    return touched.computeIfAbsent(
        block,
        _ -> new LiveRanges(Values.orEmpty(store, Table.BLOCKS.key(block), BlockRecord.parser())));
  }

  private static void requireSound(NamedFile file) throws RoostException {
    long size = 0;
    for (Extent extent : file.getData().getExtentsList()) {
      if (extent.getOffset() < 0
          || extent.getLength() <= 0
          || Math.max(extent.getOffset(), extent.getLength()) > MOST_BYTES) {
        throw invalid(file, "an extent is empty or lies outside its block");
      }
      size += extent.getLength();
    }
    if (size != file.getData().getSize()) {
      throw invalid(
          file, "its size is " + file.getData().getSize() + ", but its extents hold " + size);
    }
  }

  private static RoostException invalid(NamedFile file, String reason) {
    return new RoostException(
        ErrorCode.INVALID, "Cannot save " + file.getPath() + ": " + reason + ". Write it again");
  }
}
