package roost.meta.liveness;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import roost.meta.blocks.Topology;
import roost.wire.Mates;
import roost.wire.RoostException;
import roost.wire.proto.StopWaves;
import roost.wire.proto.WorkerInfo;

/**
 * Divides machines into few waves, none of which has two members that share blocks, or a worker and
 * its mirror. It goes by the real groups, and takes the {@link StopClasses} only as its order. It
 * is a plan: {@link StopCheck} has the last word on each wave.
 */
public final class Waves {
  /** Jobs keep nine tenths of the cluster. */
  private static final int MACHINES_FOR_EACH_IN_A_WAVE = 10;

  private static final class Wave {
    final List<String> workers = new ArrayList<>();
    final Set<String> partners = new HashSet<>();
    int machines;
  }

  private Waves() {}

  /** The first wave also shares no group with the workers that are in maintenance already. */
  public static StopWaves plan(List<String> names, Topology topology, Roster roster)
      throws RoostException {
    Map<String, List<String>> byMachine = new TreeMap<>();
    for (String name : names.stream().distinct().toList()) {
      String machine = topology.require(name).getInfo().getMachine();
      byMachine.computeIfAbsent(machine, _ -> new ArrayList<>()).add(name);
    }
    long machines = topology.workers().stream().map(WorkerInfo::getMachine).distinct().count();
    long most = Math.max(1, machines / MACHINES_FOR_EACH_IN_A_WAVE);
    Map<String, Set<String>> mates = matesIn(topology);
    List<Wave> waves = new ArrayList<>(List.of(new Wave()));
    List<String> others =
        roster.inMaintenance().stream().filter(name -> !names.contains(name)).toList();
    waves.getFirst().partners.addAll(partnersOf(others, topology, mates));
    List<List<String>> inOrder = new ArrayList<>(byMachine.values());
    inOrder.sort(comparingInt(workers -> StopClasses.of(topology.info(workers.getFirst()))));
    for (List<String> workers : inOrder) {
      Wave wave =
          waves.stream()
              .filter(each -> each.machines < most && Collections.disjoint(each.partners, workers))
              .findFirst()
              .orElseGet(Wave::new);
      if (!waves.contains(wave)) {
        waves.add(wave);
      }
      wave.machines++;
      wave.workers.addAll(workers);
      wave.partners.addAll(partnersOf(workers, topology, mates));
    }
    StopWaves.Builder plan = StopWaves.newBuilder();
    waves.stream()
        .filter(wave -> wave.machines > 0)
        .forEach(
            wave -> plan.addWavesBuilder().addAllNames(wave.workers.stream().sorted().toList()));
    return plan.build();
  }

  private static Set<String> partnersOf(
      Collection<String> workers, Topology topology, Map<String, Set<String>> mates) {
    Set<String> partners = new HashSet<>();
    for (String name : workers) {
      partners.addAll(mates.getOrDefault(name, Set.of()));
      topology.groupsOf(name).forEach(group -> partners.addAll(Topology.partnersIn(group, name)));
    }
    return partners;
  }

  /** For each worker, those whose mirrors it has, and the one that has its own. */
  private static Map<String, Set<String>> matesIn(Topology topology) {
    Map<String, List<WorkerInfo>> byRack =
        topology.workers().stream().collect(Collectors.groupingBy(WorkerInfo::getRack));
    Map<String, Set<String>> mates = new HashMap<>();
    for (List<WorkerInfo> rack : byRack.values()) {
      for (WorkerInfo worker : rack) {
        for (WorkerInfo mate : Mates.of(worker, rack.stream()).limit(1).toList()) {
          mates.computeIfAbsent(worker.getName(), _ -> new HashSet<>()).add(mate.getName());
          mates.computeIfAbsent(mate.getName(), _ -> new HashSet<>()).add(worker.getName());
        }
      }
    }
    return mates;
  }
}
