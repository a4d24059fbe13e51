package roost.wire.health;

import static java.util.Comparator.comparingInt;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Finds the few workers without whom all the others can reach each other. */
public final class Cuts {
  private Cuts() {}

  /**
   * Takes the worker with the most lost links, until none is left. So the one that is cut off gets
   * the blame, not the many whom it accuses. Of two with as many, the accused goes first.
   *
   * @param lostByWorker the workers that each reports as out of its reach
   */
  public static Set<String> cutOff(Map<String, List<String>> lostByWorker) {
    Map<String, Set<String>> lostLinks = new TreeMap<>();
    Map<String, Integer> accusers = new HashMap<>();
    lostByWorker.forEach(
        (worker, lost) -> {
          for (String other : lost) {
            lostLinks.computeIfAbsent(worker, unused -> new HashSet<>()).add(other);
            lostLinks.computeIfAbsent(other, unused -> new HashSet<>()).add(worker);
            accusers.merge(other, 1, Integer::sum);
          }
        });
    Comparator<Map.Entry<String, Set<String>>> guilt =
        comparingInt((Map.Entry<String, Set<String>> worker) -> worker.getValue().size())
            .thenComparingInt(worker -> accusers.getOrDefault(worker.getKey(), 0));
    Set<String> cutOff = new HashSet<>();
    while (!lostLinks.isEmpty()) {
      String worst = Collections.max(lostLinks.entrySet(), guilt).getKey();
      cutOff.add(worst);
      for (String other : Objects.requireNonNull(lostLinks.remove(worst))) {
        lostLinks.computeIfPresent(
            other, (unused, links) -> links.remove(worst) && links.isEmpty() ? null : links);
      }
    }
    return Set.copyOf(cutOff);
  }
}
