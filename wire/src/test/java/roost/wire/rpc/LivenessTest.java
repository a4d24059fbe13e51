package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.rpc.EchoServer.ECHO;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.TIMEOUT;
import static roost.wire.rpc.EchoServer.WORDS;
import static roost.wire.rpc.EchoServer.echo;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.access.Tls;

@Timeout(60)
class LivenessTest {
  private static final Security PLAIN = new Security(SECRET, Tls.OFF, List.of());
  private static final Duration SILENCE = Duration.ofMillis(1500);
  private static final Duration ANSWER_TAKES = Duration.ofSeconds(5);

  private final Rpc rpc = new Rpc(PLAIN);
  private RpcServer slow;

  @BeforeEach
  void start() throws IOException {
    slow = new RpcServer("127.0.0.1:0", PLAIN);
    slow.handle(
        ECHO,
        words -> {
          Thread.sleep(ANSWER_TAKES);
          return words;
        });
    slow.start();
  }

  @AfterEach
  void stop() throws IOException {
    rpc.close();
    slow.close();
  }

  @Test
  void aCallOutlastsItsTimeoutWhileThePeerAnswersPings() throws IOException {
    assertThat(rpc.call(slow.address(), ECHO, WORDS, SILENCE)).isEqualTo(WORDS);
    assertThat(rpc.outOfReach()).isEmpty();
  }

  /** The relay passes no datagrams. */
  @Test
  void aPeerThatShowsNoLifeIsOutOfReachUntilItGreetsAgain() throws Exception {
    try (Wiretap tap = new Wiretap(slow.address(), (_, _, value) -> value)) {
      assertThatThrownBy(() -> rpc.call(tap.address(), ECHO, WORDS, SILENCE))
          .hasMessageContaining("no answer in time");
      assertThat(rpc.outOfReach()).containsExactly(tap.address());

      while (!rpc.outOfReach().isEmpty()) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  void aLivePeerMayNotStallForEverAndIsNotOutOfReach() throws IOException {
    try (Exchange exchange = rpc.open(slow.address(), ECHO, WORDS, TIMEOUT)) {
      exchange.timeout(SILENCE, SILENCE.multipliedBy(2));
      assertThatThrownBy(() -> exchange.receive(WORDS.getParserForType()))
          .isInstanceOf(RoostException.class);
    }
    assertThat(rpc.outOfReach()).isEmpty();
  }

  @Test
  void askingAboutANodeThatWasNeverCalledPingsIt() throws Exception {
    Duration quiet = Duration.ofHours(1);
    assertThat(rpc.silence(slow.address(), quiet)).isGreaterThan(Duration.ofMinutes(59));
    while (rpc.silence(slow.address(), quiet).compareTo(SILENCE) > 0) {
      Thread.sleep(20);
    }
  }

  /** As a node's does that listens on all of its machine's addresses. */
  @Test
  void anAnswerFromAnotherAddressCounts() throws Exception {
    InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Semaphore answers = new Semaphore(0);
    Pinger pinger = new Pinger(PLAIN.credential(), answers::release);
    try (DatagramChannel asked = DatagramChannel.open().bind(any);
        DatagramChannel answering = DatagramChannel.open().bind(any)) {
      pinger.ask((InetSocketAddress) asked.getLocalAddress());
      ByteBuffer ping = ByteBuffer.allocate(Ping.BYTES);
      SocketAddress caller = asked.receive(ping);
      answering.send(Ping.answer(ping.flip(), PLAIN).orElseThrow(), caller);
      answers.acquire();
    }
  }

  @Test
  void pingsAndTheirAnswersNeedTheKey() {
    Security node = Security.of(SECRET);
    Credential caller = node.credential().admin();
    byte[] nonce = Nonces.next();
    ByteBuffer pong = Ping.answer(Ping.ask(caller, nonce, 7), node).orElseThrow();

    assertThat(Ping.askedAt(pong, caller, nonce)).hasValue(7);
    assertThat(Ping.askedAt(pong, caller, Nonces.next())).isEmpty();
    assertThat(Ping.askedAt(Ping.ask(caller, nonce, 7), caller, nonce)).isEmpty();
    assertThat(Ping.answer(pong, node)).isEmpty();
    assertThat(Ping.answer(Ping.ask(Credential.parse("guess"), nonce, 7), node)).isEmpty();
    assertThat(Ping.answer(ByteBuffer.allocate(3), node)).isEmpty();
  }

  @Test
  void oneConnectionToEachOfManyPeersIsKept() throws IOException {
    AtomicInteger connections = new AtomicInteger();
    Wiretap.Change count =
        (toServer, position, value) -> {
          connections.addAndGet(toServer && position == 0 ? 1 : 0);
          return value;
        };
    List<Wiretap> peers = new ArrayList<>();
    try (EchoServer server = new EchoServer(PLAIN)) {
      while (peers.size() < 300) {
        peers.add(new Wiretap(server.address(), count));
      }
      for (int round = 0; round < 2; round++) {
        for (Wiretap peer : peers) {
          echo(rpc, peer.address());
        }
      }
      assertThat(connections).hasValue(peers.size());
    } finally {
      for (Wiretap peer : peers) {
        peer.close();
      }
    }
  }
}
