package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Credential;
import roost.wire.access.Role;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FairGateTest {
  private static final Caller HEAVY = new Caller(Role.ANALYST, Credential.analyst("heavy"));
  private static final Caller LIGHT = new Caller(Role.ANALYST, Credential.analyst("light"));

  private final AtomicLong clock = new AtomicLong();
  private final FairGate gate = new FairGate(2, clock::get);

  @Test
  void oneOwnersQueueHoldsUpNobodyElse() throws Exception {
    FairGate.Seat first = gate.enter(HEAVY, false);
    FairGate.Seat second = gate.enter(HEAVY, false);
    CompletableFuture<FairGate.Seat> third = queueUp(HEAVY);

    FairGate.Seat light = gate.enter(LIGHT, false);
    first.close();

    // The two now share the seats, so the one that was freed is not hers.
    assertThat(third).isNotDone();
    light.close();
    second.close();
    assertThat(third.join()).isNotNull();
  }

  @Test
  void theExcessIsToldEverLaterTimesThatReleasedClientsTakeForAWait() throws Exception {
    fillWithASlowQueue();

    Failure first = refusal();
    Failure second = refusal();

    assertThat(first.getCode()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(first.getHeldBack()).isTrue();
    assertThat(first.getMessage()).contains("too many requests of heavy");
    assertThat(first.getRetryAfterMillis()).isGreaterThan(500);
    assertThat(second.getRetryAfterMillis()).isGreaterThan(first.getRetryAfterMillis());
    assertThat(gate.enter(LIGHT, false)).isNotNull();
  }

  @Test
  void requestsThatHangDoNotShutTheirOwnerOut() throws Exception {
    var _ = gate.enter(HEAVY, false);
    var _ = gate.enter(HEAVY, false);
    CompletableFuture<FairGate.Seat> third = queueUp(HEAVY);

    clock.addAndGet(FairGate.SEAT_LASTS.toNanos() + 1);

    assertThat(third.join()).isNotNull();
  }

  @Test
  void workThatHasBegunKeepsItsPlaceHoweverLongItWaits() throws Exception {
    List<FairGate.Seat> line = Stream.generate(() -> gate.queueToCompute(HEAVY)).limit(40).toList();

    for (int i = 0; i < line.size(); i++) {
      assertThat(line.get(i).await(Duration.ofDays(1))).isTrue();
      clock.addAndGet(Duration.ofSeconds(1).toNanos());
      line.get(i).close();
    }
  }

  /** It moves up once a second, and has three waiting at the end. */
  private void fillWithASlowQueue() throws Exception {
    FairGate.Seat older = gate.enter(HEAVY, false);
    FairGate.Seat newer = gate.enter(HEAVY, false);
    for (int turn = 0; turn < 30; turn++) {
      CompletableFuture<FairGate.Seat> next = queueUp(HEAVY);
      clock.addAndGet(Duration.ofSeconds(1).toNanos());
      older.close();
      older = newer;
      newer = next.join();
    }
    for (int i = 0; i < 3; i++) {
      assertThat(queueUp(HEAVY)).isNotDone();
    }
  }

  private Failure refusal() {
    return catchThrowableOfType(RoostException.class, () -> gate.enter(HEAVY, false)).failure();
  }

  private CompletableFuture<FairGate.Seat> queueUp(Caller caller) {
    CompletableFuture<FairGate.Seat> seat = new CompletableFuture<>();
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                seat.complete(gate.enter(caller, true));
              } catch (RoostException | InterruptedException e) {
                seat.completeExceptionally(e);
              }
            });
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    return seat;
  }
}
