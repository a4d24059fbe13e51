package roost.store.write;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import roost.client.cluster.Patience;
import roost.client.cluster.Pause;
import roost.store.disk.LocalWorker;
import roost.wire.Flights;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.access.Receipts;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteAck;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteRequest;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * Joins small sessions of several writers into one pass through a pipeline, with one sync on each
 * machine. The pass is an ordinary session with this head, whose room is dealt out to the writers.
 * Each still addresses and checksums its own frames, and gets a receipt for those alone. See
 * journal/small-closes.md. Thread-safe.
 */
final class SmallWrites {
  private static final int SEATS = 64;

  /** Bounds the frames in memory. Further writers get sessions of their own. */
  private static final int MOST_WRITERS = 256;

  /** How long a pass waits for a writer's frames, before it fills their place with zeros. */
  private static final Duration WAIT_FOR_FRAMES = Duration.ofMillis(50);

  /** Longer than a head takes to give up on opening a block, or on a disk. */
  private static final Duration LONGEST_STALL = Duration.ofSeconds(40);

  private static final ByteBuffer NO_FRAMES = ByteBuffer.allocate(0);
  private static final WriteAck LATE = WriteAck.newBuilder().setLate(true).build();

  /** Serves a writer in a session of its own. */
  interface Alone {
    void serve() throws IOException, InterruptedException;
  }

  /** What a writer's thread and its pass tell each other. */
  private static final class Seat {
    final int bytes;

    /** Empty if the writer must go alone. */
    final CompletableFuture<Optional<WriteGrant>> place = new CompletableFuture<>();

    final CompletableFuture<ByteBuffer> frames = new CompletableFuture<>();
    final CompletableFuture<WriteAck> outcome = new CompletableFuture<>();
    final CompletableFuture<Boolean> left = new CompletableFuture<>();

    Seat(int bytes) {
      this.bytes = bytes;
    }
  }

  private final LocalWorker localWorker;
  private final Rpc rpc;
  private final Receipts receipts;
  private final Flights<Seat> passes = new Flights<>(1, SEATS, this::pass);
  private final Semaphore room = new Semaphore(MOST_WRITERS);

  /** A pass that outlasts it lets the next one start beside it, which takes another block. */
  private final Patience patience = new Patience(Duration.ofMillis(10));

  SmallWrites(LocalWorker localWorker, Rpc rpc, Receipts receipts) {
    this.localWorker = localWorker;
    this.rpc = rpc;
    this.receipts = receipts;
  }

  void serve(WriteRequest request, Exchange exchange, Alone alone)
      throws IOException, InterruptedException {
    if (!mayShare(request) || !room.tryAcquire()) {
      alone.serve();
      return;
    }
    Seat seat = new Seat(request.getOnlyBytes());
    try {
      passes.add(seat);
      Optional<WriteGrant> place = Pause.until(seat.place);
      if (place.isPresent()) {
        ride(seat, place.get(), exchange);
      } else {
        alone.serve();
      }
    } finally {
      seat.frames.complete(NO_FRAMES);
      seat.left.complete(true);
      room.release();
    }
  }

  private boolean mayShare(WriteRequest request) {
    return request.getOnlyBytes() > Frames.HEADER_BYTES
        && request.getOnlyBytes() <= Frames.FULL_BYTES
        && request.getAvoidCount() + request.getSealedBlocksCount() == 0
        && request.getPreferGroup() == 0
        && !localWorker.isAcrossRacksFrom(request.getRack());
  }

  private void ride(Seat seat, WriteGrant place, Exchange exchange)
      throws IOException, InterruptedException {
    exchange.send(place);
    WriteStep step;
    do {
      step = exchange.receive(WriteStep.parser());
    } while (!step.getLast() && exchange.payloadBytes() == 0);
    if (exchange.payloadBytes() == 0) {
      exchange.send(LATE);
      return;
    }
    if (!step.getLast() || exchange.payloadBytes() != seat.bytes) {
      throw new RoostException(ErrorCode.INVALID, "the step is not the one that was announced");
    }
    ByteBuffer frames = ByteBuffer.wrap(exchange.readPayload());
    Frames.verifyAll(frames, place.getBlock(), place.getOffset());
    Upstream writer = new Upstream(exchange, "", new SessionReceipts(receipts, place));
    writer.received(frames, place.getOffset());
    if (!seat.frames.complete(frames)) {
      exchange.send(LATE);
      return;
    }
    WriteAck outcome = await(seat.outcome, writer);
    if (outcome.getFailedWorker().isEmpty()) {
      writer.acknowledge(place.getCapacity());
    } else {
      writer.fail(outcome.getFailedWorker(), outcome.getReason());
      writer.drain();
    }
    writer.requireUnbroken();
  }

