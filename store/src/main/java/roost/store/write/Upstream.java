package roost.store.write;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WriteAck;
import roost.wire.proto.WriteReceipt;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Exchange;

/** Answers the writer, or the member before this one. After a failure it says nothing more. */
final class Upstream {
  private static final Duration DRAIN_TIME = Duration.ofSeconds(10);

  private final Exchange exchange;
  private final String rack;
  private final @Nullable SessionReceipts receipts;
  private final ReentrantLock sending = new ReentrantLock();
  private final CompletableFuture<Boolean> over = new CompletableFuture<>();
  private volatile WriteAck failure = WriteAck.getDefaultInstance();

  /** For the member before this one, which needs no receipts. */
  Upstream(Exchange exchange, String rack) {
    this(exchange, rack, null);
  }

  Upstream(Exchange exchange, String rack, @Nullable SessionReceipts receipts) {
    this.receipts = receipts;
    this.exchange = exchange;
    this.rack = rack;
  }

  Exchange exchange() {
    return exchange;
  }

  String rack() {
    return rack;
  }

  /** Takes the frames that it has sent, once they are verified. */
  void received(ByteBuffer frames, long offset) throws RoostException {
    if (receipts != null) {
      receipts.note(frames, offset);
    }
  }

  void acknowledge(long offset) {
    send(
        WriteAck.newBuilder()
            .setSyncedOffset(offset)
            .setReceipt(
                receipts == null ? WriteReceipt.getDefaultInstance() : receipts.upTo(offset))
            .build());
  }

  void showLife() {
    send(
        WriteAck.newBuilder()
            .setAlive(true)
            .setWaitedMillis(exchange.waitForBytes().toMillis())
            .setReceivedBytes(exchange.bytesReceived())
            .build());
  }

  /** Ends the session and names the culprit. Only the first failure counts: the rest follow it. */
  void fail(String worker, String reason) {
    send(WriteAck.newBuilder().setFailedWorker(worker).setReason(reason).build());
  }

  /** Completes when the session has failed, or the sender is gone. */
  CompletableFuture<?> over() {
    return over;
  }

  /** The member that was blamed, or an empty string. */
  String culprit() {
    return failure.getFailedWorker();
  }

  String cause() {
    return culprit().isEmpty() ? "the sender went away" : culprit() + ": " + failure.getReason();
  }

  void requireUnbroken() throws RoostException {
    if (over.isDone()) {
      throw new RoostException(ErrorCode.CONNECTION_LOST, "The write session is over");
    }
  }

  /**
   * Discards what the sender still sends, until it hangs up. Closing first would reset the
   * connection, and the sender would blame this worker without having read the culprit's name.
   */
  void drain() {
    exchange.timeout(DRAIN_TIME);
    long start = System.nanoTime();
    ByteBuffer waste = ByteBuffer.allocate(16 << 10);
    try {
      while (System.nanoTime() - start < DRAIN_TIME.toNanos()) {
        while (exchange.payloadBytes() > 0) {
          exchange.readPayload(waste.clear());
        }
        exchange.receive(WriteStep.parser());
      }
    } catch (RoostException ignored) {
      // The sender has hung up, which is what this waits for.
    }
  }

  private void send(WriteAck ack) {
    sending.lock();
    try {
      if (over.isDone()) {
        return;
      }
      if (!ack.getFailedWorker().isEmpty()) {
        failure = ack;
        over.complete(true);
      }
      exchange.send(ack);
    } catch (RoostException gone) {
      over.complete(true);
    } finally {
      sending.unlock();
    }
  }
}
