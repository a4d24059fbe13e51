package roost.client.write;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import roost.wire.Threads;

/** Tends a set at intervals, on a thread that runs only while the set has members. Thread-safe. */
final class Ticker<T> {
  private final Set<T> members = ConcurrentHashMap.newKeySet();
  private final Duration interval;
  private final Consumer<Set<T>> tend;
  private boolean running;

  Ticker(Duration interval, Consumer<Set<T>> tend) {
    this.interval = interval;
    this.tend = tend;
  }

  synchronized void add(T member) {
    members.add(member);
    if (!running) {
      running = true;
      Threads.start(this::run);
    }
  }

  void remove(T member) {
    members.remove(member);
  }

  List<T> members() {
    return List.copyOf(members);
  }

  void clear() {
    members.clear();
  }

  private void run() {
    try {
      while (goesOn()) {
        Thread.sleep(interval.toMillis());
        tend.accept(members);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("Nothing interrupts a ticker", e);
    }
  }

  private synchronized boolean goesOn() {
    running = !members.isEmpty();
    return running;
  }
}
