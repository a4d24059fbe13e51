package roost.throttle;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.proto.Traffic.FOREGROUND;
import static roost.wire.proto.Traffic.REPAIR;

import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.wire.Priorities;
import roost.wire.proto.Priority;
import roost.wire.proto.Traffic;

/** Two queues on one memory stand for a worker and its runner. */
class DiskQueueTest {
  private static final int MIB = 1 << 20;

  private final DiskTurns turns =
      new DiskTurns(
          ByteBuffer.allocateDirect(DiskTurns.LANE_BYTES),
          ByteBuffer.allocateDirect(DiskTurns.SHARES_BYTES));
  private final DiskQueue worker = new DiskQueue(turns);
  private final DiskQueue runner = new DiskQueue(turns);

  /** A disk so slow that no lease runs out, however busy the machine is. */
  @BeforeEach
  void slowDisk() {
    turns.reset(1e6);
  }

  @Test
  void allRequestsAreServedAndOneAtATime() throws Exception {
    AtomicInteger onDisk = new AtomicInteger();
    AtomicInteger overlaps = new AtomicInteger();
    List<CompletableFuture<?>> streams = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      DiskQueue queue = i % 2 == 0 ? worker : runner;
      Traffic traffic = i % 3 == 0 ? REPAIR : FOREGROUND;
      FileWork stream =
          () -> {
            for (int request = 0; request < 50; request++) {
              long lease = queue.enter(traffic, MIB);
              overlaps.addAndGet(onDisk.getAndIncrement());
              Throttle.awaitTime(System.nanoTime() + 100_000);
              onDisk.decrementAndGet();
              queue.leave(lease, traffic, 0, 100_000);
            }
          };
      streams.add(stream.startOn(Thread::startVirtualThread));
    }
    CompletableFuture.allOf(streams.toArray(CompletableFuture[]::new)).get(2, MINUTES);
    assertThat(overlaps).hasValue(0);
  }

  @Test
  void requestsAreServedByTheirJobsPriority() throws Exception {
    long lease = worker.enter(FOREGROUND, MIB);
    List<Priority> served = new CopyOnWriteArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (Priority priority : List.of(Priority.LOW, Priority.NORMAL, Priority.HIGH)) {
      FileWork request =
          () -> {
            long own = worker.enter(FOREGROUND, MIB);
            served.add(priority);
            worker.leave(own, FOREGROUND, 0, 1);
          };
      try (var _ = Priorities.assume(priority)) {
        var _ =
            request.startOn(
                Priorities.carriedTo(work -> threads.add(Thread.ofPlatform().start(work))));
      }
    }
    while (threads.stream()
        .map(LockSupport::getBlocker)
        .anyMatch(on -> !(on instanceof Condition))) {
      LockSupport.parkNanos(100_000);
    }

    worker.leave(lease, FOREGROUND, 0, 1);
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(served).containsExactly(Priority.HIGH, Priority.NORMAL, Priority.LOW);
  }

  @Test
  void anInterruptEndsAWaitAndLeavesTheQueueInOrder() throws Exception {
    long lease = worker.enter(FOREGROUND, MIB);
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> runner.enter(FOREGROUND, MIB))
        .isInstanceOf(InterruptedIOException.class);
    assertThat(Thread.interrupted()).isTrue();

    worker.leave(lease, FOREGROUND, 0, 1);
    assertThat(runner.enter(FOREGROUND, MIB)).isNotEqualTo(DiskTurns.FREE);
  }
}
