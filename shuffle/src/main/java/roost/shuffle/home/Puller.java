package roost.shuffle.home;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.records.Batch;
import roost.shuffle.streams.Payloads;
import roost.shuffle.streams.Uplink;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.BatchIndex;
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

  /** Well within what a source allows a home that has stopped reading. */
  private static final Duration PATIENCE_FOR_ROOM = Duration.ofSeconds(10);

  /** What came of a pull. */
  record Outcome(boolean answered, long bytes) {}

  private final Rpc rpc;
  private final String rack;
  private final HomeMemory memory;
  private final Semaphore lanes = new Semaphore(PullPlan.LANES * PullPlan.NARROW_PER_LANE, true);

  public Puller(Rpc rpc, String rack, HomeMemory memory) {
    this.rpc = rpc;
    this.rack = rack;
    this.memory = memory;
  }

  /** Waits for room and a lane, gives the lot what the source sends, and passes each message on. */
  Outcome pull(
      long job,
      Lot lot,
      PullPlan.Order order,
      List<ByteString> keyRanges,
      WorkerInfo source,
      Uplink uplink,
      Consumer<Pulled> messages)
      throws InterruptedException {
    if (!memory.awaitRoom(RECHECK)) {
      return new Outcome(true, 0);
    }
    int width = order.narrow() ? 1 : PullPlan.NARROW_PER_LANE;
    if (!order.probe()) {
      lanes.acquire(width);
    }
    Pull request =
        Pull.newBuilder()
            .setJob(job)
            .setRack(rack)
            .addAllPartitions(lot.partitions())
            .setLimit(memory.pullBytes() / PullPlan.NARROW_PER_LANE * width)
            .addAllWanted(order.wanted())
            .setCursor(order.cursor())
            .addAllKeyRanges(keyRanges)
            .build();
    long bytes = 0;
    try (Exchange exchange =
        rpc.open(source.getAddress(), ShuffleMethods.PULL, request, Rpc.SILENCE)) {
      exchange.timeout(Rpc.SILENCE, LONGEST_STALL);
      Pulled message;
      do {
        message = exchange.receive(Pulled.parser());
        acceptEmptyBatches(lot, source, message);
        if (message.hasSlices()) {
          try (HomeMemory.Lease room =
              memory.admit(Lot.weight(message.getSlices()), PATIENCE_FOR_ROOM)) {
            if (room == null) {
              return new Outcome(true, request.getLimit());
            }
            byte[] slices = Payloads.receive(exchange, Batch.bytesOf(message.getSlices()));
            uplink.received(source.getRack(), slices.length);
            Batch batch =
                new Batch(message.getOutput(), message.getBatch(), message.getSlices(), slices);
            batch.verify();
            lot.accept(source.getName(), batch);
            bytes += slices.length;
          }
        } else if (message.hasEnd()) {
          lot.acceptEnd(source.getName(), message.getOutput(), message.getEnd());
        }
        messages.accept(message);
      } while (!message.hasLast());
      exchange.finish();
      return new Outcome(true, message.getLast() ? Math.max(bytes, request.getLimit()) : bytes);
    } catch (RoostException e) {
      LOG.debug("Job {}: a pull from {} failed: {}", job, source.getName(), e.getMessage());
      // With NOT_FOUND the source has dropped a damaged output, and will say so when asked again.
      return new Outcome(bytes > 0 || e.code() == ErrorCode.NOT_FOUND, bytes);
    } finally {
      if (!order.probe()) {
        lanes.release(width);
      }
    }
  }

  private static void acceptEmptyBatches(Lot lot, WorkerInfo source, Pulled message) {
    int next = message.hasEnd() ? message.getEnd().getBatches() : message.getBatch();
    for (int number = next - message.getEmptyBefore(); number < next; number++) {
      lot.accept(
          source.getName(),
          new Batch(message.getOutput(), number, BatchIndex.getDefaultInstance(), new byte[0]));
    }
  }
}
