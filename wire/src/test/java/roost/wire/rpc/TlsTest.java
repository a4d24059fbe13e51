package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.TIMEOUT;
import static roost.wire.rpc.EchoServer.WORDS;
import static roost.wire.rpc.EchoServer.echo;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.KeyFile;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.Counter;

/** A relay stands in for the network: ends that see one between them treat each other as remote. */
@Timeout(60)
class TlsTest {
  private static final int FLAGS_AT = 24;
  private static final Wiretap.Change NONE = (_, _, value) -> value;
  private static Path key;

  @BeforeAll
  static void makeKey(@TempDir Path folder) throws Exception {
    key = folder.resolve("node.p12");
    assertThat(KeyFile.create(key, List.of("m1", "10.1.2.3"))).startsWith("-----BEGIN CERT");
  }

  @ParameterizedTest
  @CsvSource({"true,true,false", "true,false,false", "false,true,false", "false,false,true"})
  void trafficIsReadableOnlyIfBothEndsTurnTlsOff(boolean client, boolean node, boolean readable)
      throws IOException {
    try (EchoServer server = server(Tls.of(node).withKey(key));
        Wiretap tap = new Wiretap(server.address(), NONE);
        Rpc rpc = new Rpc(Credential.parse(SECRET), Tls.of(client))) {
      assertThat(echo(rpc, tap.address())).isEqualTo(WORDS);
      assertThat(tap.seen().contains(WORDS.getName())).isEqualTo(readable);
      assertThat(tap.seen()).doesNotContain(SECRET);
    }
  }

  @Test
  void onlyAPeerOnThisMachineIsSparedTls() {
    InetAddress self = InetAddress.ofLiteral("10.0.0.1");
    InetSocketAddress server = new InetSocketAddress(self, 7000);
    Greeting local = Greeting.of(Tls.ON, self, self, server);
    Greeting remote = Greeting.of(Tls.ON, self, InetAddress.ofLiteral("10.0.0.2"), server);

    assertThat(local.allowsPlainWith(local)).isTrue();
    assertThat(remote.allowsPlainWith(local)).isFalse();
    assertThat(remote.allowsPlainWith(Greeting.of(Tls.OFF, self, self, server))).isFalse();
  }

  @Test
  void aNodeWithoutAKeyDoesNotListenBeyondLoopback() {
    assertThatThrownBy(() -> new RpcServer("0.0.0.0:0", SECRET)).hasMessageContaining("roost init");
  }

  @Test
  void aNodeWithoutTlsCannotTalkAClientOutOfIt() throws IOException {
    try (EchoServer server = server(Tls.OFF);
        Wiretap tap = new Wiretap(server.address(), NONE);
        Rpc rpc = new Rpc(SECRET)) {
      assertThatThrownBy(() -> echo(rpc, tap.address())).hasMessageContaining("needs TLS");
    }
  }

  /** The relay tells each end that the other sees no relay, so both go on without TLS. */
  @Test
  void aRelayThatHidesItselfIsFoundOutBeforeAnyRequest() throws IOException {
    int[] ports = new int[2];
    Wiretap.Change hide =
        (toServer, at, value) ->
            at == FLAGS_AT + 1 || at == FLAGS_AT + 2
                ? ports[toServer ? 0 : 1] >> (at == FLAGS_AT + 1 ? 8 : 0)
                : value;
    try (EchoServer server = server(Tls.ON.withKey(key));
        Wiretap tap = new Wiretap(server.address(), hide);
        Rpc rpc = new Rpc(SECRET)) {
      ports[0] = Addresses.parse(server.address()).getPort();
      ports[1] = Addresses.parse(tap.address()).getPort();
      assertThatThrownBy(() -> echo(rpc, tap.address())).hasMessageContaining("does not accept");
      assertThat(tap.seen()).contains("node").doesNotContain(WORDS.getName());
      assertThat(server.served).hasValue(0);
    }
  }

  /** The client takes any certificate, so all rests on the proofs being tied to one session. */
  @Test
  void aProofIsWorthlessToSomeoneWhoEndsTlsInTheMiddle() throws Exception {
    try (EchoServer server = server(Tls.ON.withKey(key));
        ServerSocketChannel middle = ServerSocketChannel.open();
        Rpc rpc = new Rpc(SECRET)) {
      middle.bind(Addresses.resolve("127.0.0.1:0"));
      FutureTask<Counter> call =
          new FutureTask<>(() -> echo(rpc, "127.0.0.1:" + middle.socket().getLocalPort()));
      Thread.startVirtualThread(call);
      try (Link client = new Link(middle.accept(), "client", TIMEOUT);
          Link node = Link.connect(server.address(), TIMEOUT)) {
        pass(client, node, Greeting.BYTES);
        pass(node, client, Greeting.BYTES);
        client.encrypt(Tls.ON.withKey(key).serverEngine());
        node.encrypt(Tls.clientEngine("middle", 1));
        pass(client, node, Credential.MOST_IDENTITY_BYTES + 32);

        assertThat(pass(node, client, 32)).as("the node's refusal").containsOnly(0);
        assertThatThrownBy(call::get).hasMessageContaining("does not accept");
      }
    }
  }

