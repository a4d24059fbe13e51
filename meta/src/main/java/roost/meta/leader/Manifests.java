package roost.meta.leader;

import java.util.List;
import java.util.function.LongPredicate;
import roost.consensus.View;
import roost.meta.blocks.Catalog;
import roost.meta.cluster.Trust;
import roost.meta.liveness.CopyCounts;
import roost.meta.liveness.Keepers;
import roost.meta.repair.Deal;
import roost.meta.state.MetaState;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.proto.BlockState;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.WorkerInfo;

/** What a leader tells a worker to keep, fetch and delete of a group. */
public final class Manifests {
  private Manifests() {}

  public static Manifest.Builder of(
      ManifestRequest request, View snapshot, CopyCounts copies, Deal deal, Trust trust)
      throws RoostException {
    int group = request.getGroup();
    Manifest.Builder manifest = new Catalog(snapshot).manifest(group);
    if (!trust.mayDelete() && manifest.getLocation().getHoldersCount() == 0) {
      // No heartbeat will tell of a resume in this group, so its worker must keep asking.
      throw new RoostException(ErrorCode.NOT_FOUND, "There is no placement group " + group);
    }
    List<WorkerInfo> asker =
        new Catalog(snapshot).findWorker(request.getKeeper()).stream().toList();
    for (BlockState.Builder state : manifest.getBlocksBuilderList()) {
      long block = state.getBlock();
      Keepers keepers = copies.keepersOf(block);
      state.setCopies(copiesFor(asker, keepers)).setScarce(!keepers.canSpare(asker));
      state.addAllTakers(deal.takersOf(block));
    }
    narrow(request, manifest);
    return manifest.setClusterId(MetaState.clusterId(snapshot)).setDeletionHeld(!trust.mayDelete());
  }

  /**
   * A stand-in fetches what has fewer than three, so three in one rack are two to any other rack.
   */
  private static int copiesFor(List<WorkerInfo> asker, Keepers keepers) {
    return asker.stream().anyMatch(keepers::gainsBy)
        ? Math.min(keepers.copies(), Frames.COPIES - 1)
        : keepers.copies();
  }

  /** Each of a group's stand-ins asks, so what it gets must not grow with the group. */
  private static void narrow(ManifestRequest request, Manifest.Builder manifest) {
    String keeper = request.getKeeper();
    GroupLocation location = manifest.getLocation();
    if (GroupParts.ofStandIn(keeper, location).isEmpty() || manifest.getJoining().equals(keeper)) {
      return;
    }
    LongPredicate own = GroupParts.keptBy(keeper, location);
    List<BlockState> all = List.copyOf(manifest.getBlocksList());
    manifest.clearBlocks();
    long otherBytes = 0;
    for (BlockState state : all) {
      boolean mayNeed = state.getCopies() == 0 || (state.getScarce() && !request.getOnlyOwnParts());
      if (own.test(state.getBlock()) || mayNeed) {
        manifest.addBlocks(state);
      } else {
        for (int i = 0; i < state.getLiveCount(); i += 2) {
          otherBytes += state.getLive(i + 1) - state.getLive(i);
        }
      }
    }
    manifest.setOtherBytes(otherBytes);
  }
}
