package roost.client.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Pause;
import roost.client.cluster.Suspects;
import roost.client.read.HolderReader.Sink;
import roost.client.read.HolderReader.Source;
import roost.wire.Frames;
import roost.wire.RackBudget;
import roost.wire.RoostException;
import roost.wire.Threads;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Locality;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * One read as a race. Every running stream waits for the same next chunk, and the first to deliver
 * it ends the others. A stalled stream is never given up before that, so slow disks make progress.
 */
final class HedgedRead {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final int WAITS_FOR_THE_LIVING = 10;

  /** A worker that fetches shows life even when it is cut off from every holder. */
  private static final int WAITS_FOR_A_FETCH = 5;

  private static final int WAITS_FOR_A_LOSER = 4;

  private sealed interface Event {
    Stream stream();
  }

  private record Chunk(Stream stream, ByteBuffer frames, Locality cameFrom) implements Event {}

  /** The source is waiting for a disk or an uplink. That is no stall, so the wait starts anew. */
  private record Alive(Stream stream) implements Event {}

  private record Failed(Stream stream, Throwable cause) implements Event {}

  private final Rpc rpc;
  private final RackBudget throttle;
  private final Suspects suspects;
  private final ReadLoad load;
  private final ReadRequest request;
  private final long end;
  private final Deque<Source> waiting;
  private final List<Stream> running = new ArrayList<>();
  private final List<String> reasons = new ArrayList<>();

  /** A stream waits until its event is consumed, which bounds the queue. */
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  private long next;
  private long waitingSince;

  /** The holders that have the next frame, and find it bad. */
  private final Set<String> spoiled = new HashSet<>();

  /** Sources that answered, and could not give the next frame. They may have the later ones. */
  private final List<Source> lackingNext = new ArrayList<>();

  /** Whether each source that failed was reached, and had no good frame. */
  private boolean allLackIt = true;

  /** The last refusal for lack of a right. */
  private @Nullable RoostException denial;

  HedgedRead(
      Rpc rpc,
      RackBudget throttle,
      Suspects suspects,
      ReadLoad load,
      ReadRequest request,
      List<Source> sources) {
    this.rpc = rpc;
    this.throttle = throttle;
    this.suspects = suspects;
    this.load = load;
    this.request = request;
    waiting = new ArrayDeque<>(sources);
    next = request.getOffset();
    end = next + request.getStoredLength();
  }

  void run(Sink sink) throws IOException {
    long quietSince = System.nanoTime();
    try {
      while (next < end) {
        if (running.isEmpty() && !askAnother()) {
          if (denial != null) {
            throw new RoostException(denial.failure());
          }
          String message =
              "No live worker has a good copy of block %s at byte %d (%s). `roost fsck` says more."
                  .formatted(
                      Frames.blockName(request.getBlock()), next, String.join("; ", reasons));
          throw spoiled.size() < Frames.COPIES
              ? new RoostException(ErrorCode.UNAVAILABLE, message)
              : new RoostException(ErrorCode.UNAVAILABLE, message, new UnreadableFrame());
        }
        Stream latest = running.get(running.size() - 1);
        Event event = awaitEvent(latest.source);
        if (event == null && !askAnother() && !lackingNext.isEmpty()) {
          dropIfSilent(latest, Duration.ofNanos(System.nanoTime() - quietSince));
          continue;
        }
        quietSince = System.nanoTime();
        if (event != null && running.contains(event.stream())) {
          if (event instanceof Chunk chunk) {
            deliver(chunk, sink);
          } else if (event instanceof Failed failed) {
            moveOn(failed);
          } else {
            bearWith(event.stream());
          }
        }
      }
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    } finally {
      running.forEach(Stream::stop);
    }
  }

