package roost.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.StandInLocation;
import roost.wire.proto.WorkerInfo;

/**
 * While a group lacks copies, its blocks are dealt out into parts, and stand-ins keep those. A
 * block's part follows from its number, so cutting a group moves no bytes and changes no file.
 */
public final class GroupParts {
  public static final int SINCE_FORMAT = 7;

  private GroupParts() {}

  /** The part of a block, in a group that is cut into so many. One that isn't cut has part 0. */
  public static int of(long block, int parts) {
    return Integer.remainderUnsigned(Frames.number(block), Math.max(1, parts));
  }

  /** The workers that a block may be read from, in a new list. */
  public static List<WorkerInfo> sourcesOf(long block, GroupLocation location) {
    List<WorkerInfo> sources = new ArrayList<>(location.getHoldersList());
    for (StandInLocation standIn : location.getStandInsList()) {
      if (standIn.getPartsList().contains(of(block, location.getParts()))) {
        sources.add(standIn.getWorker());
      }
    }
    return sources;
  }

  /** The parts for which a worker stands in. */
  public static List<Integer> ofStandIn(String worker, GroupLocation location) {
    return location.getStandInsList().stream()
        .filter(standIn -> standIn.getWorker().getName().equals(worker))
        .flatMap(standIn -> standIn.getPartsList().stream())
        .toList();
  }

  /** The blocks of those parts. */
  public static LongPredicate keptBy(String standIn, GroupLocation location) {
    Set<Integer> own = Set.copyOf(ofStandIn(standIn, location));
    int parts = location.getParts();
    return block -> own.contains(of(block, parts));
  }

  /** The stand-ins, if by the leader's hints they have the whole group and no holder has. */
  public static List<String> inPlaceOfHolders(GroupLocation location) {
    Predicate<WorkerInfo> isWhole =
        worker -> !worker.getSilent() && !location.getIncompleteList().contains(worker.getName());
    if (location.getStandInsCount() == 0 || location.getHoldersList().stream().anyMatch(isWhole)) {
      return List.of();
    }
    List<StandInLocation> whole =
        location.getStandInsList().stream().filter(each -> isWhole.test(each.getWorker())).toList();
    long parts = whole.stream().flatMap(each -> each.getPartsList().stream()).distinct().count();
    return parts < location.getParts()
        ? List.of()
        : whole.stream().map(each -> each.getWorker().getName()).sorted().toList();
  }

  /** For a reader of an earlier release, which then tries each stand-in after the holders. */
  public static GroupLocation asHolders(GroupLocation location) {
    GroupLocation.Builder older = location.toBuilder().clearParts().clearStandIns();
    for (StandInLocation standIn : location.getStandInsList()) {
      older.addHolders(standIn.getWorker()).addIncomplete(standIn.getWorker().getName());
    }
    return older.build();
  }
}
