package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.access.Security;
import roost.wire.access.Tls;

@Timeout(60)
class CrowdTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aFewCallersMayAlwaysTryANodeAndThousandsTakeTurns() {
    assertThat(trialsInAMinute(8)).isEqualTo(8 * 60);
    assertThat(trialsInAMinute(2000)).isBetween(600L, 700L);
  }

  private static long trialsInAMinute(int pingsPerSecond) {
    Crowd crowd = new Crowd();
    return LongStream.range(0, 60L * pingsPerSecond)
        .filter(ping -> !crowd.join(ping * SECOND / pingsPerSecond))
        .count();
  }

  @Test
  void callersHearOfTheCrowdInAnswersThatStillShowLife() throws Exception {
    Security node = new Security(EchoServer.SECRET, Tls.OFF, List.of());
    try (EchoServer server = new EchoServer(node)) {
      List<Pinger> callers =
          Stream.generate(() -> new Pinger(node.credential(), () -> {})).limit(60).toList();
      while (callers.stream().noneMatch(caller -> caller.isCrowded(Watchdog.now()))) {
        callers.forEach(caller -> caller.ask(Addresses.resolve(server.address())));
        Thread.sleep(20);
      }
    }
    byte[] nonce = Nonces.next();
    var pong = Ping.answer(Ping.ask(node.credential(), nonce, 7), node, () -> true).orElseThrow();
    assertThat(Ping.askedAt(pong, node.credential(), nonce)).hasValue(7);
  }
}
