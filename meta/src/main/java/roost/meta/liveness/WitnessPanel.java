package roost.meta.liveness;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import roost.meta.blocks.Topology;
import roost.wire.Frames;
import roost.wire.proto.WorkerInfo;

/**
 * The three workers that witness a leader's saves. They stay while they serve well, so that saves
 * can share calls. They have reported to this leader, and share as few machines and racks as can
 * be, so that no one fault silences all. Not thread-safe.
 */
public final class WitnessPanel {
  /** How often better members are looked for, such as one in a rack that has come up. */
  private static final long REVIEW_MILLIS = 1000;

  private final Topology topology;
  private final Roster roster;
  private final RandomGenerator random;
  private List<String> members = List.of();
  private Set<String> slowAtReview = Set.of();
  private long reviewedMillis;

  public WitnessPanel(Topology topology, Roster roster, RandomGenerator random) {
    this.topology = topology;
    this.roster = roster;
    this.random = random;
  }

  /** The members' addresses. Those at {@code slow} ones give way if there are others. */
  public List<String> addresses(Set<String> slow) {
    if (members.size() < Frames.COPIES
        || !members.stream().allMatch(roster::isWorking)
        || !slow.equals(slowAtReview)
        || roster.nowMillis() - reviewedMillis >= REVIEW_MILLIS) {
      members = choose(slow);
      slowAtReview = slow;
      reviewedMillis = roster.nowMillis();
    }
    return members.stream().map(name -> topology.info(name).getAddress()).toList();
  }

  /** The members as last chosen. A new leader begins with those that are {@code logged}. */
  public List<String> names(List<String> logged) {
    if (members.isEmpty()) {
      members = logged.stream().filter(name -> topology.findWorker(name) != null).toList();
    }
    return members;
  }

  private List<String> choose(Set<String> slow) {
    List<WorkerInfo> left = new ArrayList<>(topology.workers());
    left.removeIf(worker -> !roster.isWorking(worker.getName()));
    Collections.shuffle(left, random);
    Set<String> machines = new HashSet<>();
    Set<String> racks = new HashSet<>();
    Comparator<WorkerInfo> bestFirst =
        Comparator.comparing((WorkerInfo worker) -> roster.cutOff().contains(worker.getName()))
            .thenComparing(worker -> slow.contains(worker.getAddress()))
            .thenComparing(worker -> !roster.isInService(worker.getName()))
            .thenComparing(worker -> machines.contains(worker.getMachine()))
            .thenComparing(worker -> racks.contains(worker.getRack()))
            .thenComparing(worker -> !members.contains(worker.getName()));
    List<String> chosen = new ArrayList<>();
    while (chosen.size() < Frames.COPIES && !left.isEmpty()) {
      WorkerInfo next = Collections.min(left, bestFirst);
      left.remove(next);
      machines.add(next.getMachine());
      racks.add(next.getRack());
      chosen.add(next.getName());
    }
    return chosen;
  }
}
