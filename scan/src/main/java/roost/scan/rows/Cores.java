package roost.scan.rows;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scan.support.Lookups;

/**
 * Runs a machine's work on its cores, one thread for each.
 *
 * @param <T> what a core keeps from one use to the next
 */
final class Cores<T> {
  /** bench/phenotypes knows by their name that a machine is ready. */
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("scan-core").daemon().factory();

  /** Work for one core. */
  @FunctionalInterface
  interface Work<T> {
    void run(T core) throws IOException;
  }

  private final List<T> cores;
  private final Deque<T> free;
  private final IntSupplier allowed;
  private final Supplier<@Nullable Consumer<T>> next;
  private final BooleanSupplier isWanted;
  private long lastWorked = System.nanoTime();

  /**
   * @param allowed how many the heap has room for, and at least one
   * @param next gives the work that is due, if there is any
   * @param isWanted says whether there is
   */
  Cores(
      int count,
      IntSupplier allowed,
      Supplier<T> newCore,
      Supplier<@Nullable Consumer<T>> next,
      BooleanSupplier isWanted) {
    this.allowed = allowed;
    this.next = next;
    this.isWanted = isWanted;
    cores = Stream.generate(newCore).limit(count).toList();
    free = new ArrayDeque<>(cores);
  }

  /** Also those that are in use. */
  void forEach(Consumer<T> action) {
    cores.forEach(action);
  }

  /** Since any was in use. */
  synchronized Duration idleTime() {
    return Duration.ofNanos(free.size() < cores.size() ? 0 : System.nanoTime() - lastWorked);
  }

  /** For work that the machine has just done without them. */
  synchronized void noteWork() {
    lastWorked = System.nanoTime();
  }

  /** Starts as much of the work that is due as has a core. The rest follows by itself. */
  synchronized void putToWork() {
    while (hasRoom()) {
      Consumer<T> work = next.get();
      if (work == null) {
        return;
      }
      T core = free.pop();
      THREADS.newThread(() -> use(core, work)).start();
    }
  }

  /**
   * Does all of the work on the caller's own core, and on those that no reducer waits for. Also if
   * it fails, none is still running when it returns.
   */
  void share(T own, List<Work<T>> all) throws IOException {
    Queue<Work<T>> left = new ConcurrentLinkedQueue<>(all);
    try (ExecutorService threads = Executors.newThreadPerTaskExecutor(THREADS)) {
      try {
        List<Future<?>> helpers = new ArrayList<>();
        for (Work<T> work; (work = left.poll()) != null; ) {
          for (T idle : takeIdle(left.size())) {
            helpers.add(threads.submit(() -> help(idle, left)));
          }
          work.run(own);
        }
        for (Future<?> each : helpers) {
          Lookups.resultOf(each);
        }
      } finally {
        left.clear();
        threads.shutdownNow();
      }
    }
  }

  private boolean help(T core, Queue<Work<T>> left) throws IOException {
    try {
      for (Work<T> work; !isWanted.getAsBoolean() && (work = left.poll()) != null; ) {
        work.run(core);
      }
      return true;
    } finally {
      giveBack(core);
    }
  }

  private synchronized List<T> takeIdle(int most) {
    List<T> idle = new ArrayList<>();
    while (!isWanted.getAsBoolean() && hasRoom() && idle.size() < most) {
      idle.add(free.pop());
    }
    return idle;
  }

  private boolean hasRoom() {
    return !free.isEmpty() && cores.size() - free.size() < allowed.getAsInt();
  }

  private void use(T core, Consumer<T> work) {
    try {
      work.accept(core);
    } finally {
      giveBack(core);
    }
  }

  private synchronized void giveBack(T core) {
    free.push(core);
    noteWork();
    putToWork();
  }
}
