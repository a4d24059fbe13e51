package roost.wire;

import java.util.Locale;
import java.util.concurrent.Executor;
import roost.wire.proto.Priority;

/** Orders jobs' priorities, and says for which one a thread works, so that disks can go by it. */
public final class Priorities {
  private static final ThreadLocal<Priority> OF_THREAD =
      ThreadLocal.withInitial(() -> Priority.NORMAL);

  /** Gives the thread its earlier priority back. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  private Priorities() {}

  /** 1 for high, 0 for normal and -1 for low. */
  public static int rank(Priority priority) {
    return switch (priority) {
      case HIGH -> 1;
      case LOW -> -1;
      case NORMAL, UNRECOGNIZED -> 0;
    };
  }

  public static String name(Priority priority) {
    return priority.name().toLowerCase(Locale.ROOT);
  }

  public static Priority ofThisThread() {
    return OF_THREAD.get();
  }

  public static Scope assume(Priority priority) {
    Priority before = OF_THREAD.get();
    OF_THREAD.set(priority);
    return () -> OF_THREAD.set(before);
  }

  /** Runs work on those threads, with the priority that this one has now. */
  @SuppressWarnings("try")
  public static Executor carriedTo(Executor threads) {
    Priority priority = ofThisThread();
    return work ->
        threads.execute(
            () -> {
              try (Scope unused = assume(priority)) {
                work.run();
              }
            });
  }
}
