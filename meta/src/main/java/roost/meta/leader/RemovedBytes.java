package roost.meta.leader;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.consensus.View;
import roost.meta.jobs.JobRecords;
import roost.meta.namespace.TrashListing;
import roost.meta.repair.Shortfall;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedPage;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.RemovedRequest;

/** Where the bytes of one removal in the trash lie. */
final class RemovedBytes {
  private static final long PAGE_BYTES = 4096;

  /** The removal's bytes in one block. */
  private static final class InBlock {
    long stored;
    private long inEarlierRuns;
    private long runStart;
    private long runEnd;

    void add(long start, long end) {
      stored += end - start;
      if (start != runEnd) {
        inEarlierRuns = returned();
        runStart = start;
      }
      runEnd = end;
    }

    /** A hole returns only whole pages. */
    long returned() {
      long pages = runEnd / PAGE_BYTES - Math.ceilDiv(runStart, PAGE_BYTES);
      return inEarlierRuns + Math.max(0, pages) * PAGE_BYTES;
    }
  }

  final RemovedPart part;
  private final Map<Integer, Map<Long, InBlock>> blocksByGroup = new HashMap<>();

  private RemovedBytes(RemovedPart part) {
    this.part = part;
  }

  /** The oldest first. What a running job reads would return no room, and is left out. */
  static List<RemovedBytes> ofAll(View view) throws IOException {
    List<RemovedBytes> all = new ArrayList<>();
    JobRecords jobs = new JobRecords(view);
    RemovedRequest.Builder request = RemovedRequest.newBuilder().setPath("/");
    do {
      RemovedPage page = TrashListing.page(view, request.build());
      for (Removed removed : page.getRemovedList()) {
        if (!jobs.pins(removed.getPart())) {
          all.add(new RemovedBytes(removed.getPart()));
          TrashListing.forEachExtent(view, removed.getPart().getId(), all.getLast()::add);
        }
      }
      request.setFromId(page.getNextId());
    } while (request.getFromId() != 0);
    return all;
  }

  private void add(Extent extent) {
    blocksByGroup
        .computeIfAbsent(Frames.group(extent.getBlock()), _ -> new HashMap<>())
        .computeIfAbsent(extent.getBlock(), _ -> new InBlock())
        .add(extent.getOffset(), Frames.storedEnd(extent));
  }

  /** The room that its purge returns to a worker that has these groups. */
  long returnedFrom(Set<Integer> groups) {
    Set<Integer> fewer = groups.size() < blocksByGroup.size() ? groups : blocksByGroup.keySet();
    return fewer.stream()
        .filter(groups::contains)
        .flatMap(group -> blocksOf(group).values().stream())
        .mapToLong(InBlock::returned)
        .sum();
  }

  /** What its purge spares a repair from copying. */
  long storedIn(Shortfall shortfall) {
    return blocksOf(shortfall.group()).entrySet().stream()
        .filter(block -> shortfall.blocks().test(block.getKey()))
        .mapToLong(block -> block.getValue().stored)
        .sum();
  }

  Set<Integer> groups() {
    return blocksByGroup.keySet();
  }

  private Map<Long, InBlock> blocksOf(int group) {
    return blocksByGroup.getOrDefault(group, Map.of());
  }
}