  @Test
  void aChangedByteNeverReachesAHandler() throws IOException {
    Wiretap.Change flip = (toServer, at, value) -> toServer && at == 20_000 ? value ^ 1 : value;
    Counter large = Counter.newBuilder().setName("x".repeat(50_000)).build();
    try (EchoServer server = server(Tls.ON.withKey(key));
        Wiretap tap = new Wiretap(server.address(), flip);
        Rpc rpc = new Rpc(SECRET)) {
      assertThatThrownBy(() -> rpc.call(tap.address(), EchoServer.ECHO, large, TIMEOUT))
          .isInstanceOf(RoostException.class);
      assertThat(server.served).hasValue(0);
    }
  }

  @Test
  void payloadsOfAnySizeShareOneConnection() throws IOException {
    Random random = new Random(1);
    try (EchoServer server = server(Tls.ON.withKey(key));
        Wiretap tap = new Wiretap(server.address(), NONE);
        Rpc rpc = new Rpc(SECRET)) {
      for (int i = 0; i < 100; i++) {
        byte[] payload = new byte[random.nextInt(1 << random.nextInt(21))];
        random.nextBytes(payload);
        try (Exchange call = rpc.open(tap.address(), EchoServer.ECHO_PAYLOAD, WORDS, TIMEOUT)) {
          call.send(WORDS, ByteBuffer.wrap(payload));
          assertThat(call.receive(Counter.parser())).isEqualTo(WORDS);
          assertThat(call.readPayload()).isEqualTo(payload);
          call.finish();
        }
      }
      assertThat(tap.seen().split("Roos\0", -1)).as("around two greetings").hasSize(3);
    }
  }

  @Test
  void aSecondConnectionResumesTheSession() throws IOException {
    try (EchoServer server = server(Tls.ON.withKey(key));
        Wiretap tap = new Wiretap(server.address(), NONE)) {
      for (int i = 0; i < 2; i++) {
        try (Rpc rpc = new Rpc(SECRET)) {
          assertThat(echo(rpc, tap.address())).isEqualTo(WORDS);
        }
      }
      assertThat(tap.seen()).as("the server's pre_shared_key extension").contains("\0)\0\2\0\0");
    }
  }

  @Test
  void keysAreRenewedWhileBothWaysAreFull() throws Exception {
    byte[] bulk = new byte[24 << 20];
    new Random(1).nextBytes(bulk);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocketChannel port =
            ServerSocketChannel.open().bind(Addresses.resolve("127.0.0.1:0"));
        Link client = Link.connect("127.0.0.1:" + port.socket().getLocalPort(), TIMEOUT);
        Link node = new Link(port.accept(), "client", TIMEOUT)) {
      Future<byte[]> atNode =
          threads.submit(() -> renewAndSwap(node, Tls.ON.withKey(key).serverEngine(), bulk));

      assertThat(renewAndSwap(client, Tls.clientEngine("node", 1), bulk)).isEqualTo(bulk);
      assertThat(atNode.get()).isEqualTo(bulk);
    }
  }

  /** Reads only once its own writing is stuck. */
  private static byte[] renewAndSwap(Link link, SSLEngine engine, byte[] bulk) throws Exception {
    link.encrypt(engine);
    engine.beginHandshake();
    FutureTask<Link> writing =
        new FutureTask<>(
            () -> {
              link.write(ByteBuffer.wrap(bulk));
              return link;
            });
    Thread.startVirtualThread(writing);
    for (long sent = -1; sent != link.bytesSent(); Thread.sleep(300)) {
      sent = link.bytesSent();
    }
    byte[] received = new byte[bulk.length];
    link.read(ByteBuffer.wrap(received));
    writing.get();
    return received;
  }

  private static byte[] pass(Link from, Link to, int length) throws IOException {
    byte[] bytes = new byte[length];
    from.read(ByteBuffer.wrap(bytes));
    to.write(ByteBuffer.wrap(bytes));
    return bytes;
  }

  private static EchoServer server(Tls tls) throws IOException {
    return new EchoServer(new Security(SECRET, tls, List.of()));
  }
}
