package roost.scan.rows;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import roost.scan.results.InOrder;

/**
 * Lends a machine's cores to its reducers, the oldest first. So long pieces end one after another,
 * not all together, and a death loses about one piece's work. See journal/phenome-night.md.
 *
 * @param <T> what a core keeps from one use to the next
 */
final class Cores<T> {
  private static final long PROGRESS_MILLIS = 1000;

  /** bench/phenotypes knows by their name that a machine is ready. */
  private static final ThreadFactory THREADS = Thread.ofPlatform().name("scan-core").factory();

  /** Work for one core. */
  @FunctionalInterface
  interface Work<T> {
    void run(T core) throws IOException;
  }

  private final List<T> cores;
  private final Deque<T> free;
  private final NavigableSet<Long> waiting = new TreeSet<>();
  private long turns;
  private long lastWorked = System.nanoTime();

  Cores(int count, Supplier<T> newCore) {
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

  /** A place after all that were given before, for one thread to use. */
  synchronized long newTurn() {
    return turns++;
  }

  /**
   * Does all of the work side by side. Also if it fails, none is still running when it returns.
   *
   * @param progress is called while it waits for cores, and at the end
   */
  void run(long turn, List<Work<T>> all, Runnable progress) throws IOException {
    try (ExecutorService threads = Executors.newThreadPerTaskExecutor(THREADS)) {
      try {
        List<Future<?>> started = new ArrayList<>();
        for (Work<T> work : all) {
          T core = take(turn, progress);
          started.add(threads.submit(() -> use(core, work)));
        }
        for (Future<?> each : started) {
          InOrder.resultOf(each);
        }
        progress.run(); // Work that had ended before the wait for it hides an interrupt.
      } finally {
        threads.shutdownNow();
      }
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
            helpers.add(threads.submit(() -> use(idle, core -> help(core, left))));
          }
          work.run(own);
        }
        for (Future<?> each : helpers) {
          InOrder.resultOf(each);
        }
      } finally {
        left.clear();
        threads.shutdownNow();
      }
    }
  }

  private void help(T core, Queue<Work<T>> left) throws IOException {
    for (Work<T> work; !isWanted() && (work = left.poll()) != null; ) {
      work.run(core);
    }
  }

  private synchronized boolean isWanted() {
    return !waiting.isEmpty();
  }

  private synchronized List<T> takeIdle(int most) {
    List<T> idle = new ArrayList<>();
    while (!isWanted() && !free.isEmpty() && idle.size() < most) {
      idle.add(free.pop());
    }
    return idle;
  }

  private synchronized T take(long turn, Runnable progress) throws InterruptedIOException {
    waiting.add(turn);
    try {
      while (free.isEmpty() || waiting.first() != turn) {
        wait(PROGRESS_MILLIS);
        progress.run();
      }
      return free.pop();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The task has been stopped");
    } finally {
      waiting.remove(turn);
      notifyAll();
    }
  }

  private boolean use(T core, Work<T> work) throws IOException {
    try {
      work.run(core);
      return true;
    } finally {
      giveBack(core);
    }
  }

  private synchronized void giveBack(T core) {
    free.push(core);
    noteWork();
    notifyAll();
  }
}
