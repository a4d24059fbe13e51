package roost.client.write;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Pause;
import roost.client.cluster.Suspects;
import roost.client.cluster.Workers;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteRequest;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * Finds a head that lends a block, and watches over the sessions. Thread-safe.
 *
 * <p>A busy disk can hold a send up for many seconds, so the connection's timeout is long. A head
 * that is merely slow sends signs of life, and one that has sent none for four seconds has stalled.
 */
final class Pipelines {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(40);
  private static final Duration WATCH_EVERY = Duration.ofMillis(500);
  private static final int ROUNDS_BEFORE_ASKING = 2;
  private static final int ROUNDS_OF_A_STALL = 8;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();
  private static final int MOST_REFUSALS = 4;
  private static final long REFUSAL_PAUSE_MILLIS = 100;

  private final Rpc rpc;
  private final Workers workers;
  private final Throttle throttle;
  private final Suspects suspects = new Suspects();
  private final Ticker<WriteSession> sessions = new Ticker<>(WATCH_EVERY, this::watch);
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  Pipelines(Rpc rpc, Workers workers, Throttle throttle) {
    this.rpc = rpc;
    this.workers = workers;
    this.throttle = throttle;
  }

  void blame(String worker) {
    suspects.add(worker);
  }

  /** Borrows a block from the wanted head, else from the client's own worker, else from any. */
  WriteSession open(@Nullable WorkerInfo wanted, WriteRequest wish) throws IOException {
    List<String> tried = new ArrayList<>();
    RoostException failure = null;
    int refusals = 0;
    long start = System.nanoTime();
    while (refusals < MOST_REFUSALS && System.nanoTime() - start < PATIENCE_NANOS) {
      List<String> avoid = suspects.names();
      WorkerInfo head = chooseHead(wanted, avoid, tried);
      if (head == null) {
        // Everyone has been asked. One may be back by now, perhaps at another address.
        Pause.millis(++refusals * REFUSAL_PAUSE_MILLIS);
        workers.forget();
        tried.clear();
        continue;
      }
      try {
        // In a small cluster the workers to avoid may be the only ones there are.
        return borrow(head, refusals < 2 ? avoid : List.of(), wish);
      } catch (RoostException e) {
        Pause.failIfInterrupted();
        tried.add(head.getName());
        switch (e.code()) {
          case DENIED, INVALID -> throw e;
          case UNREACHABLE, CONNECTION_LOST -> {
            blame(head.getName());
            failure = failure == null ? e : failure;
          }
          default -> {
            Pause.millis(refusals++ * REFUSAL_PAUSE_MILLIS);
            failure = e;
          }
        }
      }
    }
    throw failure == null
        ? Workers.noneLive()
        : new RoostException(
            ErrorCode.UNAVAILABLE, "The write was refused. " + failure.getMessage(), failure);
  }

  private @Nullable WorkerInfo chooseHead(
      @Nullable WorkerInfo wanted, List<String> avoid, List<String> tried) throws IOException {
    WorkerInfo first = wanted == null ? workers.own() : wanted;
    if (first != null
        && !first.getSilent()
        && !first.getDraining()
        && !avoid.contains(first.getName())
        && !tried.contains(first.getName())) {
      return first;
    }
    List<WorkerInfo> untried = new ArrayList<>(workers.heads());
    untried.removeIf(worker -> tried.contains(worker.getName()));
    List<WorkerInfo> trusted = new ArrayList<>(untried);
    trusted.removeIf(worker -> avoid.contains(worker.getName()));
    List<WorkerInfo> near = new ArrayList<>(trusted);
    near.removeIf(worker -> first == null || !worker.getRack().equals(first.getRack()));
    for (List<WorkerInfo> choice : List.of(near, trusted, untried)) {
      if (!choice.isEmpty()) {
        return choice.get(Math.floorMod(turn.getAndIncrement(), choice.size()));
      }
    }
    return null;
  }

  private WriteSession borrow(WorkerInfo head, List<String> avoid, WriteRequest wish)
      throws IOException {
    String rack = workers.ownRack();
    WriteRequest.Builder request = wish.toBuilder().setRack(rack);
    for (String worker : avoid) {
      if (!worker.equals(head.getName())) {
        request.addAvoid(worker);
      }
    }

    Exchange exchange =
        rpc.open(head.getAddress(), StoreMethods.WRITE, request.build(), STALL_TIMEOUT);
    WriteSession session = new WriteSession(exchange, head, rack, throttle);
    sessions.add(session);
    try {
      session.awaitGrant();
      return session;
    } catch (RoostException e) {
      session.breakOff(new BrokenPipeline(head.getName(), e.getMessage()));
      throw e;
    }
  }

  /** Counts rounds instead of time, so that a pause of this process is not blamed on a head. */
  private void watch(Set<WriteSession> all) {
    all.removeIf(WriteSession::isOver);
    for (WriteSession session : all) {
      int quietRounds = session.countQuietRound();
      // What may block gets its own thread, so as not to hold up the other sessions.
      if (!session.isGranted()) {
        if (quietRounds % ROUNDS_BEFORE_ASKING == 0) {
          Thread.startVirtualThread(() -> leaveIfSilent(session));
        }
      } else if (quietRounds > ROUNDS_OF_A_STALL) {
        session.breakOff(new BrokenPipeline(session.head().getName(), "it stopped answering"));
      } else {
        Thread.startVirtualThread(session::keepAlive);
      }
    }
  }

  /** No signs of life come before a grant, but the leader hears the head's heartbeats. */
  private void leaveIfSilent(WriteSession session) {
    String head = session.head().getName();
    try {
      if (workers.isSilentNow(head) && !session.isGranted()) {
        session.breakOff(new BrokenPipeline(head, "it has gone silent"));
      }
    } catch (IOException ignored) {
      // With no leader to ask, the connection's timeout decides.
    }
  }
}
