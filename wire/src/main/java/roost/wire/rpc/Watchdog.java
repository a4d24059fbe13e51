package roost.wire.rpc;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.AwakeClock;
import roost.wire.Threads;

/** The process's one thread that times connections and sends pings, and its clock. */
final class Watchdog {
  static final long TICK_NANOS = 100_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final AwakeClock CLOCK =
      new AwakeClock(Duration.ofNanos(2 * TICK_NANOS), System.nanoTime());
  private static final Set<Watched> WATCHED = ConcurrentHashMap.newKeySet();

  static {
    Threads.startDaemon("rpc-watchdog", Watchdog::run);
  }

  interface Watched {
    /** Called at each tick. It must not block. */
    void look(long now);
  }

  private Watchdog() {}

  /** Nanoseconds awake, as of the last tick. */
  static long now() {
    return CLOCK.nanos();
  }

  static void watch(Watched watched) {
    WATCHED.add(watched);
  }

  static void forget(Watched watched) {
    WATCHED.remove(watched);
  }

  private static void run() {
    while (true) {
      LockSupport.parkNanos(TICK_NANOS);
      long now = CLOCK.advance(System.nanoTime());
      try {
        WATCHED.forEach(watched -> look(watched, now));
      } catch (OutOfMemoryError evenForTheReport) {
        // The next round looks again.
      }
    }
  }

  /** Every time-out in the process rests on this thread, so nothing may end it. */
  private static void look(Watched watched, long now) {
    try {
      watched.look(now);
    } catch (RuntimeException | Error e) {
      // The log's disk may hang.
      Threads.start(() -> LOG.error("Cannot time a connection", e));
    }
  }
}
