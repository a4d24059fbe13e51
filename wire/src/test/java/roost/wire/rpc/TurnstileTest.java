package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TurnstileTest {
  private final Turnstile turnstile = new Turnstile(1);
  private final List<String> served = new CopyOnWriteArrayList<>();

  @Test
  void thoseThatFindItTakenWaitAndTheLatestGoesFirst() throws InterruptedException {
    List<Thread> callers = new ArrayList<>();
    turnstile.pass(
        Rank.CLIENT,
        () -> {
          List.of("a", "b", "c").forEach(name -> callers.add(queueUp(name, Rank.CLIENT)));
          assertThat(served).isEmpty();
        });
    for (Thread caller : callers) {
      caller.join();
    }

    assertThat(served).containsExactly("c", "b", "a");
  }

  @Test
  void nodesAndAdminsGoBeforeLaterClients() throws InterruptedException {
    List<Thread> callers = new ArrayList<>();
    turnstile.pass(
        Rank.CLIENT,
        () -> List.of(Rank.values()).forEach(rank -> callers.add(queueUp(rank.name(), rank))));
    for (Thread caller : callers) {
      caller.join();
    }

    assertThat(served).containsExactly("NODE", "ADMIN", "CLIENT");
  }

  @Test
  void workThatFailsFreesItsPlace() {
    assertThatThrownBy(() -> turnstile.pass(Rank.CLIENT, served::removeFirst)).isNotNull();

    turnstile.pass(Rank.CLIENT, () -> served.add("next"));

    assertThat(served).containsExactly("next");
  }

  private Thread queueUp(String name, Rank rank) {
    Thread caller = Thread.ofPlatform().start(() -> turnstile.pass(rank, () -> served.add(name)));
    while (caller.isAlive() && caller.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return caller;
  }
}
