package roost.store.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import roost.store.disk.BufferPool;
import roost.store.disk.Disk;
import roost.store.disk.FrameSource;
import roost.store.disk.LocalWorker;
import roost.throttle.Throttle;
import roost.wire.AwakeClock;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.ReplicateRequest;
import roost.wire.proto.Traffic;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * One member's part in one write session: it verifies frames, then writes and forwards them at the
 * same time. Each member watches only its own disk and the next member, and a live member shows
 * life however slow it is, so the one that gets the blame is the one that stalled.
 */
final class Hop {
  private static final Duration STUCK_DISK = Duration.ofSeconds(20);
  private static final Duration LOST_MEMBER = Duration.ofSeconds(15);
  private static final ByteBuffer NO_FRAMES = ByteBuffer.allocate(0);

  private final LocalWorker localWorker;
  private final ReplicateRequest place;
  private final Upstream upstream;
  private final BufferPool buffers;
  private final Acknowledger acknowledger;
  private final AwakeClock clock =
      new AwakeClock(Duration.ofNanos(2 * Acknowledger.TICK_NANOS), System.nanoTime());
  private final AtomicInteger looksSinceBytes = new AtomicInteger();
  private volatile boolean connecting = true;
  private volatile boolean inPayload;
  private volatile @Nullable Replica replica;
  private volatile @Nullable Downstream downstream;
  private long uplinkBusyUntil = System.nanoTime();
  private long diskWorkedAt;

  Hop(LocalWorker localWorker, ReplicateRequest place, Upstream upstream, BufferPool buffers) {
    this.localWorker = localWorker;
    this.place = place;
    this.upstream = upstream;
    this.buffers = buffers;
    acknowledger = new Acknowledger(upstream, localWorker.self().getName(), this::watchDisk);
  }

  /**
   * Runs the session up to its last ack, which the caller sends once the block can be lent again.
   * If it throws, the caller must fail the session.
   *
   * @return where the block ends, all of it synced here and downstream
   */
  long run(Rpc rpc, Replicas replicas) throws IOException, InterruptedException {
    acknowledger.start();
    try (Downstream next = connect(rpc);
        Replica copy = replicas.open(place.getBlock(), place.getOffset())) {
      replica = copy;
      WriteStep step;
      do {
        step = upstream.exchange().receive(WriteStep.parser());
        relay(step, copy, replicas.expectsSmallWrites());
      } while (!step.getLast());
      acknowledger.awaitLast();
      upstream.requireUnbroken();
      if (next != null) {
        next.finish();
      }
      replicas.noteSession(copy.end() - place.getOffset());
      replicas.rest(place.getBlock(), copy.end(), System.nanoTime());
      return copy.end();
    }
  }

  /**
   * Breaks the session off if others need its buffer, and the member before has vanished in the
   * middle of a payload. All its sessions end together, also those that still wait for a buffer.
   *
   * @param period the time since the last call
   */
  void endIfSenderIsLost(Rpc rpc, Duration period) {
    if (place.getHop() == 0 || !inPayload) {
      return;
    }
    String sender = place.getPipeline(place.getHop() - 1).getAddress();
    Duration silence = rpc.silence(sender, period.multipliedBy(looksSinceBytes.getAndIncrement()));
    if (silence.compareTo(LOST_MEMBER) >= 0 && buffers.isStuck()) {
      upstream.exchange().close();
    }
  }

  /** Ends the session, and takes the blame. What it has acknowledged stands. */
  void breakOff(String reason) {
    upstream.fail(localWorker.self().getName(), reason);
  }

  private @Nullable Downstream connect(Rpc rpc) throws RoostException {
    int next = place.getHop() + 1;
    if (next < place.getPipelineCount()) {
      downstream = Downstream.open(rpc, place.toBuilder().setHop(next).build(), upstream);
    }
    connecting = false;
    return downstream;
  }

