package roost.runner.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.runner.attempt.SharedHeap.Tenant;

@Timeout(120)
class SharedHeapTest {
  private interface Step {
    void take() throws IOException;
  }

  private final SharedHeap heap = new SharedHeap(1000, 4);
  private final Progress progress = new Progress();
  private final Map<Long, Boolean> pinned = new ConcurrentHashMap<>();

  @Test
  void jobsThatFitTogetherShareWhatIsLeftByTheirAttempts() throws IOException {
    Tenant first = running(1, 0, 300);
    assertThat(first.spare()).isEqualTo(700);

    Tenant second = running(2, 0, 200);
    first.enter(progress);
    first.enter(progress);
    first.hold(100);

    assertThat(second.free()).isEqualTo(400);
    assertThat(first.spare()).isEqualTo(300);
    assertThat(second.spare()).isEqualTo(100);
  }

  @Test
  void aJobWithoutRoomLetsGoAndWaitsForTheOthersLastAttempt() throws Exception {
    Tenant first = running(1, 0, 600);
    Tenant second = running(2, 0, 0);
    FutureTask<Boolean> wait = waiting(second, () -> second.reserve(600, progress));
    first.enter(progress);
    first.leave();
    assertThat(pinned).containsEntry(1L, true).containsEntry(2L, false);

    first.leave();

    assertThat(wait.get()).isTrue();
    assertThat(pinned).containsEntry(1L, false).containsEntry(2L, true);
  }

  @Test
  void aHigherJobThatWaitsGoesBeforeTheOthersNextAttempt() throws Exception {
    Tenant low = running(1, 0, 600);
    Tenant high = running(2, 1, 0);
    FutureTask<Boolean> ofHigh = waiting(high, () -> high.reserve(600, progress));
    FutureTask<Boolean> ofLow = waiting(low, () -> low.enter(progress));

    low.leave();
    assertThat(ofHigh.get()).isTrue();
    assertThat(ofLow).isNotDone();
    high.leave();
    assertThat(ofLow.get()).isTrue();
  }

  @Test
  void aJobThatWantsMoreThanThereIsRunsAlone() throws IOException {
    assertThat(running(1, 0, 5000).spare()).isZero();
  }

  @Test
  void aJobThatReservesNothingNeverWaitsAndKeepsItsValues() throws IOException {
    var _ = running(1, 1, 1000);
    running(2, 0, 0).leave();
    assertThat(pinned).containsEntry(2L, true);
  }

  @Test
  void aStoppedAttemptEndsItsWaitAndHoldsUpNobody() throws Exception {
    Tenant later = running(2, 0, 600);
    Tenant earlier = running(1, 0, 0);
    Progress stopped = new Progress();
    FutureTask<Boolean> wait = waiting(earlier, () -> earlier.reserve(600, stopped));

    stopped.stop();

    assertThatThrownBy(wait::get).hasCauseInstanceOf(InterruptedIOException.class);
    later.enter(progress);
  }

  private Tenant running(long job, int rank, long bytes) throws IOException {
    Tenant tenant = heap.newTenant(job, rank, stay -> pinned.put(job, stay));
    tenant.enter(progress);
    tenant.reserve(bytes, progress);
    return tenant;
  }

  /** Returns once it waits. */
  private static FutureTask<Boolean> waiting(Tenant tenant, Step step) throws InterruptedException {
    CountDownLatch waits = new CountDownLatch(1);
    FutureTask<Boolean> end =
        new FutureTask<>(
            () -> {
              step.take();
              return true;
            });
    try (var _ = tenant.onWait(waits::countDown)) {
      Thread.ofPlatform().daemon().start(end);
      waits.await();
    }
    return end;
  }
}