  private static WriteAck await(CompletableFuture<WriteAck> outcome, Upstream writer)
      throws InterruptedException {
    while (true) {
      try {
        return outcome.get(Acknowledger.TICK_NANOS, NANOSECONDS);
      } catch (TimeoutException e) {
        writer.showLife();
      } catch (ExecutionException e) {
        throw new IllegalStateException("A pass reports its failure as an ack", e);
      }
    }
  }

  private void pass(List<Seat> seats, Runnable makeRoom) {
    long start = System.nanoTime();
    CompletableFuture.delayedExecutor(patience.current().toNanos(), NANOSECONDS, Runnable::run)
        .execute(makeRoom);
    if (seats.size() == 1) {
      seats.getFirst().place.complete(Optional.empty());
      seats.getFirst().left.join();
    } else {
      share(seats);
    }
    patience.took(System.nanoTime() - start);
  }

  private void share(List<Seat> seats) {
    WorkerInfo self = localWorker.self();
    WriteRequest request = WriteRequest.newBuilder().setRack(self.getRack()).setSmall(true).build();
    try (Exchange session = rpc.open(self.getAddress(), StoreMethods.WRITE, request, Rpc.SILENCE)) {
      session.timeout(Rpc.SILENCE, LONGEST_STALL);
      WriteAck outcome = write(deal(session.receive(WriteGrant.parser()), seats), session);
      seats.forEach(seat -> seat.outcome.complete(outcome));
    } catch (RoostException | RuntimeException e) {
      WriteAck failure =
          WriteAck.newBuilder().setFailedWorker(self.getName()).setReason(e.toString()).build();
      // A refusal to lend a block would be the same for each, and may have taken long.
      boolean refused =
          e instanceof RoostException known
              && known.code() != ErrorCode.UNREACHABLE
              && !known.isLostReply();
      for (Seat seat : seats) {
        if (refused) {
          seat.place.completeExceptionally(e);
        }
        seat.place.complete(Optional.empty());
        seat.outcome.complete(failure);
      }
    }
  }

  /** Returns the seats that got a place, with their places. The others go alone. */
  private static Map<Seat, WriteGrant> deal(WriteGrant loan, List<Seat> seats) {
    Map<Seat, WriteGrant> places = new LinkedHashMap<>();
    long offset = loan.getOffset();
    for (Seat seat : seats) {
      if (offset + seat.bytes <= loan.getCapacity()) {
        places.put(
            seat, loan.toBuilder().setOffset(offset).setCapacity(offset + seat.bytes).build());
        offset += seat.bytes;
      }
      seat.place.complete(Optional.ofNullable(places.get(seat)));
    }
    return places;
  }

  /** Returns the session's last ack. */
  private static WriteAck write(Map<Seat, WriteGrant> places, Exchange session)
      throws RoostException {
    CompletableFuture.allOf(
            places.keySet().stream().map(seat -> seat.frames).toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, WAIT_FOR_FRAMES.toNanos(), NANOSECONDS)
        .join();
    ByteBuffer all =
        ByteBuffer.allocate(places.keySet().stream().mapToInt(seat -> seat.bytes).sum());
    places.forEach(
        (seat, place) -> {
          seat.frames.complete(NO_FRAMES);
          ByteBuffer frames = seat.frames.join();
          if (frames.hasRemaining()) {
            all.put(frames);
          } else {
            int zeros = seat.bytes - Frames.HEADER_BYTES;
            Frames.seal(all, all.position(), zeros, place.getBlock(), place.getOffset());
            all.position(all.position() + seat.bytes);
          }
        });
    session.send(WriteStep.newBuilder().setLast(true).build(), all.flip());
    WriteAck ack;
    do {
      ack = session.receive(WriteAck.parser());
    } while (ack.getAlive());
    if (ack.getFailedWorker().isEmpty()) {
      session.finish();
    }
    return ack;
  }
}
