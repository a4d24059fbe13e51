package roost.consensus.notary;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import roost.wire.proto.LogPosition;
import roost.wire.proto.Panel;

/**
 * A depth-first search of all that a model can reach.
 *
 * @param found the first state that meets the goal
 */
record Search<S>(int states, Optional<S> found) {
  /** States with equal keys must have the same future. */
  static <S> Search<S> of(
      S start, Function<S, List<S>> steps, Function<S, ?> key, Predicate<S> goal) {
    Set<Object> seen = new HashSet<>(Set.of(key.apply(start)));
    Deque<S> open = new ArrayDeque<>(List.of(start));
    for (S state = open.poll(); state != null; state = open.poll()) {
      if (goal.test(state)) {
        return new Search<>(seen.size(), Optional.of(state));
      }
      for (S next : steps.apply(state)) {
        if (seen.add(key.apply(next))) {
          open.push(next);
        }
      }
    }
    return new Search<>(seen.size(), Optional.empty());
  }

  /** Each letter names a notary. */
  static Panel panel(String names, int needed) {
    Panel.Builder panel = Panel.newBuilder().setNeeded(needed);
    names.chars().forEach(name -> panel.addNotariesBuilder().setName(Character.toString(name)));
    return panel.build();
  }

  static LogPosition position(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }
}
