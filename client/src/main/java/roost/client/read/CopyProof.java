package roost.client.read;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import roost.client.read.HolderReader.Source;
import roost.wire.Frames;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.BlockIds;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.LocateRequest;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.StatReply;

/** Counts a file's good copies by reading them. The leader knows only of damage that was found. */
final class CopyProof {
  private final HolderReader holders;
  private final MetaClient meta;

  CopyProof(HolderReader holders, MetaClient meta) {
    this.holders = holders;
    this.meta = meta;
  }

  /** If the file lacks copies, it has them repaired first, and counts again. */
  void require(StatReply file) throws IOException {
    int fewest = fewestCopies(file, file.getLocationsList());
    if (fewest < Frames.COPIES) {
      secure(file.getEntry().getData());
      LocateRequest.Builder groups = LocateRequest.newBuilder().setKnowsStandIns(true);
      file.getLocationsList().forEach(location -> groups.addGroups(location.getGroup()));
      fewest = fewestCopies(file, meta.call(MetaMethods.LOCATE, groups.build()).getLocationsList());
    }
    if (fewest < Frames.COPIES) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          "%s exists, but some of its bytes have %d good copies of three. Wait for repair. If `roost fsck --files` names it, remove it and save it again"
              .formatted(file.getEntry().getPath(), fewest));
    }
  }

  private void secure(FileData data) throws IOException {
    BlockIds.Builder ids = BlockIds.newBuilder();
    data.getExtentsList().forEach(extent -> ids.addBlocks(extent.getBlock()));
    try {
      meta.call(MetaMethods.SECURE, ids.build());
    } catch (RoostException e) {
      // An older leader lacks the method.
      if (e.code() != ErrorCode.INVALID) {
        throw e;
      }
    }
  }

  /** Stops at the first extent that has too few. */
  private int fewestCopies(StatReply file, List<GroupLocation> locations) throws IOException {
    FileData data = file.getEntry().getData();
    for (int i = 0; i < data.getExtentsCount(); i++) {
      Extent extent = data.getExtents(i);
      ReadRequest.Builder range = ReadRequest.newBuilder().setBlock(extent.getBlock());
      range.setOffset(extent.getOffset()).setStoredLength(Frames.storedLength(extent.getLength()));
      range.addAllTickets(Page.ticketsOf(data, i));
      int copies = 0;
      for (GroupLocation location : locations) {
        if (location.getGroup() == Frames.group(extent.getBlock())) {
          copies = count(range.build(), location);
        }
      }
      if (copies < Frames.COPIES) {
        return copies;
      }
    }
    return Frames.COPIES;
  }

  private int count(ReadRequest range, GroupLocation location) throws IOException {
    Set<String> machines = new HashSet<>();
    for (Source holder : holders.nearestFirst(range, location)) {
      if (machines.size() < Frames.COPIES && serves(holder, range)) {
        machines.add(holder.worker().getMachine());
      }
    }
    return machines.size();
  }

  private boolean serves(Source holder, ReadRequest range) throws IOException {
    try {
      holders.read(range, List.of(holder), (frames, offset, cameFrom) -> {});
      return true;
    } catch (RoostException noCopy) {
      return false;
    }
  }
}
