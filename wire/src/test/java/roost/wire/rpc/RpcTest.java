package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.wire.RoostException;
import roost.wire.access.Role;
import roost.wire.proto.Counter;
import roost.wire.proto.ErrorCode;

class RpcTest {
  private static final Method<Counter, Counter> INCREMENT = method(1);
  private static final Method<Counter, Counter> ECHO = method(2);
  private static final Method<Counter, Counter> REFUSE = method(3);
  private static final Method<Counter, Counter> ECHO_MANY = method(4);
  private static final Counter ONE = Counter.newBuilder().setValue(1).build();
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final Rpc rpc = new Rpc("secret");
  private final AtomicInteger served = new AtomicInteger();
  private RpcServer server;

  private static Method<Counter, Counter> method(int id) {
    return new Method<>(id, Role.NODE, Counter::parser, Counter::parser);
  }

  @BeforeEach
  void start() throws IOException {
    server = new RpcServer("127.0.0.1:0", "secret");
    server.handle(
        INCREMENT,
        counter -> {
          served.incrementAndGet();
          return counter.toBuilder().setValue(counter.getValue() + 1).build();
        });
    server.stream(
        ECHO,
        (_, exchange) -> {
          Counter message = exchange.receive(Counter.parser());
          exchange.send(message, ByteBuffer.wrap(exchange.readPayload()));
        });
    server.stream(
        ECHO_MANY,
        (count, exchange) -> {
          for (int i = 0; i < count.getValue(); i++) {
            Counter message = exchange.receive(Counter.parser());
            exchange.sendSoon(message, ByteBuffer.wrap(exchange.readPayload()));
          }
          exchange.send(exchange.receive(Counter.parser()));
        });
    server.handle(
        REFUSE,
        _ -> {
          throw new RoostException(ErrorCode.NOT_FOUND, "no such thing");
        });
    server.start();
  }

  @AfterEach
  void stop() throws IOException {
    rpc.close();
    server.close();
  }

  @Test
  void aRefusalKeepsItsCodeAndLaterCallsWork() throws IOException {
    assertThat(codeOf(() -> call(rpc, REFUSE))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(call(rpc, INCREMENT).getValue()).isEqualTo(2);
  }

  /** Loopback can't lose power, so this asks the kernel when it will next probe the peer. */
  @Test
  void aQuietConnectionIsProbedWithinSeconds() throws IOException {
    call(rpc, INCREMENT);
    String port = ":%04X".formatted(Addresses.resolve(server.address()).getPort());
    Path sixes = Path.of("/proc/net/tcp6");
    List<String> timers =
        Files.readAllLines(Files.exists(sixes) ? sixes : Path.of("/proc/net/tcp")).stream()
            .map(line -> line.strip().split(" +", -1))
            .filter(socket -> socket[2].endsWith("0100007F" + port) && socket[3].equals("01"))
            .map(socket -> socket[5])
            .distinct()
            .toList();

    assertThat(timers)
        .as("the keep-alive timer, at under 2.56 s")
        .isNotEmpty()
        .allMatch(timer -> timer.startsWith("02:000000"));
  }

  @Test
  void aStreamCarriesPayloadsBothWays() throws IOException {
    byte[] payload = new byte[3_000_001];
    new Random(1).nextBytes(payload);
    try (Exchange exchange = rpc.open(server.address(), ECHO, ONE, TIMEOUT)) {
      exchange.send(
          ONE, ByteBuffer.wrap(payload, 0, 7), ByteBuffer.wrap(payload, 7, payload.length - 7));
      assertThat(exchange.receive(Counter.parser())).isEqualTo(ONE);
      assertThat(exchange.readPayload()).isEqualTo(payload);
      exchange.finish();
    }
    assertThat(call(rpc, INCREMENT).getValue()).isEqualTo(2);
  }

  @Test
  void heldMessagesArriveInOrderAndAsTheyWereWhenSent() throws Exception {
    int[] lengths = {0, 5, 70_000, 70_000, 3, 200_000, 9};
    Counter count = Counter.newBuilder().setValue(lengths.length).build();
    try (Exchange exchange = rpc.open(server.address(), ECHO_MANY, count, TIMEOUT)) {
      FutureTask<Counter> sender =
          new FutureTask<>(
              () -> {
                byte[] reused = new byte[200_000];
                for (int length : lengths) {
                  Arrays.fill(reused, (byte) length);
                  exchange.sendSoon(ONE, ByteBuffer.wrap(reused, 0, length));
                }
                exchange.send(count);
                return count;
              });
      Thread.startVirtualThread(sender);
      for (int length : lengths) {
        byte[] expected = new byte[length];
        Arrays.fill(expected, (byte) length);
        assertThat(exchange.receive(Counter.parser())).isEqualTo(ONE);
        assertThat(exchange.readPayload()).isEqualTo(expected);
      }
      assertThat(exchange.receive(Counter.parser())).isEqualTo(sender.get());
    }
  }

  @Test
  void theWrongSecretIsServedNothing() {
    try (Rpc stranger = new Rpc("guess")) {
      assertThat(codeOf(() -> call(stranger, INCREMENT))).isEqualTo(ErrorCode.DENIED);
    }
    assertThat(served).hasValue(0);
  }

  @Test
  void aSilentPeerTimesOut() throws IOException {
    try (Exchange exchange = rpc.open(server.address(), ECHO, ONE, TIMEOUT)) {
      exchange.timeout(Duration.ofMillis(100));
      assertThat(codeOf(() -> exchange.receive(Counter.parser())))
          .isEqualTo(ErrorCode.CONNECTION_LOST);
    }
  }

  @Test
  void aRequestThatWasNeverSentIsToldApart() throws IOException {
    try (RpcServer unstarted = new RpcServer("127.0.0.1:0", "secret")) {
      Duration brief = Duration.ofMillis(100);
      assertThat(codeOf(() -> rpc.call(unstarted.address(), INCREMENT, ONE, brief)))
          .isEqualTo(ErrorCode.UNREACHABLE);
    }
  }

  private Counter call(Rpc caller, Method<Counter, Counter> method) throws RoostException {
    return caller.call(server.address(), method, ONE, TIMEOUT);
  }

  private static ErrorCode codeOf(ThrowingCallable call) {
    return catchThrowableOfType(RoostException.class, call).code();
  }
}
