package roost.shuffle.kept;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.shuffle.task.BundledFiles;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Bundle;
import roost.wire.proto.Bundles;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.KeptCell;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.MapInventory;
import roost.wire.proto.NamedFile;

/** Which stored bytes files still use. It asks the metadata service once for each group. */
final class LiveBytes {
  private final MetaClient meta;
  private final Set<Integer> groups = new HashSet<>();
  private final Map<Long, List<Long>> rangesByBlock = new HashMap<>();

  LiveBytes(MetaClient meta) {
    this.meta = meta;
  }

  void load(Set<Integer> wanted) throws IOException {
    for (int group : wanted) {
      if (groups.add(group)) {
        try {
          meta.call(MetaMethods.MANIFEST, ManifestRequest.newBuilder().setGroup(group).build())
              .getBlocksList()
              .forEach(block -> rangesByBlock.put(block.getBlock(), block.getLiveList()));
        } catch (RoostException e) {
          // A group that a recovery lost has no files.
          if (e.code() != ErrorCode.NOT_FOUND) {
            throw e;
          }
        }
      }
    }
  }

  /** The cell's group must have been loaded. */
  boolean has(KeptCell cell) {
    return has(cell.getBlock(), cell.getOffset());
  }

  /** Without the names, keys and notices of the files that are gone. Its groups must be loaded. */
  MapInventory sift(MapInventory inventory) throws IOException {
    Bundles all = Bundles.parseFrom(inventory.getBundles());
    Bundles.Builder left = all.toBuilder().clearBundles();
    for (Bundle bundle : all.getBundlesList()) {
      BundledFiles.retain(bundle, this::has).ifPresent(left::addBundles);
    }
    return inventory.toBuilder().setBundles(left.build().toByteString()).build();
  }

  private boolean has(NamedFile file) {
    return file.getData().getExtentsList().stream()
        .limit(1)
        .allMatch(first -> has(first.getBlock(), first.getOffset()));
  }

  private boolean has(long block, long offset) {
    int at = Collections.binarySearch(rangesByBlock.getOrDefault(block, List.of()), offset + 1);
    // Starts are at even places, so an odd number of bounds lies at or before a live offset.
    return (at < 0 ? -at - 1 : at) % 2 == 1;
  }
}
