package roost.wire.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.rpc.EchoServer.ECHO;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.TIMEOUT;
import static roost.wire.rpc.EchoServer.WORDS;
import static roost.wire.rpc.EchoServer.echo;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.KeyFile;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.Counter;

/** Malformed, oversized and seeded random input, before and after the handshake. */
@Timeout(120)
class BadFramesTest {
  private static final Credential ANALYST =
      Credential.parse(SECRET).issue(Credential.analyst("ann")).orElseThrow();
  private static final List<Throwable> UNCAUGHT = new CopyOnWriteArrayList<>();
  private static EchoServer server;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> UNCAUGHT.add(error));
    Path key = folder.resolve("node.p12");
    KeyFile.create(key, List.of("m1"));
    server = new EchoServer(new Security(SECRET, Tls.ON.withKey(key), List.of()));
  }

  @AfterEach
  void theServerIsUnharmed() throws IOException {
    try (Rpc rpc = new Rpc(ANALYST, Tls.ON)) {
      assertThat(echo(rpc, server.address())).isEqualTo(WORDS);
    }
    assertThat(UNCAUGHT).isEmpty();
    server.served.set(0);
  }

  @AfterAll
  static void stop() throws IOException {
    server.close();
    Thread.setDefaultUncaughtExceptionHandler(null);
  }

  @Test
  void noChangeToAHandshakeGetsIn() throws IOException {
    InetAddress self = InetAddress.getLoopbackAddress();
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      ByteBuffer input = ByteBuffer.allocate(4000);
      // Another port draws TLS from the node.
      String seenAs = random.nextBoolean() ? server.address() : "127.0.0.1:1";
      input.put(Greeting.of(Tls.ON, self, self, Addresses.resolve(seenAs)).bytes());
      if (seenAs.equals(server.address())) {
        input.put(ANALYST.identity().getBytes(UTF_8));
        input
            .position(Greeting.BYTES + Credential.MOST_IDENTITY_BYTES + 32)
            .put(request(ECHO.id()));
      } else {
        ByteBuffer hello = ByteBuffer.allocate(TlsRecords.RECORD_BYTES);
        Tls.clientEngine("fuzz", 1).wrap(ByteBuffer.allocate(0), hello);
        input.put(hello.flip());
      }
      try (SocketChannel socket = SocketChannel.open(Addresses.resolve(server.address()))) {
        sendAndHearOut(socket, damage(input.flip(), random));
      }
    }
    assertThat(server.served).hasValue(0);
  }

  @Test
  void damagedFramesEndOnlyTheirConnection() throws IOException {
    for (int seed = 0; seed < 600; seed++) {
      Random random = new Random(seed);
      ByteBuffer frame = damage(request(random.nextInt(-1, 4)), random);
      if (random.nextBoolean() && frame.remaining() >= 16) {
        seal(frame);
      }
      try (SocketChannel socket = SocketChannel.open(Addresses.resolve(server.address()));
          Link link = new Link(socket, "node", TIMEOUT)) {
        Handshake.asClient(link, ANALYST, Tls.ON);
        sendAndHearOut(socket, frame);
      }
    }
  }

  @Test
  void anOversizedMessageIsRefusedWithoutBeingHeld() throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getTotalThreadAllocatedBytes();
    for (int length : List.of(Allowance.MOST_MESSAGE_BYTES + 1, 64 << 20, Integer.MAX_VALUE, -1)) {
      try (SocketChannel socket = SocketChannel.open(Addresses.resolve(server.address()));
          Link link = new Link(socket, "node", TIMEOUT)) {
        Handshake.asClient(link, ANALYST, Tls.ON);
        sendAndHearOut(socket, request(ECHO.id()).putInt(4, length));
      }
    }
    assertThat(threads.getTotalThreadAllocatedBytes() - before)
        .isLessThan(Allowance.MOST_MESSAGE_BYTES);

    Counter huge = Counter.newBuilder().setName("x".repeat(Allowance.MOST_MESSAGE_BYTES)).build();
    try (Rpc rpc = new Rpc(ANALYST, Tls.ON)) {
      assertThatThrownBy(() -> rpc.call(server.address(), ECHO, huge, TIMEOUT))
          .isInstanceOf(RoostException.class)
          .hasMessageContaining("at most");
      assertThat(echo(rpc, server.address())).isEqualTo(WORDS);
    }
  }

  @Test
  void clientsThatAnnounceLargeMessagesShareOneAllowanceAndHoldUpNoNode() throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getTotalThreadAllocatedBytes();
    List<Link> hoarders = new ArrayList<>();
    try (Rpc node = new Rpc(SECRET);
        Rpc analyst = new Rpc(ANALYST, Tls.ON)) {
      for (int i = 0; i < 30; i++) {
        hoarders.add(Link.connect(server.address(), TIMEOUT));
        Handshake.asClient(hoarders.getLast(), ANALYST, Tls.ON);
        hoarders.getLast().write(request(ECHO.id()).putInt(4, Allowance.MOST_MESSAGE_BYTES));
      }
      Counter large = Counter.newBuilder().setName("x".repeat(100_000)).build();
      assertThat(node.call(server.address(), ECHO, large, TIMEOUT)).isEqualTo(large);
      assertThat(echo(analyst, server.address())).isEqualTo(WORDS);
      assertThat(threads.getTotalThreadAllocatedBytes() - before)
          .isLessThan(3L * Allowance.MOST_MESSAGE_BYTES);

      hoarders.forEach(Link::close);
      assertThat(analyst.call(server.address(), ECHO, large, TIMEOUT)).isEqualTo(large);
    }
  }

  @Test
  void silentStrangersAreBoundedAndKeepNobodyOut() throws IOException {
    List<Socket> strangers = new ArrayList<>();
    try {
      for (int i = 0; i <= Lobby.SEATS; i++) {
        strangers.add(SocketChannel.open(Addresses.resolve(server.address())).socket());
      }
      strangers.getFirst().setSoTimeout(20_000);
      assertThat(strangers.getFirst().getInputStream().readAllBytes())
          .hasSizeLessThanOrEqualTo(Greeting.BYTES);
      theServerIsUnharmed();
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
    }
  }

  private static ByteBuffer request(int method) {
    byte[] body = WORDS.toByteArray();
    ByteBuffer frame = ByteBuffer.allocate(16 + body.length).putInt(method).putInt(body.length);
    return seal(frame.position(16).put(body).flip());
  }

  private static ByteBuffer seal(ByteBuffer frame) {
    CRC32C crc = new CRC32C();
    crc.update(frame.slice(0, 12));
    crc.update(frame.slice(16, frame.limit() - 16));
    return frame.putInt(12, (int) crc.getValue());
  }

  private static ByteBuffer damage(ByteBuffer bytes, Random random) {
    for (int changes = random.nextInt(4); changes > 0; changes--) {
      bytes.put(random.nextInt(bytes.limit()), (byte) random.nextInt());
    }
    return random.nextInt(5) == 0 ? bytes.limit(random.nextInt(bytes.limit())) : bytes;
  }

  /** Returns once the node has hung up, which it must. */
  private static void sendAndHearOut(SocketChannel socket, ByteBuffer input) throws IOException {
    try {
      socket.write(input);
      socket.shutdownOutput();
      socket.socket().getInputStream().readAllBytes();
    } catch (SocketException reset) {
      // It hung up with input unread.
    }
  }
}
