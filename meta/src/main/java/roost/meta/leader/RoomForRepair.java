package roost.meta.leader;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import roost.consensus.View;
import roost.meta.MetaState;
import roost.meta.Restoration;
import roost.meta.blocks.Catalog;
import roost.meta.jobs.JobRecords;
import roost.meta.namespace.TrashListing;
import roost.meta.repair.RoomNeed;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedPage;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.RemovedRequest;

/**
 * Chooses removals whose purge lets a stuck repair start. A purge is for good, so it goes by where
 * their bytes lie: it takes nothing unless that is enough, and none that the repair can do without.
 */
public final class RoomForRepair {
  /** A hole returns only whole pages, so up to one at each end may stay. */
  private static final long EDGE_BYTES = 2 * 4096;

  /** The removals that a need takes, oldest first. */
  public record Choice(RoomNeed need, List<RemovedPart> removals) {
    /** Whether this is still that need, whose bytes change with every write to the disk. */
    public boolean meets(RoomNeed later) {
      return later.group() == need.group() && later.held().containsAll(need.held());
    }
  }

  private record Gain(RemovedPart part, long bytes) {}

  private RoomForRepair() {}

  /**
   * False while room may return by itself, as a job's will, or while no purge would return any.
   *
   * @param recovery the mark of the log's last one, or 0
   */
  public static boolean isLastResort(View view, long recovery) {
    return !Restoration.awaitsResume(view, recovery)
        && !MetaState.hasGarbage(view)
        && new JobRecords(view).oldestRunning() == Long.MAX_VALUE;
  }

  /** For the least need that the trash can meet, if there is one. It reads all of the trash. */
  public static @Nullable Choice choose(View view, List<RoomNeed> needs) throws IOException {
    List<RemovedPart> removals = removals(view);
    Map<Integer, Long> stored = new HashMap<>();
    Map<Integer, Long> returned = new HashMap<>();
    for (RemovedPart removal : removals) {
      TrashListing.forEachExtent(
          view,
          removal.getId(),
          extent -> {
            int group = Frames.group(extent.getBlock());
            stored.merge(group, Frames.storedLength(extent.getLength()), Long::sum);
            returned.merge(group, returnedBy(extent), Long::sum);
          });
    }
    Catalog catalog = new Catalog(view);
    Optional<RoomNeed> least =
        needs.stream()
            .filter(need -> gain(need, returned) >= need.bytes())
            .sorted(comparingLong(RoomNeed::bytes))
            // A copy of nothing but trash is not worth any of it.
            .filter(need -> catalog.liveBytes(need.group()) > stored.getOrDefault(need.group(), 0L))
            .findFirst();
    return least.isEmpty()
        ? null
        : new Choice(least.get(), oldestThatMeet(least.get(), removals, view));
  }

  private static long gain(RoomNeed need, Map<Integer, Long> returned) {
    return returned.getOrDefault(need.group(), 0L)
        + need.held().stream().mapToLong(group -> returned.getOrDefault(group, 0L)).sum();
  }

  private static List<RemovedPart> oldestThatMeet(
      RoomNeed need, List<RemovedPart> removals, View view) throws IOException {
    List<Gain> oldest = new ArrayList<>();
    long surplus = -need.bytes();
    for (int i = 0; surplus < 0; i++) {
      oldest.add(gainFrom(removals.get(i), need, view));
      surplus += oldest.getLast().bytes();
    }
    List<RemovedPart> needed = new ArrayList<>();
    for (Gain gain : oldest.reversed()) {
      if (gain.bytes() <= surplus) {
        surplus -= gain.bytes();
      } else {
        needed.add(gain.part());
      }
    }
    return needed.reversed();
  }

  private static Gain gainFrom(RemovedPart removal, RoomNeed need, View view) throws IOException {
    LongAdder bytes = new LongAdder();
    TrashListing.forEachExtent(
        view,
        removal.getId(),
        extent ->
            bytes.add(need.gainsFrom(Frames.group(extent.getBlock())) ? returnedBy(extent) : 0));
    return new Gain(removal, bytes.sum());
  }

  private static long returnedBy(Extent extent) {
    return Math.max(0, extent.getLength() - EDGE_BYTES);
  }

  /** The oldest first. */
  private static List<RemovedPart> removals(View view) throws IOException {
    List<RemovedPart> all = new ArrayList<>();
    RemovedRequest.Builder request = RemovedRequest.newBuilder().setPath("/");
    do {
      RemovedPage page = TrashListing.page(view, request.build());
      page.getRemovedList().stream().map(Removed::getPart).forEach(all::add);
      request.setFromId(page.getNextId());
    } while (request.getFromId() != 0);
    return all;
  }
}