  private void relay(WriteStep step, Replica copy, boolean leavesRoom)
      throws IOException, InterruptedException {
    upstream.requireUnbroken();
    long offset = copy.end();
    int bytes = upstream.exchange().payloadBytes();
    if (bytes > place.getCapacity() - offset) {
      throw new RoostException(
          ErrorCode.INVALID,
          "a step ran past the %d bytes that block %s holds"
              .formatted(place.getCapacity(), Frames.blockName(place.getBlock())));
    }
    boolean sync = step.getSync() || step.getLast();
    Downstream next = downstream;
    CompletableFuture<?> acked =
        sync && next != null
            ? next.expectAck(offset + bytes, step.getLast())
            : CompletableFuture.completedFuture(true);
    if (bytes == 0) {
      forward(step, NO_FRAMES);
    } else {
      relayPayload(step, copy);
      charge(copy, offset, bytes);
    }
    if (sync) {
      if (leavesRoom) {
        copy.pacer().awaitRoomToSync();
      }
      CompletableFuture<?> durable =
          CompletableFuture.allOf(copy.startSync(), copy.pacer().flush(), acked);
      acknowledger.add(
          new Acknowledger.SyncPoint(copy.end(), step.getLast(), durable, uplinkBusyUntil));
    }
  }

  /** Passes a payload on a buffer at a time. Only its last piece carries the step's flags. */
  private void relayPayload(WriteStep step, Replica copy) throws IOException, InterruptedException {
    Exchange exchange = upstream.exchange();
    looksSinceBytes.set(0);
    inPayload = true;
    ByteBuffer buffer = buffers.take();
    try {
      boolean lastPiece;
      do {
        exchange.readPayload(buffer);
        looksSinceBytes.set(0);
        lastPiece = exchange.payloadBytes() == 0;
        int good = FrameSource.goodBytes(buffer.flip(), place.getBlock(), copy.end());
        if (good == 0 || (lastPiece && good < buffer.limit())) {
          throw new RoostException(
              ErrorCode.CORRUPT,
              "it received a bad frame for block %s at byte %d"
                  .formatted(Frames.blockName(place.getBlock()), copy.end() + good));
        }
        ByteBuffer frames = buffer.slice(0, good);
        upstream.received(frames, copy.end());
        CompletableFuture<?> written = copy.startAppend(frames);
        try {
          forward(lastPiece ? step : WriteStep.getDefaultInstance(), frames);
        } finally {
          Disk.await(written);
        }
        buffer.position(good).compact();
      } while (!lastPiece);
    } finally {
      inPayload = false;
      buffers.giveBack(buffer);
    }
  }

  private void forward(WriteStep step, ByteBuffer frames) throws RoostException {
    Downstream next = downstream;
    if (next != null) {
      next.send(step, frames);
    }
  }

  /** Books this step and waits only for the one before, so that disks and uplinks overlap. */
  private void charge(Replica copy, long offset, int bytes) throws IOException {
    long previous = uplinkBusyUntil;
    Throttle throttle = localWorker.throttle();
    Downstream next = downstream;
    if (localWorker.isAcrossRacksFrom(upstream.rack())) {
      uplinkBusyUntil = Math.max(uplinkBusyUntil, throttle.bookReceive(Traffic.FOREGROUND, bytes));
    }
    if (next != null && localWorker.isAcrossRacksFrom(next.worker().getRack())) {
      uplinkBusyUntil = Math.max(uplinkBusyUntil, throttle.bookSend(Traffic.FOREGROUND, bytes));
    }
    copy.pacer().wrote(offset, bytes);
    Throttle.awaitTime(previous);
  }

  private void watchDisk() {
    long now = clock.advance(System.nanoTime());
    Replica copy = replica;
    if (connecting || (copy != null && !copy.madeNoProgress() && !localWorker.disk().isJammed())) {
      diskWorkedAt = now;
    } else if (now - diskWorkedAt >= STUCK_DISK.toNanos()) {
      breakOff("its disk hung for " + STUCK_DISK.toSeconds() + " s");
    }
  }
}
