package roost.store.reconcile;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.wire.RoostException;
import roost.wire.proto.BlockState;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Inventory;
import roost.wire.proto.StoredGroup;

/** Says which groups lie on the disks, for metadata that was restored from a backup. */
record GroupInventory(ReconcileContext context) {
  Inventory take() throws IOException, InterruptedException {
    Inventory.Builder inventory =
        Inventory.newBuilder().setWorker(context.localWorker().self().getName());
    for (int group : GroupFolder.groupsIn(context.localWorker())) {
      SortedMap<Long, Copy> copies = new GroupFolder(context.localWorker(), group).list();
      if (!copies.isEmpty()) {
        inventory.addGroups(describe(group, copies));
      }
    }
    return inventory.build();
  }

  /** Other bytes must not count: a large stale copy would displace one that has the files. */
  private StoredGroup.Builder describe(int group, SortedMap<Long, Copy> copies)
      throws IOException, InterruptedException {
    StoredGroup.Builder stored =
        StoredGroup.newBuilder().setGroup(group).setLastBlock(copies.lastKey());
    for (BlockState block : blocksOf(group)) {
      long length = copies.getOrDefault(block.getBlock(), Copy.NONE).length();
      long bytes = Range.bytes(Range.common(Range.live(block), List.of(new Range(0, length))));
      if (bytes > 0) {
        stored.addBlocks(block.getBlock()).addBlockBytes(bytes).setBytes(stored.getBytes() + bytes);
      }
    }
    return stored;
  }

  private List<BlockState> blocksOf(int group) throws IOException, InterruptedException {
    try {
      return context.manifest(group).getBlocksList();
    } catch (RoostException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      // The group is newer than the backup.
      return List.of();
    }
  }
}
