package roost.store.write;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.ReplicateRequest;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteAck;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Delivery;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/** The next member of a pipeline. Its failures, and those that it passes on, go upstream. */
final class Downstream implements AutoCloseable {
  private record Expected(long offset, boolean last, CompletableFuture<Boolean> acked) {}

  private final WorkerInfo worker;
  private final Exchange exchange;
  private final Upstream upstream;
  private final Queue<Expected> expected = new ConcurrentLinkedQueue<>();
  private final Delivery delivery = new Delivery();
  private volatile boolean done;

  private Downstream(WorkerInfo worker, Exchange exchange, Upstream upstream) {
    this.worker = worker;
    this.exchange = exchange;
    this.upstream = upstream;
  }

  static Downstream open(Rpc rpc, ReplicateRequest request, Upstream upstream)
      throws RoostException {
    String self = request.getPipeline(request.getHop() - 1).getName();
    WorkerInfo worker = request.getPipeline(request.getHop());
    try {
      Exchange exchange =
          rpc.open(worker.getAddress(), StoreMethods.REPLICATE, request, Rpc.SILENCE);
      Downstream downstream = new Downstream(worker, exchange, upstream);
      Thread.startVirtualThread(() -> downstream.listen(self));
      return downstream;
    } catch (RoostException e) {
      upstream.fail(
          worker.getName(), "the link to it from " + self + " is down. " + e.getMessage());
      throw e;
    }
  }

  WorkerInfo worker() {
    return worker;
  }

  /** Call before sending a step that asks for a sync. */
  CompletableFuture<?> expectAck(long offset, boolean last) {
    Expected ack = new Expected(offset, last, new CompletableFuture<>());
    expected.add(ack);
    return ack.acked();
  }

  void send(WriteStep step, ByteBuffer frames) throws RoostException {
    try {
      exchange.send(step, frames);
    } catch (RoostException e) {
      fail(worker.getName(), e.failure().getMessage());
      throw e;
    }
  }

  private void fail(String culprit, String reason) {
    upstream.fail(culprit, reason);
    close();
  }

  private void listen(String self) {
    try {
      while (!done) {
        WriteAck ack = exchange.receive(WriteAck.parser());
        if (!ack.getFailedWorker().isEmpty()) {
          fail(ack.getFailedWorker(), ack.getReason());
        } else if (!ack.getAlive()) {
          accept(ack);
        } else {
          delivery.judge(ack, exchange, self);
        }
      }
    } catch (RoostException e) {
      // After a close from this side, the hop itself names the cause.
      if (!done) {
        fail(worker.getName(), e.failure().getMessage());
      }
    }
  }

  private void accept(WriteAck ack) {
    Expected next = expected.poll();
    if (next == null || next.offset() != ack.getSyncedOffset()) {
      fail(worker.getName(), "it acknowledged byte " + ack.getSyncedOffset() + " out of turn");
      return;
    }
    if (next.last()) {
      done = true;
    }
    next.acked().complete(true);
  }

  /** Keeps the connection for another session, once the last ack is in. */
  void finish() {
    exchange.finish();
  }

  @Override
  public void close() {
    done = true;
    exchange.close();
  }
}
