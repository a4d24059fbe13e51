package roost.client.write;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Pause;
import roost.wire.RackBudget;
import roost.wire.RoostException;
import roost.wire.Threads;
import roost.wire.proto.Traffic;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteAck;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteReceipt;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Delivery;
import roost.wire.rpc.Exchange;

/**
 * One loan of an open block. The writer's thread sends, a second thread takes the head's answers,
 * and {@link Pipelines} looks in now and then. The monitor guards what they share.
 */
final class WriteSession {
  private static final long SYNC_EVERY_BYTES = 7 << 19;
  private static final Duration VERDICT_WAIT = Duration.ofMillis(200);
  private static final WriteStep PLAIN = WriteStep.getDefaultInstance();
  private static final WriteStep SYNC = WriteStep.newBuilder().setSync(true).build();
  private static final WriteStep LAST = WriteStep.newBuilder().setLast(true).build();

  private final Exchange exchange;
  private final WorkerInfo head;
  private final List<String> avoided;
  private final String ownRack;
  private final RackBudget throttle;
  private final long startNanos = System.nanoTime();
  private final ReentrantLock sending = new ReentrantLock();
  private final Thread listener = Threads.unstarted(this::listen);
  private volatile WriteGrant grant = WriteGrant.getDefaultInstance();
  private long sentOffset;
  private long syncAskedOffset;
  private long syncedOffset;
  private List<WriteReceipt> receipts = new ArrayList<>();
  private int syncsPending;
  private boolean lastSent;
  private @Nullable BrokenPipeline broken;

  WriteSession(
      Exchange exchange,
      WorkerInfo head,
      List<String> avoided,
      String ownRack,
      RackBudget throttle) {
    this.avoided = avoided;
    this.exchange = exchange;
    this.head = head;
    this.ownRack = ownRack;
    this.throttle = throttle;
  }

  void awaitGrant() throws RoostException {
    WriteGrant granted = exchange.receive(WriteGrant.parser());
    synchronized (this) {
      sentOffset = granted.getOffset();
      syncAskedOffset = sentOffset;
      syncedOffset = sentOffset;
    }
    grant = granted;
    listener.start();
  }

  WorkerInfo head() {
    return head;
  }

  /** As far as they are known. */
  List<WorkerInfo> members() {
    return isGranted() ? grant.getPipelineList() : List.of(head);
  }

  /** The workers that had lately failed the writer when it began. */
  List<String> avoided() {
    return avoided;
  }

  long block() {
    return grant.getBlock();
  }

  long capacity() {
    return grant.getCapacity();
  }

  boolean isGranted() {
    return grant.getPipelineCount() > 0;
  }

  Duration age() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  int rackCrossings() {
    int crossings = 0;
    String rack = ownRack;
    for (WorkerInfo worker : grant.getPipelineList()) {
      crossings += RackBudget.crossesRacks(rack, worker.getRack()) ? 1 : 0;
      rack = worker.getRack();
    }
    return crossings;
  }

  long sentOffset() {
    return sentOffset;
  }

  /** Those that have come since the last call, in order. */
  synchronized List<WriteReceipt> takeReceipts() {
    List<WriteReceipt> taken = receipts;
    receipts = new ArrayList<>();
    return taken;
  }

  synchronized boolean isOver() {
    return broken != null || (lastSent && syncsPending == 0);
  }

  void send(ByteBuffer frames) throws IOException, BrokenPipeline {
    boolean sync = sentOffset + frames.remaining() - syncAskedOffset >= SYNC_EVERY_BYTES;
    sendFrames(sync ? SYNC : PLAIN, frames);
    if (sync) {
      syncAskedOffset = sentOffset;
    }
  }

  /** Sends the last frames, and waits until all are synced. */
  void end(ByteBuffer frames) throws IOException, BrokenPipeline {
    sendFrames(LAST, frames);
    synchronized (this) {
      await(() -> syncsPending == 0);
      if (syncedOffset != sentOffset) {
        throw new BrokenPipeline(
            head.getName(), "it synced up to byte " + syncedOffset + " of " + sentOffset);
      }
    }
  }