  /**
   * Null once it is time to ask another source. One that shows life is behind a full link, which a
   * second stream would only fill further. A small read from a holder is cheap to repeat, unless
   * many are.
   */
  private @Nullable Event awaitEvent(Source source) throws InterruptedException {
    Duration patience = source.hedgeAfter();
    if (HolderReader.isSmall(request) && !source.method().equals(StoreMethods.READ_CACHED)) {
      Event event = events.poll(patience.toNanos(), TimeUnit.NANOSECONDS);
      if (event != null || waiting.isEmpty() || load.takeEarlyTry()) {
        return event;
      }
    }
    for (Duration quiet = LOOK_EVERY; ; quiet = quiet.plus(LOOK_EVERY)) {
      Event event = events.poll(LOOK_EVERY.toNanos(), TimeUnit.NANOSECONDS);
      if (event != null
          || rpc.silence(source.worker().getAddress(), quiet).compareTo(patience) >= 0
          || quiet.dividedBy(patience) >= WAITS_FOR_THE_LIVING) {
        return event;
      }
    }
  }

  private void bearWith(Stream stream) {
    stream.consumed.release();
    long patience = WAITS_FOR_A_FETCH * stream.source.hedgeAfter().toNanos();
    if (stream.source.method().equals(StoreMethods.FETCH)
        && System.nanoTime() - waitingSince > patience) {
      askAnother();
    }
  }

  private boolean askAnother() {
    waitingSince = System.nanoTime();
    Source source = waiting.pollFirst();
    if (source != null) {
      Stream stream = new Stream(source, next);
      running.add(stream);
      if (request.getTraffic() == Traffic.FOREGROUND) {
        Threads.start(stream.receiving);
      } else {
        // Repairs are few, and must not queue behind a busy worker's connections.
        Threads.startDaemon("repair-fetch", stream.receiving);
      }
    }
    return source != null;
  }

  private void deliver(Chunk chunk, Sink sink) throws IOException {
    Stream winner = chunk.stream();
    for (Stream overtaken : running.subList(0, running.indexOf(winner))) {
      suspects.add(overtaken.source.worker().getName());
    }
    for (Stream loser : running) {
      if (loser != winner) {
        loser.lose();
        waiting.addLast(loser.source);
      }
    }
    running.retainAll(List.of(winner));
    long offset = next;
    next += chunk.frames().remaining();
    spoiled.clear();
    waiting.addAll(lackingNext);
    lackingNext.clear();
    sink.accept(chunk.frames(), offset, chunk.cameFrom());
    waitingSince = System.nanoTime();
    winner.consumed.release();
  }

  private void moveOn(Failed failed) {
    String worker = failed.stream().source.worker().getName();
    running.remove(failed.stream());
    if (failed.cause() instanceof RoostException e && e.code() == ErrorCode.DENIED) {
      denial = e;
    }
    if (failed.cause() instanceof RoostException e
        && (e.code() == ErrorCode.CORRUPT || e.code() == ErrorCode.INVALID)
        && !failed.stream().source.method().equals(StoreMethods.FETCH)) {
      spoiled.add(worker);
    }
    reasons.add(worker + ": " + failed.cause().getMessage());
    // A worker that answers that it lacks one block still serves the others well.
    if (failed.cause() instanceof RoostException e
        && (e.code() == ErrorCode.UNREACHABLE || e.code() == ErrorCode.CONNECTION_LOST)) {
      suspects.add(worker);
    } else {
      lackingNext.add(failed.stream().source);
    }
    allLackIt &=
        failed.cause() instanceof RoostException e
            && (e.code() == ErrorCode.CORRUPT || e.code() == ErrorCode.NOT_FOUND);
    if (!askAnother() && allLackIt) {
      dropOverdueFetch();
    }
  }

  /** Where one holder lacks the bytes, they may have moved or gone, and the leader can tell. */
  private void dropIfSilent(Stream stream, Duration quiet) {
    if (rpc.silence(stream.source.worker().getAddress(), quiet).compareTo(Rpc.SILENCE) >= 0) {
      stream.stop();
      RoostException silent = new RoostException(ErrorCode.CONNECTION_LOST, "it is silent");
      events.add(new Failed(stream, silent));
    }
  }

