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
import roost.wire.RackBudget;
import roost.wire.RoostException;
import roost.wire.Threads;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteRequest;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/** Finds a head that lends a block, and keeps its sessions alive. Thread-safe. */
final class Pipelines {
  /** A head that shows life may be waiting for a metadata leader before it grants a block. */
  private static final Duration LONGEST_STALL = Duration.ofSeconds(40);

  private static final Duration SHOW_LIFE_EVERY = Duration.ofMillis(500);
  private static final Duration USUAL_GRANT = Duration.ofSeconds(1);
  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

  /** Under overload, finding out that one head doesn't answer can take longer than that. */
  private static final long PATIENCE_WITH_LOST_HEADS_NANOS = Duration.ofMinutes(2).toNanos();

  private static final Duration ALONE_AFTER_BEING_LATE = Duration.ofSeconds(2);
  private static final int MOST_REFUSALS = 4;

  /** More than a rack. If so many refuse the connection, the fault is the client's. */
  private static final int MOST_MISFITS = 50;

  private static final long REFUSAL_PAUSE_MILLIS = 100;
  private static final long ROOM_PAUSE_MILLIS = 2000;

  private final Rpc rpc;
  private final Workers workers;
  private final RackBudget throttle;
  private final Suspects suspects = new Suspects();
  private final Ticker<WriteSession> sessions = new Ticker<>(SHOW_LIFE_EVERY, this::watch);
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());
  private volatile long aloneUntilNanos = System.nanoTime();

  Pipelines(Rpc rpc, Workers workers, RackBudget throttle) {
    this.rpc = rpc;
    this.workers = workers;
    this.throttle = throttle;
  }

  Suspects suspects() {
    return suspects;
  }

  /** Its neighbours may have failed with it, which the leader knows by now. */
  void blame(String worker) {
    if (worker.isEmpty()) {
      aloneUntilNanos = System.nanoTime() + ALONE_AFTER_BEING_LATE.toNanos();
    } else {
      suspects.add(worker);
      workers.forget();
    }
  }

  /** Whether small writes may share a head's pass, whose other writers then wait for them. */
  boolean isPunctual() {
    return System.nanoTime() - aloneUntilNanos >= 0;
  }

  /** False if there is no leader to ask. */
  boolean isCutOff(WorkerInfo head) {
    workers.forget();
    try {
      return workers.isNow(head.getName(), WorkerInfo::getCutOff);
    } catch (IOException e) {
      return false;
    }
  }

  /** For a head whose pipelines keep breaking: it may be the one that has lost its links. */
  void distrust(WorkerInfo head) {
    blame(head.getName());
  }

  /**
   * Borrows a block from the wanted head, else from the client's own worker, else from any. Waits
   * for the space of removed files, and is not refused on figures that are older than this call.
   */
  WriteSession open(@Nullable WorkerInfo wanted, WriteRequest wish, Runnable onFull)
      throws IOException {
    long start = System.nanoTime();
    boolean roomMayCome = true;
    while (true) {
      try {
        return new Search().askHeads(wanted, wish);
      } catch (RoostException e) {
        boolean full =
            e.getCause() instanceof RoostException cause && cause.code() == ErrorCode.NO_SPACE;
        if (!full || !roomMayCome) {
          throw e;
        }
        onFull.run();
        roomMayCome = workers.makeRoom(Duration.ofNanos(System.nanoTime() - start));
        if (roomMayCome) {
          Pause.millis(ROOM_PAUSE_MILLIS);
        }
        workers.forget();
      }
    }
  }

  /** Has a head open a block and its connections, in a session that writes nothing. */
  void startReadying(WorkerInfo head) {
    Threads.start(
        () -> {
          try {
            borrow(head, suspects.names(), WriteRequest.newBuilder().setSmall(true).build())
                .leave();
          } catch (IOException ignored) {
            // The first write meets the same failure, and goes elsewhere.
          }
        });
  }

  /** One search for a head that lends a block. */
  private final class Search {
    private final List<String> tried = new ArrayList<>();
    private final List<String> refusers = new ArrayList<>();
    private @Nullable RoostException failure;
    private int refusals;
    private int misfits;

    WriteSession askHeads(@Nullable WorkerInfo wanted, WriteRequest wish) throws IOException {
      long deadline = System.nanoTime() + PATIENCE_WITH_LOST_HEADS_NANOS;
      boolean refused = false;
      while (refusals < MOST_REFUSALS && System.nanoTime() - deadline < 0) {
        if (refusals > 0 && !refused) {
          // From here, however long the first head took to refuse.
          refused = true;
          deadline = System.nanoTime() + PATIENCE_NANOS;
        }
        List<String> avoid = suspects.names();
        WorkerInfo head = chooseHead(wanted, avoid, tried);
        if (head == null) {
          startOver();
          continue;
        }
        try {
          // In a small cluster the workers to avoid may be the only ones there are.
          return borrow(head, refusals < 2 ? avoid : List.of(), wish);
        } catch (RoostException e) {
          noteFailure(head.getName(), e);
        }
      }
      throw failure == null ? Workers.noneLive() : refusal(failure);
    }

    /** Everyone has been asked. One may be back by now, perhaps at another address. */
    private void startOver() throws IOException {
      if (misfits > 0 && misfits == tried.size() && failure != null) {
        throw failure;
      }
      misfits = 0;
      Pause.millis(++refusals * REFUSAL_PAUSE_MILLIS);
      workers.forget();
      tried.clear();
    }

    private void noteFailure(String head, RoostException e) throws IOException {
      Pause.failIfInterrupted();
      tried.add(head);
      // A few workers may have other keys or settings, and then count as dead.
      boolean misfit = e.isRefusedConnection() && ++misfits <= MOST_MISFITS;
      switch (misfit ? ErrorCode.UNREACHABLE : e.code()) {
        case DENIED, INVALID -> throw e;
        case UNREACHABLE, CONNECTION_LOST -> {
          blame(head);
          failure = failure == null ? e : failure;
        }
        default -> {
          Pause.millis(refusals++ * REFUSAL_PAUSE_MILLIS);
          failure = e;
          refusers.add(head);
          if (refusals == MOST_REFUSALS) {
            refusals -= countUnfit(refusers);
            refusers.clear();
          }
        }
      }
    }
  }

  static RoostException refusal(RoostException cause) {
    return new RoostException(
        ErrorCode.UNAVAILABLE, "The write was refused. " + cause.getMessage(), cause);
  }

  /** A head that has filled up since the list was taken says nothing about the others. */
  private int countUnfit(List<String> refusers) throws IOException {
    workers.refresh();
    List<String> fit = workers.heads().stream().map(WorkerInfo::getName).toList();
    return (int) refusers.stream().filter(name -> !fit.contains(name)).count();
  }

  private @Nullable WorkerInfo chooseHead(
      @Nullable WorkerInfo wanted, List<String> avoid, List<String> tried) throws IOException {
    WorkerInfo first = wanted == null ? workers.own() : wanted;
    if (first != null
        && !first.getSilent()
        && !first.getDraining()
        && !first.getCutOff()
        && !first.getSlow()
        && !avoid.contains(first.getName())
        && !tried.contains(first.getName())) {
      return first;
    }
    List<WorkerInfo> untried = new ArrayList<>(workers.heads());
    untried.removeIf(worker -> tried.contains(worker.getName()));
    List<WorkerInfo> linked = new ArrayList<>(untried);
    linked.removeIf(WorkerInfo::getCutOff);
    List<WorkerInfo> trusted = new ArrayList<>(linked);
    trusted.removeIf(worker -> avoid.contains(worker.getName()));
    List<WorkerInfo> near = new ArrayList<>(trusted);
    near.removeIf(worker -> first == null || !worker.getRack().equals(first.getRack()));
    for (List<WorkerInfo> choice : List.of(near, trusted, linked, untried)) {
      if (!choice.isEmpty()) {
        return choice.get(Math.floorMod(turn.getAndIncrement(), choice.size()));
      }
    }
    return null;
  }

  private WriteSession borrow(WorkerInfo head, List<String> avoid, WriteRequest wish)
      throws IOException {
    String rack = workers.ownRack();
    WriteRequest.Builder request =
        wish.toBuilder().setRack(rack).setAvoidAgeMillis(suspects.ageMillis());
    for (String worker : avoid) {
      if (!worker.equals(head.getName())) {
        request.addAvoid(worker);
      }
    }

    Exchange exchange =
        rpc.open(head.getAddress(), StoreMethods.WRITE, request.build(), Rpc.SILENCE);
    exchange.timeout(Rpc.SILENCE, LONGEST_STALL);
    WriteSession session = new WriteSession(exchange, head, avoid, rack, throttle);
    sessions.add(session);
    try {
      session.awaitGrant();
      return session;
    } catch (RoostException e) {
      BrokenPipeline reason = session.breakOff(new BrokenPipeline(head.getName(), e.getMessage()));
      throw e.code() == ErrorCode.CONNECTION_LOST
          ? new RoostException(e.code(), String.valueOf(reason.getMessage()), e)
          : e;
    }
  }

  private void watch(Set<WriteSession> all) {
    all.removeIf(WriteSession::isOver);
    // What may block gets its own thread, so as not to hold up the other sessions.
    for (WriteSession session : all) {
      if (session.isGranted()) {
        Threads.start(session::keepAlive);
      }
      if (session.age().compareTo(USUAL_GRANT) > 0) {
        if (!session.avoided().isEmpty()) {
          Threads.start(() -> leaveIfAnyIsLost(session));
        }
        if (!session.isGranted()) {
          Threads.start(() -> leaveIfSilent(session));
        }
      }
    }
  }

  /**
   * Each lost link takes seconds to show, and one fault may cut many. So a writer that has met one
   * takes the leader's word for the others. A worker that it asked to avoid and still got is
   * needed.
   */
  private void leaveIfAnyIsLost(WriteSession session) {
    try {
      for (WorkerInfo member : session.members()) {
        String name = member.getName();
        if (!session.avoided().contains(name)
            && workers.isNow(name, worker -> worker.getSilent() || worker.getCutOff())
            && !session.isOver()) {
          session.breakOff(new BrokenPipeline(name, "it is silent, or cut off from others"));
        }
      }
    } catch (IOException ignored) {
      // With no leader to ask, the connections' timeouts decide.
    }
  }

  /** A head that the leader can't hear may answer this client, but can open no block. */
  private void leaveIfSilent(WriteSession session) {
    String head = session.head().getName();
    try {
      if (workers.isNow(head, WorkerInfo::getSilent) && !session.isGranted()) {
        session.breakOff(new BrokenPipeline(head, "it has gone silent"));
      }
    } catch (IOException ignored) {
      // With no leader to ask, the connection's timeout decides.
    }
  }
}
