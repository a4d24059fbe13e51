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
        () -> {
          List.of("a", "b", "c").forEach(name -> callers.add(queueUp(name)));
          assertThat(served).isEmpty();
        });
    for (Thread caller : callers) {
      caller.join();
    }

    assertThat(served).containsExactly("c", "b", "a");
  }

  @Test
  void workThatFailsFreesItsPlace() {
    assertThatThrownBy(() -> turnstile.pass(served::removeFirst)).isNotNull();

    turnstile.pass(() -> served.add("next"));

    assertThat(served).containsExactly("next");
  }

  private Thread queueUp(String name) {
    Thread caller = Thread.ofPlatform().start(() -> turnstile.pass(() -> served.add(name)));
    while (caller.isAlive() && caller.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return caller;
  }
}