  /** It can only ask the same holders, and would show life for as long as it is cut off. */
  private void dropOverdueFetch() {
    if (running.size() == 1 && running.get(0).source.method().equals(StoreMethods.FETCH)) {
      Stream fetch = running.remove(0);
      fetch.stop();
      suspects.add(fetch.source.worker().getName());
    }
  }

  /** Receives from one source on its own thread, which an interrupt ends. */
  private final class Stream {
    final Source source;
    final FutureTask<?> receiving;
    final Semaphore consumed = new Semaphore(0);
    private volatile boolean lost;
    private volatile boolean sent;
    private @Nullable ByteBuffer page;

    Stream(Source source, long start) {
      this.source = source;
      receiving = new FutureTask<>(() -> receiveFrom(start), true);
    }

    void stop() {
      receiving.cancel(true);
    }

    /**
     * A small read's loser is most likely just late. If it ends soon, it keeps its connection, and
     * its holder is suspected no longer. One that still waits to be sent would only hold up others.
     */
    void lose() {
      if (sent && isSmallFromAHolder()) {
        lost = true;
        consumed.release(Short.MAX_VALUE);
        long nanos = WAITS_FOR_A_LOSER * source.hedgeAfter().toNanos();
        CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run)
            .execute(this::stop);
      } else {
        stop();
      }
    }

    private boolean isSmallFromAHolder() {
      return HolderReader.isSmall(request) && source.method().equals(StoreMethods.READ);
    }

    private void receiveFrom(long start) {
      load.began(source.worker().getName());
      try {
        receiveAll(start);
        if (lost) {
          suspects.remove(source.worker().getName());
        }
      } catch (RoostException | InterruptedException | RuntimeException | Error e) {
        events.add(new Failed(this, e));
      } finally {
        load.ended(source.worker().getName());
      }
    }

    private void receiveAll(long start) throws RoostException, InterruptedException {
      ReadRequest rest = request.toBuilder().setOffset(start).setStoredLength(end - start).build();
      String address = source.worker().getAddress();
      try (Exchange exchange = rpc.open(address, source.method(), rest, STALL_TIMEOUT)) {
        sent = true;
        for (long offset = start; offset < end; ) {
          offset += receiveChunk(exchange, offset);
        }
      } finally {
        if (page != null) {
          PagePool.giveBack(page);
        }
      }
    }

    /** Not before bytes come, or thousands of reads that wait would use up the direct memory. */
    private ByteBuffer bufferFor(int length) {
      if (length > PagePool.PAGE_BYTES) {
        return ByteBuffer.allocate(length);
      }
      if (page == null) {
        page = PagePool.take();
      }
      return page.slice(0, length);
    }

    private int receiveChunk(Exchange exchange, long offset)
        throws RoostException, InterruptedException {
      ReadChunk header = exchange.receive(ReadChunk.parser());
      int length = exchange.payloadBytes();
      if (length == 0) {
        events.add(new Alive(this));
        consumed.acquire();
        return 0;
      }
      if (length > end - offset) {
        throw new RoostException(ErrorCode.CORRUPT, "Sent more bytes than were asked for");
      }
      ByteBuffer frames = bufferFor(length);
      exchange.readPayload(frames);
      Frames.verifyAll(frames.flip(), request.getBlock(), offset);
      if (offset + length == end) {
        exchange.finish();
      }
      if (RackBudget.crossesRacks(request.getRack(), source.worker().getRack())) {
        throttle.receiveAcrossRacks(request.getTraffic(), length);
      }
      Distance distance = Distance.between(request, source.worker());
      // A cache may have brought the bytes from further away than it is itself.
      boolean relayed =
          header.hasCameFrom()
              && (distance == Distance.LOCAL || header.getCameFrom().getRemote() > 0);
      events.add(new Chunk(this, frames, relayed ? header.getCameFrom() : distance.count(length)));
      consumed.acquire();
      return length;
    }
  }
}
