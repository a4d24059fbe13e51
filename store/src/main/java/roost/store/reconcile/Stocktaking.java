package roost.store.reconcile;

import java.io.IOException;
import java.util.SortedMap;
import roost.store.disk.Site;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.wire.WorkerFolder;
import roost.wire.proto.Inventory;

/** Says which groups lie on the disks, for metadata that was restored from a backup. */
public final class Stocktaking {
  private Stocktaking() {}

  public static Inventory of(Site site) throws IOException {
    Inventory.Builder inventory = Inventory.newBuilder().setWorker(site.self().getName());
    for (int group : GroupFolder.groupsIn(site, WorkerFolder::blocks)) {
      SortedMap<Long, Copy> copies = new GroupFolder(site, group).list();
      if (!copies.isEmpty()) {
        long bytes =
            copies.values().stream().filter(c -> !c.unfinished()).mapToLong(Copy::length).sum();
        inventory.addGroupsBuilder().setGroup(group).setBytes(bytes).setLastBlock(copies.lastKey());
      }
    }
    return inventory.build();
  }
}
