package roost.meta.liveness;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.health.Vitals;
import roost.wire.proto.GroupCopy;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Mending;
import roost.wire.proto.PartCopy;

/** What one process of a worker has told this leader of its copies. */
final class Contact {
  final long incarnation;

  /** These two outlast the incarnation. */
  final Vitals vitals;

  final Stalls stalls;
  final Set<Integer> everReported = new HashSet<>();
  final Set<Integer> everComplete = new HashSet<>();
  boolean wasCaughtUp;
  Map<Integer, GroupCopy> complete = Map.of();
  Map<Integer, TreeSet<Long>> damagedByGroup = Map.of();
  Map<Integer, Map<Integer, ReportedPart>> partsByGroup = Map.of();
  Map<Integer, List<Long>> straysByGroup = Map.of();
  long backlogBytes;

  Contact(long incarnation, Vitals vitals, Stalls stalls) {
    this.incarnation = incarnation;
    this.vitals = vitals;
    this.stalls = stalls;
  }

  void takeCopies(Heartbeat beat) {
    complete = HashMap.newHashMap(beat.getCompleteCount());
    beat.getCompleteList().forEach(copy -> complete.put(copy.getGroup(), copy));
    everReported.addAll(complete.keySet());
    everComplete.addAll(complete.keySet());
    beat.getMendingList().forEach(mending -> everReported.add(mending.getGroup()));
    damagedByGroup =
        beat.getDamagedBlocksList().stream()
            .collect(Collectors.groupingBy(Frames::group, Collectors.toCollection(TreeSet::new)));
    partsByGroup =
        beat.getPartCopiesList().stream()
            .collect(
                Collectors.groupingBy(
                    PartCopy::getGroup,
                    Collectors.toMap(PartCopy::getPart, ReportedPart::of, (first, _) -> first)));
    straysByGroup =
        beat.getStrayBlocksList().stream().collect(Collectors.groupingBy(Frames::group));
    backlogBytes = beat.getMendingList().stream().mapToLong(Mending::getLackingBytes).sum();
  }

  Set<Long> damagedBlocks(GroupRecord group) {
    Set<Long> blocks = damagedByGroup.get(group.getId());
    return blocks == null ? Set.of() : blocks;
  }
}
