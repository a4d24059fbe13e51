package roost.meta.liveness;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.RoostException;
import roost.wire.proto.Objections;
import roost.wire.proto.WorkerInfo;

/**
 * Says whether some workers may stop: every block must keep two good copies, so that one more
 * failure loses nothing and no repair is urgent.
 */
public final class StopCheck {
  private static final int MOST_REASONS = 10;

  private StopCheck() {}

  public static Objections objections(Topology topology, Roster roster, List<String> stopping)
      throws RoostException {
    Set<String> reasons = new LinkedHashSet<>();
    for (String name : stopping) {
      topology.require(name);
      for (GroupRecord group : topology.groupsOf(name)) {
        List<String> going =
            group.getHoldersList().stream().filter(stopping::contains).sorted().toList();
        if (group.getLiveBlocks() > 0 && going.size() > 1) {
          reasons.add(String.join(" and ", going) + " hold copies of the same data");
        }
      }
    }
    // Partners or not: a script must not go on past a worker that fails to come back.
    for (WorkerInfo worker : topology.workers()) {
      String name = worker.getName();
      if (!stopping.contains(name) && !roster.isCaughtUp(name) && roster.holdsData(name)) {
        reasons.add(name + (roster.isLive(name) ? " is catching up" : " is silent"));
      }
    }
    return Objections.newBuilder()
        .addAllReasons(reasons.stream().limit(MOST_REASONS).toList())
        .build();
  }
}
