package roost.meta.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import roost.meta.blocks.Topology;
import roost.meta.cluster.Trust;
import roost.meta.liveness.CopyCounts;
import roost.meta.liveness.Roster;
import roost.meta.stored.GroupRecord;
import roost.wire.GroupParts;
import roost.wire.health.Status;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/**
 * Brings missing blocks back from workers that have left their group, and still have them. Such a
 * worker becomes a stand-in, so it verifies its copies, and readers and repair find them.
 */
final class Strays {
  /** Until then, the log takes no stand-in that is draining. */
  static final int DRAINING_SINCE_FORMAT = 8;

  private final Round round;
  private final Roster roster;
  private final ToIntFunction<GroupRecord> partsFor;
  private final Map<Integer, List<String>> workersByGroup = new HashMap<>();

  /** {@code partsFor} tells into how many parts a group is cut, or would be. */
  Strays(Round round, Trust trust, ToIntFunction<GroupRecord> partsFor) {
    this.round = round;
    this.partsFor = partsFor;
    roster = round.roster;
    // After lost changes, an admin's resume finds all copies at once.
    if (round.format < GroupParts.SINCE_FORMAT || trust.compareTo(Trust.SUSPECT) >= 0) {
      return;
    }
    for (WorkerInfo worker : round.topology.workers()) {
      String name = worker.getName();
      for (int group : roster.strayBlocks(name).keySet()) {
        if (roster.isWorking(name)
            && (round.format >= DRAINING_SINCE_FORMAT || !worker.getDraining())) {
          workersByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(name);
        }
      }
    }
  }

  /** Returns whether it has taken a step. */
  boolean adopt(GroupRecord group) {
    List<String> workers = workersByGroup.get(group.getId());
    if (workers == null
        || group.getLiveBlocks() == 0
        || Topology.members(group).stream().map(roster::status).anyMatch(Status.AWAITED::equals)) {
      return false;
    }
    CopyCounts counts = round.copies.counts(group);
    if (counts.fewest() > 0) {
      return false;
    }
    int parts = partsFor.applyAsInt(group);
    List<StandIn> found = new ArrayList<>();
    for (String name : workers) {
      if (!Topology.sources(group).contains(name)) {
        List<Integer> own = Topology.partsOf(name, group);
        roster.strayBlocks(name).getOrDefault(group.getId(), List.of()).stream()
            .filter(block -> counts.of(block) == 0)
            .map(block -> GroupParts.of(block, parts))
            .distinct()
            .filter(part -> !own.contains(part))
            .forEach(part -> found.add(StandIn.newBuilder().setWorker(name).setPart(part).build()));
      }
    }
    if (!found.isEmpty()) {
      round.adoptStandIns(group, parts, found);
    }
    return !found.isEmpty();
  }
}
