package roost.scheduler.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** A fake clock, and the steps that are due at its later times. */
final class Timeline {
  static final long MILLI = 1_000_000;
  static final long SECOND = 1000 * MILLI;

  private record Step(long at, long order, Runnable run) {}

  private final Queue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::at).thenComparingLong(Step::order));
  private long now;
  private long added;

  long now() {
    return now;
  }

  void after(long nanos, Runnable run) {
    steps.add(new Step(now + nanos, added++, run));
  }

  void every(long nanos, Runnable run) {
    after(
        nanos,
        () -> {
          run.run();
          every(nanos, run);
        });
  }

  void step() {
    Step step = steps.remove();
    now = step.at;
    step.run.run();
  }
}
