package roost.faults.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import roost.faults.history.Op;
import roost.faults.history.Op.Outcome;

/**
 * Looks for an order of one area's operations that {@link Names} allows, in which each takes effect
 * between its start and its end.
 *
 * <p>It sweeps through time with every world that explains the past. When an operation ends, each
 * world must have applied it, perhaps after others that are running. An uncertain mutation never
 * ends. A refused or abandoned one is left out, so any trace of it can't be explained.
 */
final class Linearizability {
  private static final int MOST_WORLDS = 500_000;

  /** A namespace, and which of the running operations it has applied. */
  private record World(Names names, Set<Integer> applied) {}

  private record Event(long time, boolean end, int op) {}

  private final List<Op> ops;
  private final Set<Integer> running = new HashSet<>();
  private Set<World> worlds = Set.of(new World(Names.EMPTY, Set.of()));

  private Linearizability(List<Op> ops) {
    this.ops = ops;
  }

  /** Describes the first operation that no order explains. */
  static Optional<String> violation(List<Op> area) {
    return new Linearizability(area.stream().filter(Linearizability::tells).toList()).sweep();
  }

  private static boolean tells(Op op) {
    return switch (op.outcome()) {
      case OK, NOT_FOUND, EXISTS, DENIED -> true;
      case REFUSED, ABANDONED -> false;
      case UNKNOWN, FAILED, HUNG -> op.mutates();
    };
  }

  private Optional<String> sweep() {
    for (Event event : events()) {
      if (!event.end()) {
        running.add(event.op());
        continue;
      }
      Set<World> next = applying(event.op());
      if (next.isEmpty()) {
        List<Names> before = worlds.stream().map(World::names).distinct().limit(3).toList();
        return Optional.of("no order explains " + ops.get(event.op()) + " after " + before);
      }
      running.remove(event.op());
      worlds = withoutNeedlessGuesses(next);
    }
    return Optional.empty();
  }

  private List<Event> events() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < ops.size(); i++) {
      events.add(new Event(ops.get(i).start(), false, i));
      if (!ops.get(i).outcome().uncertain()) {
        events.add(new Event(ops.get(i).end(), true, i));
      }
    }
    events.sort(Comparator.comparingLong(Event::time).thenComparing(Event::end));
    return events;
  }

  /** The worlds that can be reached in which the operation has taken effect. */
  private Set<World> applying(int ending) {
    Set<World> found = new HashSet<>();
    Set<World> seen = new HashSet<>(worlds);
    Deque<World> frontier = new ArrayDeque<>(worlds);
    while (!frontier.isEmpty()) {
      World world = frontier.remove();
      Set<Integer> applied = new HashSet<>(world.applied());
      // What changes nothing is best applied as soon as it can be.
      running.stream().filter(i -> !changes(i) && allowed(world, i)).forEach(applied::add);
      if (applied.remove(ending)) {
        found.add(new World(world.names(), applied));
        continue;
      }
      for (int i : running) {
        if (changes(i) && !applied.contains(i) && allowed(world, i)) {
          Set<Integer> more = new HashSet<>(applied);
          more.add(i);
          World next = new World(world.names().after(ops.get(i)), more);
          if (seen.add(next)) {
            frontier.add(next);
          }
        }
      }
      if (seen.size() > MOST_WORLDS) {
        throw new IllegalStateException("Too many orders to check at " + ops.get(ending));
      }
    }
    return found;
  }

  /** Drops a world if another differs only in having spent fewer uncertain operations. */
  private Set<World> withoutNeedlessGuesses(Set<World> candidates) {
    Map<World, List<World>> alike = new HashMap<>();
    List<World> sorted = new ArrayList<>(candidates);
    sorted.sort(Comparator.comparingInt(world -> world.applied().size()));
    Set<World> kept = new HashSet<>();
    for (World world : sorted) {
      Set<Integer> certain = new HashSet<>(world.applied());
      certain.removeIf(i -> ops.get(i).outcome().uncertain());
      List<World> rivals =
          alike.computeIfAbsent(new World(world.names(), certain), _ -> new ArrayList<>());
      if (rivals.stream().noneMatch(rival -> world.applied().containsAll(rival.applied()))) {
        rivals.add(world);
        kept.add(world);
      }
    }
    return kept;
  }

  private boolean changes(int i) {
    Op op = ops.get(i);
    return op.mutates() && (op.outcome() == Outcome.OK || op.outcome().uncertain());
  }

  private boolean allowed(World world, int i) {
    return world.names().allows(ops.get(i));
  }
}
