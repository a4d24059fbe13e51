package roost.scan.results;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import roost.scan.support.Lookups;

/** Does pieces of work on other threads, a few at once, and hands on their results in order. */
public final class InOrder<T> {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  /** Runs on the thread that adds the work. */
  public interface Taker<T> {
    void take(T result) throws IOException;
  }

  private final Deque<Future<T>> running = new ArrayDeque<>();
  private final int atOnce;
  private final Taker<T> taker;

  /** For work that keeps a core busy. */
  public InOrder(Taker<T> taker) {
    this(Math.min(16, Runtime.getRuntime().availableProcessors()), taker);
  }

  public InOrder(int atOnce, Taker<T> taker) {
    this.atOnce = atOnce;
    this.taker = taker;
  }

  public void add(Callable<T> work) throws IOException {
    if (running.size() == atOnce) {
      takeNext();
    }
    FutureTask<T> task = new FutureTask<>(work);
    running.addLast(task);
    THREADS.execute(task);
  }

  /** Waits for all work so far. */
  public void drain() throws IOException {
    while (!running.isEmpty()) {
      takeNext();
    }
  }

  private void takeNext() throws IOException {
    taker.take(Lookups.resultOf(running.removeFirst()));
  }
}
