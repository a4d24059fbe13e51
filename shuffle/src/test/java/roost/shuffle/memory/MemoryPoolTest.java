package roost.shuffle.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import roost.shuffle.memory.MemoryPool.Lease;

/** Of 3,200 bytes, 800 are reserved for batches, 300 for arrivals and 100 for small merges. */
@Timeout(120)
class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(3200);

  @Test
  void mergesLeaveTheReservesSoThatAllAddsUpToTheBudget() throws Exception {
    assertThat(pool.lease(Use.MERGES, 1, 1500).bytes()).isEqualTo(1500);
    assertThat(pool.lease(Use.MERGES, 1, 1500).bytes()).isEqualTo(500);
    assertThat(pool.tryLease(Use.MERGES, 1)).isNull();
    assertThat(pool.lease(Use.SMALL_MERGES, 1, 3200).bytes()).isEqualTo(100);
    assertThat(pool.lease(Use.ARRIVALS, 1, 3200).bytes()).isEqualTo(300);
    assertThat(pool.lease(Use.BATCHES, 1, 3200).bytes()).isEqualTo(800);
  }

  @Test
  void arrivalsBorrowWhatIsIdleAndBatchesDoNot() throws Exception {
    assertThat(pool.tryLease(Use.BATCHES, 700)).isNotNull();
    assertThat(pool.tryLease(Use.BATCHES, 101)).isNull();
    assertThat(pool.lease(Use.ARRIVALS, 1, 3200).bytes()).isEqualTo(2400);
    assertThat(pool.tryLease(Use.BATCHES, 100)).isNotNull();
  }

  @ParameterizedTest
  @EnumSource
  void whateverOthersHoldLeasesOfAnySizeAreLetInOneAtATime(Use use) throws Exception {
    for (Use other : Use.values()) {
      pool.empty(other).grow(other == use ? 0 : 3200);
    }
    try (Lease first = pool.tryLease(use, 64 << 20, Duration.ZERO)) {
      assertThat(first).isNotNull();
      assertThat(pool.tryLease(use, 64 << 20, Duration.ZERO)).isNull();
    }
    assertThat(pool.tryLease(use, 64 << 20, Duration.ZERO)).isNotNull();
  }

  @Test
  void arrivalsTooFewForARunDoNotKeepOutABatchThatIsLargerThanThePool() {
    pool.empty(Use.ARRIVALS).grow(300);
    assertThat(pool.tryLease(Use.ARRIVALS, 64 << 20)).isNotNull();
  }

  @Test
  void aLargeRequestCallsForRoomAndSmallOnesDoNotPassIt() throws Exception {
    CountDownLatch called = new CountDownLatch(1);
    pool.whenShort(called::countDown);
    Lease small = pool.lease(Use.MERGES, 10, 10);
    assertThat(pool.isShort()).isFalse();

    Future<Lease> large = start(() -> pool.lease(Use.MERGES, 5000, 5000));
    called.await();
    assertThat(pool.tryLease(Use.MERGES, 10)).isNull();
    assertThat(pool.tryLease(Use.MERGES, 10, Duration.ZERO)).isNull();
    small.close();
    assertThat(large.get().bytes()).isEqualTo(5000);
  }

  @Test
  void aCrowdOfAllUsesEndsAndLeavesNothingHeld() throws Exception {
    Use[] uses = Use.values();
    List<Future<Boolean>> crowd = new ArrayList<>();
    for (int seed = 0; seed < 16; seed++) {
      Random random = new Random(seed);
      crowd.add(
          start(
              () -> {
                for (int turn = 0; turn < 200; turn++) {
                  int least = random.nextInt(2000);
                  try (Lease lease =
                      pool.lease(uses[random.nextInt(uses.length)], least, 2L * least)) {
                    assertThat(lease.bytes()).isBetween((long) least, 2L * least);
                    LockSupport.parkNanos(1);
                  }
                }
                return true;
              }));
    }
    for (Future<Boolean> each : crowd) {
      each.get();
    }
    assertThat(uses).allMatch(use -> pool.held(use) == 0);
  }

  private static <T> Future<T> start(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }
}
