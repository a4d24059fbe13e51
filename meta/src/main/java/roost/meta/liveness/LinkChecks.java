package roost.meta.liveness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import roost.meta.blocks.Topology;
import roost.wire.proto.WorkerInfo;

/**
 * Chooses whose ports a worker tries after its report. A report proves only that a worker can call
 * out, and on a quiet cluster nothing else would call in. Not thread-safe.
 */
public final class LinkChecks {
  /** In each round, every live worker is tried by one other. */
  private static final long ROUND_MILLIS = 5000;

  /** For each report while any link is lost, so that the whole cut is known within seconds. */
  private static final int DURING_A_CUT = 2;

  private final Topology topology;
  private final Roster roster;
  private final RandomGenerator random;
  private final Map<String, String> dueByWorker = new HashMap<>();
  private final Derived<List<WorkerInfo>> workers;
  private long round;

  public LinkChecks(Topology topology, Roster roster, RandomGenerator random) {
    this.topology = topology;
    this.roster = roster;
    this.random = random;
    workers = new Derived<>(roster, () -> List.copyOf(topology.workers()));
  }

  /** Addresses. */
  public List<String> next(String worker) {
    if (!roster.cutOff().isEmpty()) {
      List<WorkerInfo> all = workers.get();
      return random
          .ints(DURING_A_CUT, 0, all.size())
          .mapToObj(all::get)
          .filter(other -> !other.getName().equals(worker))
          .map(WorkerInfo::getAddress)
          .toList();
    }
    if (round != roster.nowMillis() / ROUND_MILLIS) {
      round = roster.nowMillis() / ROUND_MILLIS;
      deal();
    }
    String due = dueByWorker.remove(worker);
    return due == null ? List.of() : List.of(due);
  }

  /** The distance grows with each round, so that all links have their turn. */
  private void deal() {
    List<WorkerInfo> live =
        topology.workers().stream().filter(worker -> roster.isLive(worker.getName())).toList();
    dueByWorker.clear();
    if (live.size() > 1) {
      int distance = 1 + Math.floorMod(round, live.size() - 1);
      for (int i = 0; i < live.size(); i++) {
        dueByWorker.put(live.get(i).getName(), live.get((i + distance) % live.size()).getAddress());
      }
    }
  }
}
