package roost.wire.health;

import static java.util.Comparator.comparingInt;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/** Finds the few workers without whom all the others can reach each other. */
public final class Cuts {
  private record Suspect(String name, int lostLinks, int accusers) {}

  private static final Comparator<Suspect> WORST_FIRST =
      comparingInt(Suspect::lostLinks)
          .thenComparingInt(Suspect::accusers)
          .reversed()
          .thenComparing(Suspect::name);

  private Cuts() {}

  /**
   * Takes the worker with the most lost links, until none is left. So the one that is cut off gets
   * the blame, not the many whom it accuses. Of two with as many, the accused goes first.
   *
   * @param lostByWorker the workers that each reports as out of its reach
   */
  public static Set<String> cutOff(Map<String, List<String>> lostByWorker) {
    Map<String, Set<String>> lostLinks = new HashMap<>();
    Map<String, Integer> accusers = new HashMap<>();
    lostByWorker.forEach(
        (worker, lost) -> {
          for (String other : lost) {
            lostLinks.computeIfAbsent(worker, unused -> new HashSet<>()).add(other);
            lostLinks.computeIfAbsent(other, unused -> new HashSet<>()).add(worker);
            accusers.merge(other, 1, Integer::sum);
          }
        });
    Queue<Suspect> suspects = new PriorityQueue<>(WORST_FIRST);
    lostLinks.forEach(
        (name, links) ->
            suspects.add(new Suspect(name, links.size(), accusers.getOrDefault(name, 0))));
    Set<String> cutOff = new HashSet<>();
    while (!suspects.isEmpty()) {
      Suspect worst = suspects.remove();
      Set<String> links = Objects.requireNonNull(lostLinks.get(worst.name));
      if (links.size() == worst.lostLinks) {
        cutOff.add(worst.name);
        // A copy, since a worker may have lost itself.
        List.copyOf(links)
            .forEach(other -> Objects.requireNonNull(lostLinks.get(other)).remove(worst.name));
      } else if (!links.isEmpty()) {
        suspects.add(new Suspect(worst.name, links.size(), worst.accusers));
      }
    }
    return Set.copyOf(cutOff);
  }
}
