package roost.scheduler.core.jobs;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.tasks.TaskSet;

/** Tells from a phase's recent pace how long the rest of it will take. */
final class Forecast {
  private static final long SAMPLE_GAP_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SHORTEST_WINDOW_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long LONGEST_WINDOW_NANOS = Duration.ofMinutes(5).toNanos();

  /** Before this share, cold runners and loading set the pace, which says nothing of the rest. */
  private static final double START_SHARE = 0.1;

  private static final long LONGEST_START_NANOS = Duration.ofMinutes(10).toNanos();

  private record Sample(long at, double share) {}

  private final Deque<Sample> window = new ArrayDeque<>();
  private @Nullable TaskSet followed;
  private long since;

  /** Call on each tick, with the phase that the job is in. */
  void follow(TaskSet taskSet, long now) {
    if (!taskSet.equals(followed)) {
      followed = taskSet;
      since = now;
      window.clear();
    }
    if (window.isEmpty()) {
      if (taskSet.shareDone() < START_SHARE && now - since < LONGEST_START_NANOS) {
        return;
      }
      since = now;
    }
    if (window.isEmpty() || now - window.getLast().at >= SAMPLE_GAP_NANOS) {
      window.addLast(new Sample(now, taskSet.shareDone()));
    }
    // Only the later half counts: a phase may start with the maps that only adopt.
    long span = Math.clamp((now - since) / 2, SHORTEST_WINDOW_NANOS, LONGEST_WINDOW_NANOS);
    window.removeIf(sample -> now - sample.at > span + SAMPLE_GAP_NANOS);
  }

  /** Empty while the phase has only begun, or stands still. */
  OptionalDouble secondsLeft(TaskSet taskSet) {
    if (!taskSet.equals(followed) || window.isEmpty() || taskSet.complete()) {
      return OptionalDouble.empty();
    }
    long nanos = window.getLast().at - window.getFirst().at;
    double gained = window.getLast().share - window.getFirst().share;
    return nanos < SHORTEST_WINDOW_NANOS || gained <= 0
        ? OptionalDouble.empty()
        : OptionalDouble.of((1 - window.getLast().share) / gained * nanos / 1e9);
  }
}
