package roost.runner.input;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.api.ReusableFormat;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.runner.attempt.Progress;
import roost.runner.input.FollowUp.Leftover;

/**
 * The maps whose decoded input did not fit in the worker's memory, and the one thread that decodes
 * it again. What is lost here, as when the runner ends, the next job keeps. Thread-safe.
 */
public final class FollowUps {
  /** About 50 MB, and more files than a worker has at full size. */
  private static final int MOST_SPLITS = 1 << 17;

  private final Supplier<Machine> machines;
  private final Progress progress = new Progress();

  /** The first is being worked on. */
  private final Queue<Leftover> leftovers = new ArrayDeque<>();

  private int splits;

  /** {@code machines} gives a machine whose reads yield to other work. */
  public FollowUps(Supplier<Machine> machines) {
    this.machines = machines;
  }

  /** Takes on whatever an attempt that has ended left unkept. */
  public void adopt(Attempt attempt) {
    ReusableFormat<?> format = attempt.unkept();
    if (format != null) {
      add(new Leftover(format, attempt.splits(), attempt.launch().getLocationsList()));
    }
  }

  /** Whether there is work, and it has not hung since the last call. */
  public boolean advanced() {
    return progress.takeIfAdvanced() != null;
  }

  private synchronized void add(Leftover leftover) {
    if (splits < MOST_SPLITS) {
      if (leftovers.isEmpty()) {
        Thread.ofPlatform()
            .daemon()
            .inheritInheritableThreadLocals(false)
            .name("follow-up")
            .start(() -> workFrom(leftover));
      }
      leftovers.add(leftover);
      splits += leftover.splits().size();
    }
  }

  private void workFrom(Leftover first) {
    Machine machine = machines.get();
    for (Leftover leftover = first; leftover != null; ) {
      Thread.currentThread().setContextClassLoader(leftover.format().getClass().getClassLoader());
      if (isSettled(machine, leftover)) {
        leftover = next();
      }
    }
  }

  private boolean isSettled(Machine machine, Leftover leftover) {
    try {
      return new FollowUp(machine, progress, leftover).run();
    } catch (Throwable e) {
      // A job's format may throw anything, and the other maps still wait.
      System.err.println("A map's decoded input is left to the next job: " + e);
      return true;
    }
  }

  private synchronized @Nullable Leftover next() {
    splits -= leftovers.remove().splits().size();
    return leftovers.peek();
  }
}
