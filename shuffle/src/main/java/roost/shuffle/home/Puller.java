package roost.shuffle.home;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.streams.Uplink;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.CopyPull;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Pull;
import roost.wire.proto.Pulled;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/** Makes a worker's pulls, a few at a time whatever the number of jobs. Thread-safe. */
public final class Puller {
  private static final Logger LOG = LoggerFactory.getLogger(Puller.class);

  /** For a source that shows life, and waits for its disk or its uplink. */
  private static final Duration LONGEST_STALL = Duration.ofMinutes(1);

  private static final Duration RECHECK = Duration.ofSeconds(1);

  private static final Duration COPY_RETRY = Duration.ofMillis(50);

  /** What came of a pull. */
  record Outcome(boolean answered, long bytes) {}

  private final Rpc rpc;
  private final String rack;
  private final HomeMemory memory;
  private final Semaphore lanes = new Semaphore(PullPlan.LANES, true);

  public Puller(Rpc rpc, String rack, HomeMemory memory) {
    this.rpc = rpc;
    this.rack = rack;
    this.memory = memory;
  }

  /**
   * Waits for room and a lane, gives the mate and then the lot what the source sends, and passes
   * each message on.
   */
  Outcome pull(
      long job,
      Lot lot,
      PullPlan.Order order,
      WorkerInfo source,
      Supplier<Optional<WorkerInfo>> mate,
      Uplink uplink,
      Consumer<Pulled> messages)
      throws InterruptedException {
    if (!memory.awaitRoom(RECHECK)) {
      return new Outcome(true, 0);
    }
    if (!order.probe()) {
      lanes.acquire();
    }
    Pull request =
        Pull.newBuilder()
            .setJob(job)
            .setRack(rack)
            .addAllPartitions(lot.partitions())
            .setLimit(memory.pullBytes())
            .addAllWanted(order.wanted())
            .setCursor(order.cursor())
            .build();
    try (Exchange exchange =
        rpc.open(source.getAddress(), ShuffleMethods.PULL, request, Rpc.SILENCE)) {
      exchange.timeout(Rpc.SILENCE, LONGEST_STALL);
      Delivery delivery = Delivery.receive(exchange, uplink, source.getRack());
      if (!delivery.isEmpty()) {
        CopyPull.Builder copy =
            CopyPull.newBuilder()
                .setJob(job)
                .addAllPartitions(request.getPartitionsList())
                .setSource(source.getName())
                .setByName(!order.wanted().isEmpty());
        copy(copy.build(), delivery, mate);
      }
      delivery.giveTo(lot, source.getName());
      delivery.messages().forEach(messages);
      if (delivery.hasBatches()) {
        exchange.send(Empty.getDefaultInstance());
      }
      exchange.finish();
      long bytes = delivery.bytes();
      return new Outcome(
          true, delivery.wasCutShort() ? Math.max(bytes, request.getLimit()) : bytes);
    } catch (RoostException e) {
      LOG.debug("Job {}: a pull from {} failed: {}", job, source.getName(), e.getMessage());
      return new Outcome(false, 0);
    } finally {
      if (!order.probe()) {
        lanes.release();
      }
    }
  }

  /** Tries until the mate has it, or the scheduler has taken the mate away. */
  private void copy(CopyPull request, Delivery delivery, Supplier<Optional<WorkerInfo>> mate)
      throws InterruptedException {
    for (Optional<WorkerInfo> to = mate.get(); to.isPresent(); to = mate.get()) {
      try (Exchange exchange =
          rpc.open(to.get().getAddress(), ShuffleMethods.COPY, request, Rpc.SILENCE)) {
        exchange.timeout(Rpc.SILENCE, LONGEST_STALL);
        delivery.sendTo(exchange);
        exchange.receive(Empty.parser());
        exchange.finish();
        return;
      } catch (RoostException e) {
        LOG.debug("Job {}: a copy to the mate failed: {}", request.getJob(), e.getMessage());
        Thread.sleep(COPY_RETRY);
      }
    }
  }

  /** As a mate, takes what a home passes on, once there is room. */
  Delivery receiveCopy(Exchange home, Uplink uplink) throws RoostException, InterruptedException {
    if (!memory.awaitRoom(LONGEST_STALL)) {
      throw new RoostException(ErrorCode.UNAVAILABLE, "The mate has no room for the copy");
    }
    return Delivery.receive(home, uplink, rack);
  }
}