  /** Asks for a sync of all that was sent, unless it has. */
  void askForSync() throws IOException, BrokenPipeline {
    if (syncAskedOffset < sentOffset) {
      sendFrames(SYNC, ByteBuffer.allocate(0));
      syncAskedOffset = sentOffset;
    }
  }

  /** The same without waiting for the socket. */
  void askForSyncSoon() {
    if (syncAskedOffset < sentOffset) {
      syncAskedOffset = sentOffset;
      stepSoon(SYNC);
    }
  }

  synchronized void awaitSyncPast(long offset) throws InterruptedIOException, BrokenPipeline {
    await(() -> syncedOffset > offset);
  }

  /** Shows the head that a writer with nothing to send is alive. */
  void keepAlive() {
    if (sending.tryLock()) {
      try {
        step(PLAIN, ByteBuffer.allocate(0));
      } catch (RoostException ignored) {
        // The link is closed, so the listener reports it.
      } finally {
        sending.unlock();
      }
    }
  }

  /** Gives the block back without waiting. Hanging up would seal it for the other writers. */
  void leave() {
    stepSoon(LAST);
  }

  private void stepSoon(WriteStep step) {
    Threads.start(
        () -> {
          try {
            step(step, ByteBuffer.allocate(0));
          } catch (RoostException e) {
            breakOff(new BrokenPipeline(head.getName(), e.getMessage()));
          }
        });
  }

  /** Ends the session. The first reason stands. */
  synchronized BrokenPipeline breakOff(BrokenPipeline reason) {
    if (broken == null) {
      broken = reason;
    }
    exchange.close();
    notifyAll();
    return broken;
  }

  private void sendFrames(WriteStep step, ByteBuffer frames) throws IOException, BrokenPipeline {
    if (RackBudget.crossesRacks(ownRack, head.getRack())) {
      throttle.sendAcrossRacks(Traffic.FOREGROUND, frames.remaining());
    }
    try {
      // First, since a send that fails may have delivered some.
      sentOffset += frames.remaining();
      step(step, frames);
    } catch (RoostException e) {
      try {
        // The head may have named the worker that is really to blame.
        listener.join(VERDICT_WAIT.toMillis());
      } catch (InterruptedException interrupt) {
        throw Pause.interrupted();
      }
      Pause.failIfInterrupted();
      throw breakOff(new BrokenPipeline(head.getName(), e.getMessage()));
    }
  }

  private void step(WriteStep step, ByteBuffer frames) throws RoostException {
    sending.lock();
    try {
      synchronized (this) {
        if (lastSent) {
          return;
        }
        lastSent = step.getLast();
        syncsPending += step.getSync() || step.getLast() ? 1 : 0;
      }
      exchange.send(step, frames);
    } finally {
      sending.unlock();
    }
  }

  private synchronized void await(BooleanSupplier answered)
      throws InterruptedIOException, BrokenPipeline {
    try {
      while (!answered.getAsBoolean()) {
        if (broken != null) {
          throw broken;
        }
        wait();
      }
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }

  private void listen() {
    Delivery delivery = new Delivery();
    try {
      while (!isOver()) {
        WriteAck ack = exchange.receive(WriteAck.parser());
        if (!ack.getFailedWorker().isEmpty()) {
          breakOff(new BrokenPipeline(ack.getFailedWorker(), ack.getReason()));
        } else if (ack.getLate()) {
          breakOff(new BrokenPipeline());
        } else if (!ack.getAlive()) {
          acknowledge(ack);
        } else {
          delivery.judge(ack, exchange, "the writer");
        }
      }
    } catch (RoostException e) {
      breakOff(new BrokenPipeline(head.getName(), e.getMessage()));
    }
  }

  private synchronized void acknowledge(WriteAck ack) {
    syncedOffset = ack.getSyncedOffset();
    receipts.add(ack.getReceipt());
    if (--syncsPending == 0 && lastSent) {
      exchange.finish();
    }
    notifyAll();
  }
}
