package roost.wire.rpc;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;

/**
 * Lets a number of a caller's threads work at once, and keeps the others in line, where they cost
 * no time and hold nothing. Thread-safe. See journal/bounded-calls.md.
 */
public final class Turns {
  /**
   * Work that takes longer waits for something else, which may be work that is still in line. So it
   * no longer counts, and no number of long streams can block the line.
   */
  private static final long TURN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Says when the first in line gives up. It must not block. */
  public interface Patience {
    /** For so long the thread has waited, and no work has succeeded. */
    boolean isOver(long stalledNanos);
  }

  /** One thread's place, in line and then at work. */
  public final class Turn implements AutoCloseable {
    private final Patience patience;
    private final CountDownLatch decided = new CountDownLatch(1);
    private long since = Watchdog.now();
    private boolean granted;

    private Turn(Patience patience) {
      this.patience = patience;
    }

    /** Shows those in line that waiting is worth it. */
    public void succeeded() {
      succeededAt = Watchdog.now();
    }

    @Override
    public void close() {
      leave(this);
    }
  }

  private final int atOnce;
  private final BooleanSupplier bearsMore;
  private final Set<Turn> working = new LinkedHashSet<>();
  private final Set<Turn> urgent = new LinkedHashSet<>();
  private final Set<Turn> ordinary = new LinkedHashSet<>();
  private final List<Set<Turn>> lines = List.of(urgent, ordinary);
  private final Watchdog.Watched watched = this::look;
  private volatile long succeededAt;

  /**
   * Turns lapse only while {@code bearsMore}, which must not block, says that more work can run.
   */
  public Turns(int atOnce, BooleanSupplier bearsMore) {
    this.atOnce = atOnce;
    this.bearsMore = bearsMore;
  }

  /** Empty if the patience ran out. */
  public Optional<Turn> take(Patience patience) throws InterruptedException {
    return take(ordinary, patience);
  }

  /** The same, ahead of all who {@link #take} theirs. */
  public Optional<Turn> takeUrgently(Patience patience) throws InterruptedException {
    return take(urgent, patience);
  }

  private Optional<Turn> take(Set<Turn> line, Patience patience) throws InterruptedException {
    Turn turn = new Turn(patience);
    if (!join(line, turn)) {
      try {
        turn.decided.await();
      } catch (InterruptedException e) {
        turn.close();
        throw e;
      }
    }
    return turn.granted ? Optional.of(turn) : Optional.empty();
  }

  private synchronized boolean join(Set<Turn> line, Turn turn) {
    line.add(turn);
    moveUp();
    if (!turn.granted) {
      Watchdog.watch(watched);
    }
    return turn.granted;
  }

  private synchronized void leave(Turn turn) {
    if (working.remove(turn)) {
      moveUp();
    } else {
      lines.forEach(line -> line.remove(turn));
    }
  }

  private synchronized void look(long now) {
    moveUp();
    for (Set<Turn> line : lines) {
      for (Iterator<Turn> waiting = line.iterator(); waiting.hasNext(); ) {
        Turn first = waiting.next();
        if (!first.patience.isOver(now - Math.max(first.since, succeededAt))) {
          break;
        }
        waiting.remove();
        first.decided.countDown();
      }
    }
    if (urgent.isEmpty() && ordinary.isEmpty()) {
      Watchdog.forget(watched);
    }
  }

  private void moveUp() {
    long now = Watchdog.now();
    for (Set<Turn> line : lines) {
      while (!line.isEmpty() && hasRoom(now)) {
        Turn next = line.iterator().next();
        line.remove(next);
        next.since = now;
        next.granted = true;
        working.add(next);
        next.decided.countDown();
      }
    }
  }

  private boolean hasRoom(long now) {
    if (working.size() < atOnce) {
      return true;
    }
    Turn oldest = working.iterator().next();
    return now - oldest.since >= TURN_NANOS && bearsMore.getAsBoolean() && working.remove(oldest);
  }
}
