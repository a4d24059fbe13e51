package roost.shuffle.home;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose turn it is among the sources that a lot has something to ask of. They go round, so that a
 * source can take all its late homes through its log together. Not thread-safe.
 */
final class Rounds {
  private static final long MILLIS = 1_000_000;

  /** A source that had little is asked again once each has had this long, or after the least. */
  private static final long PAUSE_PER_SOURCE = 8 * MILLIS;

  private static final long LEAST_PAUSE = 40 * MILLIS;

  /** A source in a hurry gets this fraction of the pause, which then doubles back. */
  private static final int HURRY = 8;

  private static final long RETRY = 500 * MILLIS;
  private static final long UNREACHABLE_AFTER = 1000 * MILLIS;

  private static final int FEW = 8;
  private static final long LAST_AFTER = 1000 * MILLIS;

  private static final class Source {
    final String name;
    final int rank;
    boolean wanted;
    boolean busy;
    int failures;
    long failingSince;
    long pause = Long.MAX_VALUE;
    long due;

    Source(String name, int rank, long due) {
      this.name = name;
      this.rank = rank;
      this.due = due;
    }
  }

  private static final Comparator<Source> BY_TURN =
      ((Comparator<Source>) (one, other) -> Long.signum(one.due - other.due))
          .thenComparingInt(source -> source.rank)
          .thenComparing(source -> source.name);

  private final int seed;
  private final Map<String, Source> sources = new HashMap<>();

  // Those that may be asked when they are due. One whose last pull failed needs no lane.
  private final NavigableSet<Source> sound = new TreeSet<>(BY_TURN);
  private final NavigableSet<Source> failing = new TreeSet<>(BY_TURN);

  private Set<String> listed = Set.of();
  private final Set<String> withTurns = new TreeSet<>();
  private long turnsChangedAt;
  private int lanesInUse;

  /** The seed differs between homes, so that they don't all turn to one source at once. */
  Rounds(int seed) {
    this.seed = seed;
  }

  /** Only these are alive. */
  void list(Set<String> names, long now) {
    listed = Set.copyOf(names);
    List.copyOf(sources.keySet()).forEach(name -> change(name, now, _ -> {}));
  }

  Set<String> listed() {
    return listed;
  }

  /** It has turns until it is {@link #passOver passed over}. */
  void want(String name, long now) {
    change(name, now, source -> source.wanted = true);
  }

  /** Ends the pauses of all that answer. */
  void resume(long now) {
    turnsChangedAt = now;
    for (String name : List.copyOf(sources.keySet())) {
      change(name, now, source -> source.due = source.failures == 0 ? now : source.due);
    }
  }

  /** A source to ask now. {@link #answered}, {@link #failed} or {@link #passOver} must follow. */
  @Nullable String next(int lanes, long now) {
    NavigableSet<Source> queue = isDue(failing, now) || lanesInUse >= lanes ? failing : sound;
    if (!isDue(queue, now)) {
      return null;
    }
    Source source = queue.removeFirst();
    source.busy = true;
    lanesInUse += source.failures == 0 ? 1 : 0;
    return source.name;
  }

  private static boolean isDue(NavigableSet<Source> queue, long now) {
    return !queue.isEmpty() && now - queue.first().due >= 0;
  }

  /** How long no other source will be due, unless a pull ends. */
  long idleNanos(long now) {
    return Stream.of(sound, failing)
        .filter(queue -> !queue.isEmpty() && !isDue(queue, now))
        .mapToLong(queue -> queue.first().due - now)
        .reduce(RETRY, Math::min);
  }

  /** Shortens the source's next pause. */
  void hurry(String name, long now) {
    change(name, now, source -> source.pause = longestPause() / HURRY);
  }

  private long longestPause() {
    return Math.max(LEAST_PAUSE, listed.size() * PAUSE_PER_SOURCE);
  }

  void answered(String name, boolean hasMore, long now) {
    change(
        name,
        now,
        source -> {
          free(source);
          source.failures = 0;
          long pause = Math.min(source.pause, longestPause());
          source.due = now + (hasMore ? 0 : pause);
          source.pause = hasMore ? pause : 2 * pause;
        });
  }

  void failed(String name, long now) {
    change(
        name,
        now,
        source -> {
          free(source);
          source.failingSince = source.failures++ == 0 ? now : source.failingSince;
          source.due = now + (source.failures == 1 ? 0 : RETRY);
        });
  }

  void passOver(String name, long now) {
    change(
        name,
        now,
        source -> {
          free(source);
          source.wanted = false;
        });
  }

  private void free(Source source) {
    source.busy = false;
    lanesInUse -= source.failures == 0 ? 1 : 0;
  }

  /** Those that still have turns, if they have been the same few for a while. */
  List<String> last(long now) {
    return withTurns.size() <= FEW && now - turnsChangedAt >= LAST_AFTER
        ? List.copyOf(withTurns)
        : List.of();
  }

  boolean isFailing(String name) {
    Source source = sources.get(name);
    return source != null && source.failures > 0;
  }

  boolean isUnreachable(String name, long now) {
    Source source = sources.get(name);
    return !listed.contains(name)
        || (source != null
            && source.failures > 1
            && now - source.failingSince >= UNREACHABLE_AFTER);
  }

  private void change(String name, long now, Consumer<Source> change) {
    int rank = Integer.reverse((name.hashCode() + seed) * 0x9E3779B1) * (2 * seed + 1);
    Source source = sources.computeIfAbsent(name, _ -> new Source(name, rank, now));
    queueOf(source).remove(source);
    change.accept(source);
    boolean hasTurns = source.wanted && listed.contains(name);
    if (hasTurns ? withTurns.add(name) : withTurns.remove(name)) {
      turnsChangedAt = now;
    }
    if (hasTurns && !source.busy) {
      queueOf(source).add(source);
    }
  }

  private NavigableSet<Source> queueOf(Source source) {
    return source.failures == 0 ? sound : failing;
  }
}
