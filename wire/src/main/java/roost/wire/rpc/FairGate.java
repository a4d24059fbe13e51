package roost.wire.rpc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import roost.wire.Numbers;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;

/**
 * Admits one kind of request, so that overload slows only those who cause it. The parties that have
 * requests here share the seats evenly, and each queues behind its own. So a party's first request
 * never waits. Thread-safe. See journal/fair-admission.md.
 */
public final class FairGate {
  /** Callers who wait longer start to ping and to test their links, which adds to the load. */
  static final Duration LONGEST_QUEUE = Duration.ofMillis(500);

  /** A request that takes this long waits for something else, such as a slow reader. */
  static final Duration SEAT_LASTS = Duration.ofSeconds(2);

  /** Well within the time for which a caller waits for a node that shows life. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private static final int TURNS_REMEMBERED = 64;

  private static final class Line {
    final Set<Seat> seated = new LinkedHashSet<>();
    final Deque<Seat> waiting = new ArrayDeque<>();

    /** How long the queue has lately taken to move up by one. */
    long turnNanos;

    long movedAt;

    /** When the last of those who were turned away is due. */
    long bookedUntil;

    Line(long now) {
      bookedUntil = now;
    }
  }

  /** One request's place. Closing it lets the next one in. */
  public final class Seat implements AutoCloseable {
    private final Party party;
    private final Line line;
    private final Condition news = lock.newCondition();
    private boolean granted;
    private long takenAt;

    private Seat(Party party, Line line) {
      this.party = party;
      this.line = line;
    }

    /** Whether its turn has come in this time. If not, it keeps its place in line. */
    public boolean await(Duration time) throws InterruptedException {
      lock.lock();
      try {
        return awaitTurn(this, time);
      } finally {
        lock.unlock();
      }
    }

    @Override
    public void close() {
      lock.lock();
      try {
        if (line.seated.remove(this) || line.waiting.remove(this)) {
          moveUp(line);
          if (line.seated.isEmpty()) {
            lines.remove(party, line);
          }
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private final int seats;
  private final LongSupplier clock;
  private final Lock lock = new ReentrantLock();
  private final Map<Party, Line> lines = new HashMap<>();

  /** There must be enough seats to keep the service busy. */
  public FairGate(int seats) {
    this(seats, System::nanoTime);
  }

  FairGate(int seats, LongSupplier clock) {
    this.seats = seats;
    this.clock = clock;
  }

  /**
   * Waits for a seat, or fails with the time at which one should be free.
   *
   * @param insists whether to queue however long the queue is
   */
  Seat enter(Caller caller, boolean insists) throws RoostException, InterruptedException {
    Party party = Party.of(caller);
    lock.lock();
    try {
      long now = clock.getAsLong();
      Line line = lines.computeIfAbsent(party, unused -> new Line(now));
      moveUp(line);
      long queueNanos = line.waiting.size() * line.turnNanos;
      if (queueNanos > LONGEST_QUEUE.toNanos() && !insists) {
        throw turnAway(party, line, now);
      }
      Seat seat = join(party, line, now);
      if (!awaitTurn(seat, LONGEST_WAIT)) {
        RoostException refusal = turnAway(party, line, clock.getAsLong());
        seat.close();
        throw refusal;
      }
      return seat;
    } finally {
      lock.unlock();
    }
  }

  /** For a slice of long work. Whoever else is ready to run goes first. */
  public Seat enterToCompute(Caller caller) throws RoostException, InterruptedException {
    Starvation.giveWay();
    return enter(caller, true);
  }

  /** The same for work that has begun, and is never turned away. Await the seat, and close it. */
  public Seat queueToCompute(Caller caller) {
    Starvation.giveWay();
    Party party = Party.of(caller);
    lock.lock();
    try {
      long now = clock.getAsLong();
      return join(party, lines.computeIfAbsent(party, unused -> new Line(now)), now);
    } finally {
      lock.unlock();
    }
  }

  private Seat join(Party party, Line line, long now) {
    if (line.waiting.isEmpty()) {
      line.movedAt = now;
    }
    Seat seat = new Seat(party, line);
    line.waiting.addLast(seat);
    moveUp(line);
    return seat;
  }

  private boolean awaitTurn(Seat seat, Duration longest) throws InterruptedException {
    long arrival = clock.getAsLong();
    try {
      for (moveUp(seat.line); !seat.granted; moveUp(seat.line)) {
        if (clock.getAsLong() - arrival > longest.toNanos()) {
          return false;
        }
        long unused = seat.news.awaitNanos(LONGEST_QUEUE.toNanos());
      }
      return true;
    } catch (InterruptedException e) {
      seat.close();
      throw e;
    }
  }

  private void moveUp(Line line) {
    long now = clock.getAsLong();
    while (!line.waiting.isEmpty() && hasRoom(line, now)) {
      Seat next = line.waiting.removeFirst();
      next.granted = true;
      next.takenAt = now;
      line.seated.add(next);
      line.turnNanos += (now - line.movedAt - line.turnNanos) / TURNS_REMEMBERED;
      line.movedAt = now;
      next.news.signal();
    }
  }

  private boolean hasRoom(Line line, long now) {
    if (line.seated.size() < Numbers.ceilDiv(seats, lines.size())) {
      return true;
    }
    Seat oldest = line.seated.iterator().next();
    return now - oldest.takenAt > SEAT_LASTS.toNanos() && line.seated.remove(oldest);
  }

  /** Each gets a later time than the last, so that they return no faster than seats come free. */
  private static RoostException turnAway(Party party, Line line, long now) {
    long delay = Math.max(line.bookedUntil - now, LONGEST_QUEUE.toNanos()) + line.turnNanos;
    delay = Math.min(delay, LONGEST_WAIT.toNanos());
    line.bookedUntil = now + delay;
    return new RoostException(
        Failure.newBuilder()
            .setCode(ErrorCode.NOT_LEADER)
            .setHeldBack(true)
            .setRetryAfterMillis((int) Duration.ofNanos(delay).toMillis())
            .setMessage(
                "The metadata service has too many requests of %s. Use fewer clients or threads"
                    .formatted(party.owner()))
            .build());
  }
}
