package roost.wire;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Lets requests that come at the same time share one piece of work. A request waits for company
 * only while all flights are under way, so a lone one loses nothing. Each must have a thread
 * waiting for it, which bounds the queue. Thread-safe.
 */
public final class Flights<T> {
  /** The work. It must answer every passenger, whatever happens. */
  public interface Trip<T> {
    /** Any thread may call {@code makeRoom}, to let the next flight start before this one ends. */
    void fly(List<T> passengers, Runnable makeRoom);
  }

  private final int mostFlights;
  private final int seats;
  private final Trip<T> trip;
  private final Deque<T> waiting = new ArrayDeque<>();
  private int flights;

  public Flights(int mostFlights, int seats, Trip<T> trip) {
    this.mostFlights = mostFlights;
    this.seats = seats;
    this.trip = trip;
  }

  public synchronized void add(T passenger) {
    waiting.addLast(passenger);
    startIfDue();
  }

  private void startIfDue() {
    if (flights < mostFlights && !waiting.isEmpty()) {
      flights++;
      // Not on a passenger's thread, whose interrupt would fail the others.
      Threads.start(this::flyWhileWanted);
    }
  }

  private void flyWhileWanted() {
    for (List<T> passengers = board(); !passengers.isEmpty(); passengers = board()) {
      AtomicBoolean counted = new AtomicBoolean(true);
      trip.fly(
          passengers,
          () -> {
            if (counted.getAndSet(false)) {
              makeRoom();
            }
          });
      if (!counted.getAndSet(false)) {
        return;
      }
    }
  }

  private synchronized void makeRoom() {
    flights--;
    startIfDue();
  }

  private synchronized List<T> board() {
    List<T> passengers = new ArrayList<>();
    while (!waiting.isEmpty() && passengers.size() < seats) {
      passengers.add(waiting.removeFirst());
    }
    flights -= passengers.isEmpty() ? 1 : 0;
    return passengers;
  }
}
