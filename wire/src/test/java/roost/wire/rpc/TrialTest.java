package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.echo;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.testing.KnownBug;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.Counter;

@Timeout(60)
class TrialTest {
  private static final Security PLAIN = new Security(SECRET, Tls.OFF, List.of());

  private final CompletableFuture<Boolean> mended = new CompletableFuture<>();
  private EchoServer server;

  @BeforeEach
  void start() throws IOException {
    server = new EchoServer(PLAIN);
  }

  @AfterEach
  void stop() throws IOException {
    mended.complete(true);
    server.close();
  }

  @Test
  void aPathThatCarriesOnlyGreetingsIsOutOfReachUntilItIsMended() throws Exception {
    try (Rpc rpc = new Rpc(PLAIN);
        Wiretap path = pathThatHoldsAnswers()) {
      while (!rpc.hasSmallPacketsOnly(path.address())) {
        rpc.check(path.address());
        Thread.sleep(20);
      }
      assertThat(rpc.outOfReach()).containsExactly(path.address());
      assertThatThrownBy(() -> echo(rpc, path.address())).hasMessageContaining("Check the MTU");

      // Longer than a node that is out of reach gets.
      mended.completeOnTimeout(true, 2, TimeUnit.SECONDS);
      try (Exchange own = rpc.openToParent(path.address(), EchoServer.ECHO, EchoServer.WORDS)) {
        assertThat(own.receive(Counter.parser())).isEqualTo(EchoServer.WORDS);
      }
      while (!rpc.outOfReach().isEmpty()) {
        Thread.sleep(20);
      }
      echo(rpc, path.address());
    }
  }

  @Test
  void aServerKnowsThatItsConnectionsGetTheirTurns() throws Exception {
    assertThat(server.hasReadLately()).isFalse();
    try (Rpc rpc = new Rpc(PLAIN)) {
      // A read before the clock's first tick doesn't count.
      while (!server.hasReadLately()) {
        echo(rpc, server.address());
      }
    }
  }

  @Test
  void anEchoNeedsTheKey() throws Exception {
    assertThat(verdictOn(server.address(), PLAIN.credential())).isEqualTo(Trial.Verdict.SOUND);
    assertThat(verdictOn(server.address(), Credential.parse("guess")))
        .isEqualTo(Trial.Verdict.NONE);
  }

  @Test
  void aNodeThatIsSlowToGreetIsSound() throws Exception {
    mended.completeOnTimeout(true, 5, TimeUnit.SECONDS);
    try (Wiretap busy = new Wiretap(server.address(), (_, _, value) -> onceMended(value))) {
      Peer node = new Peer(busy.address(), PLAIN.credential());
      Watchdog.Watched pings = _ -> node.heard();
      Watchdog.watch(pings);

      assertThat(new Trial(node, PLAIN.credential()).run()).isEqualTo(Trial.Verdict.SOUND);
      Watchdog.forget(pings);
    }
  }

  @Test
  void aNodeThatGreetsAtOnceButIsSlowToReadIsSound() throws Exception {
    mended.completeOnTimeout(true, 20, TimeUnit.SECONDS);

    assertThat(verdictOnALateReader()).isEqualTo(Trial.Verdict.SOUND);
  }

  /** After a node's pause, its old pings' answers make every round trip seem late. */
  @Test
  void triesThatNobodyAnswersWaitForALateNetworkTogether() throws Exception {
    try (ServerSocket full = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var _ = new Socket(full.getInetAddress(), full.getLocalPort());
        var _ = new Socket(full.getInetAddress(), full.getLocalPort())) {
      Peer node = new Peer("127.0.0.1:" + full.getLocalPort(), PLAIN.credential());
      Watchdog.Watched pings = _ -> node.heard();
      Watchdog.watch(pings);
      AtomicInteger waits = new AtomicInteger();

      Trial.Verdict verdict = new Trial(node, PLAIN.credential(), waits::incrementAndGet).run();
      Watchdog.forget(pings);

      assertThat(verdict).isEqualTo(Trial.Verdict.NO_CONNECTIONS);
      assertThat(waits).hasValue(1);
    }
  }

  private Trial.Verdict verdictOnALateReader() throws Exception {
    try (ServerSocketChannel port =
        ServerSocketChannel.open().bind(Addresses.resolve("127.0.0.1:0"))) {
      Thread.startVirtualThread(() -> greetAndReadLate(port));
      Peer node = new Peer("127.0.0.1:" + port.socket().getLocalPort(), PLAIN.credential());
      Watchdog.Watched pings = _ -> node.heard();
      Watchdog.watch(pings);
      try {
        return new Trial(node, PLAIN.credential()).run();
      } finally {
        Watchdog.forget(pings);
      }
    }
  }

  private void greetAndReadLate(ServerSocketChannel port) {
    try (Link link = new Link(port.accept(), "caller", Duration.ofSeconds(30))) {
      Thread.startVirtualThread(() -> greetAndReadLate(port));
      link.write(Greeting.beforeEcho().bytes());
      mended.join();
      var _ = Greeting.read(link);
      Echo.answer(link, PLAIN);
    } catch (IOException ignored) {
      // The trial is over.
    }
  }

  @Test
  @KnownBug("A path that takes connections and returns nothing looks like a busy node")
  void aBrokenProxyCostsLittleMoreThanASilence() throws Exception {
    Duration silence = Duration.ofMillis(300);
    try (Wiretap broken = new Wiretap(server.address(), (_, _, value) -> onceMended(value))) {
      Peer node = new Peer(broken.address(), PLAIN.credential());
      Watchdog.Watched pings = _ -> node.heard();
      Watchdog.watch(pings);
      long start = Watchdog.now();
      try (Link link = Link.connect(node, silence)) {
        assertThatThrownBy(() -> Greeting.read(link)).hasMessageContaining("no answer in time");
      } finally {
        Watchdog.forget(pings);
      }

      assertThat(Duration.ofNanos(Watchdog.now() - start)).isLessThan(silence.multipliedBy(8));
    }
  }

  private static Trial.Verdict verdictOn(String address, Credential caller)
      throws InterruptedException {
    return new Trial(new Peer(address, caller), caller).run();
  }

  private Wiretap pathThatHoldsAnswers() throws IOException {
    return new Wiretap(
        server.address(),
        (toServer, at, value) -> toServer || at < Greeting.BYTES ? value : onceMended(value));
  }

  private int onceMended(int value) {
    mended.join();
    return value;
  }
}
