package roost.scheduler.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.PartitionHome;

/** Where each partition's reducer is meant to run. A partition moves only if its home is lost. */
final class Homes {
  private final long job;
  private final Roster roster;
  private final @Nullable Worker[] homes;
  private final Map<Worker, Worker> mates = new LinkedHashMap<>();

  Homes(long job, int partitions, Roster roster) {
    this.job = job;
    this.roster = roster;
    this.homes = new Worker[partitions];
  }

  List<String> holdersOf(int partition) {
    Worker home = homes[partition];
    return home == null ? List.of() : List.of(home.name());
  }

  /** Leaves a partition where an earlier scheduler put it, unless it has a home by now. */
  void keep(int partition, Worker worker) {
    if (partition >= 0 && partition < homes.length && homes[partition] == null) {
      homes[partition] = worker;
    }
  }

  /** Finds homes and mates for what has no live one. Returns whether anything changed. */
  boolean repair() {
    if (roster.inService().isEmpty()) {
      return false;
    }
    boolean moved = houseHomeless();
    return pairMates() || moved;
  }

  /** Deals contiguous ranges to the workers that have the fewest partitions. */
  private boolean houseHomeless() {
    Map<Worker, List<Integer>> housed = partitionsByHome();
    int[] homeless = IntStream.range(0, homes.length).filter(p -> !isLive(homes[p])).toArray();
    List<Worker> workers = new ArrayList<>(roster.inService());
    // Small jobs would otherwise all reduce on the first worker.
    Collections.rotate(workers, Math.floorMod(job, workers.size()));
    workers.sort(Comparator.comparingInt(worker -> housed.getOrDefault(worker, List.of()).size()));
    int spread = housed.isEmpty() ? workers.size() : Math.min(workers.size(), homeless.length);
    for (int i = 0; i < homeless.length; i++) {
      homes[homeless[i]] = workers.get((int) ((long) i * spread / homeless.length));
    }
    return homeless.length > 0;
  }

  private boolean pairMates() {
    boolean changed = mates.entrySet().removeIf(e -> !e.getKey().live || !e.getValue().live);
    List<Worker> everyone = new ArrayList<>(roster.inService());
    Map<String, List<Worker>> byRack = new HashMap<>();
    everyone.forEach(each -> byRack.computeIfAbsent(each.rack(), _ -> new ArrayList<>()).add(each));
    for (Worker home : partitionsByHome().keySet()) {
      if (!mates.containsKey(home)) {
        Worker inRack = nextMachine(home, byRack.getOrDefault(home.rack(), List.of()));
        Worker mate = inRack != null ? inRack : nextMachine(home, everyone);
        if (mate != null) {
          mates.put(home, mate);
          changed = true;
        }
      }
    }
    return changed;
  }

  private static @Nullable Worker nextMachine(Worker home, List<Worker> ring) {
    int at = ring.indexOf(home);
    for (int step = 1; step < ring.size(); step++) {
      Worker next = ring.get((at + step) % ring.size());
      if (!next.info().getMachine().equals(home.info().getMachine())) {
        return next;
      }
    }
    return null;
  }

  /** The homes and their mates. */
  List<Worker> workers() {
    List<Worker> all = new ArrayList<>(partitionsByHome().keySet());
    all.addAll(mates.values());
    return all;
  }

  List<PartitionHome> toList() {
    List<PartitionHome> list = new ArrayList<>();
    partitionsByHome()
        .forEach(
            (worker, partitions) -> {
              PartitionHome.Builder home =
                  PartitionHome.newBuilder().setWorker(worker.info()).addAllPartitions(partitions);
              Worker mate = mates.get(worker);
              list.add((mate == null ? home : home.setMate(mate.info())).build());
            });
    return list;
  }

  private Map<Worker, List<Integer>> partitionsByHome() {
    Map<Worker, List<Integer>> byHome = new LinkedHashMap<>();
    for (int partition = 0; partition < homes.length; partition++) {
      Worker home = homes[partition];
      if (home != null && home.live) {
        byHome.computeIfAbsent(home, _ -> new ArrayList<>()).add(partition);
      }
    }
    return byHome;
  }

  private static boolean isLive(@Nullable Worker worker) {
    return worker != null && worker.live;
  }
}
