package roost.store;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;

/** Reports to the metadata leader each second, and sooner when there is news. Touches no disk. */
final class Heartbeats {
  private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Short, so that a new leader hears from this worker before it takes it for silent. */
  private static final Duration TIMEOUT = Duration.ofMillis(1500);

  /** Gathers a burst of news into one heartbeat. */
  private static final Duration SHORTEST_GAP = Duration.ofMillis(20);

  private final MetaClient meta;
  private final Supplier<Heartbeat> report;
  private final Consumer<HeartbeatReply> onReply;
  private final Semaphore news = new Semaphore(0);
  private final CompletableFuture<RoostException> fenced = new CompletableFuture<>();

  Heartbeats(MetaClient meta, Supplier<Heartbeat> report, Consumer<HeartbeatReply> onReply) {
    this.meta = meta;
    this.report = report;
    this.onReply = onReply;
  }

  CompletableFuture<RoostException> fenced() {
    return fenced;
  }

  void hurry() {
    news.release();
  }

  /** Sends one heartbeat, which is made afresh for each member that it tries. */
  void beat() {
    try {
      HeartbeatReply reply = meta.retry(this::send);
      reply.getToCheckList().forEach(meta.rpc()::check);
      onReply.accept(reply);
    } catch (IOException e) {
      if (e instanceof RoostException refusal && refusal.code() == ErrorCode.FENCED) {
        LOG.error("Another process has taken this worker's name: {}", e.getMessage());
        fenced.complete(refusal);
      } else if (!Thread.currentThread().isInterrupted()) {
        LOG.warn("A heartbeat failed: {}", e.getMessage());
      }
    }
  }

  private HeartbeatReply send(String member) throws RoostException {
    List<String> lost = meta.rpc().outOfReach();
    Heartbeat beat =
        report.get().toBuilder()
            .addAllOutOfReach(lost)
            .setWhyOutOfReach(lost.isEmpty() ? "" : meta.rpc().obstacle(lost.getFirst()))
            .addAllSmallPacketsOnly(lost.stream().filter(meta.rpc()::hasSmallPacketsOnly).toList())
            .build();
    return meta.rpc().call(member, MetaMethods.HEARTBEAT, beat, TIMEOUT);
  }

  /** Beats until the worker is fenced or the thread is interrupted. */
  void run() {
    try {
      while (!fenced.isDone()) {
        Thread.sleep(SHORTEST_GAP);
        var _ = news.tryAcquire(INTERVAL.minus(SHORTEST_GAP).toNanos(), TimeUnit.NANOSECONDS);
        news.drainPermits();
        beat();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
