package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.rpc.EchoServer.ECHO;
import static roost.wire.rpc.EchoServer.ECHO_PAYLOAD;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.TIMEOUT;
import static roost.wire.rpc.EchoServer.WORDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.RoostException;
import roost.wire.proto.Counter;

/** Far more of one caller's threads than it has connections turn to a node at once. */
@Timeout(120)
class BurstTest {
  private static final int CALLS = 20_000;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Rpc rpc = new Rpc(SECRET);
  private final CountDownLatch over = new CountDownLatch(1);
  private RpcServer server;

  @BeforeEach
  void bind() throws IOException {
    server = new RpcServer("127.0.0.1:0", SECRET);
  }

  @AfterEach
  void stop() throws IOException {
    over.countDown();
    threads.shutdownNow();
    rpc.close();
    server.close();
  }

  @Test
  void allAreServedOverFewConnections() throws Exception {
    Set<Thread> oneForEachConnection = ConcurrentHashMap.newKeySet();
    server.handle(
        ECHO,
        words -> {
          oneForEachConnection.add(Thread.currentThread());
          Thread.sleep(5);
          return words;
        });
    server.start();

    for (Future<Counter> result : atOnce(CALLS, TIMEOUT)) {
      assertThat(result.get()).isEqualTo(WORDS);
    }

    assertThat(oneForEachConnection.size()).isLessThan(CALLS / 20);
  }

  @Test
  void allGiveUpOnANodeThatShowsLifeAndAnswersNone() throws Exception {
    server.handle(ECHO, this::neverAnswer);
    server.start();

    for (Future<Counter> result : atOnce(CALLS, Duration.ofMillis(300))) {
      assertThatThrownBy(result::get).hasCauseInstanceOf(RoostException.class);
    }
  }

  @Test
  void callsOfAnotherKindPassThem() throws Exception {
    CountDownLatch arrived = new CountDownLatch(1);
    server.handle(
        ECHO,
        words -> {
          arrived.countDown();
          return neverAnswer(words);
        });
    server.handle(ECHO_PAYLOAD, words -> words);
    server.start();
    List<Future<Counter>> waiting = new ArrayList<>();
    for (int i = 0; i < CALLS; i++) {
      waiting.add(threads.submit(() -> EchoServer.echo(rpc, server.address())));
    }
    arrived.await();

    assertThat(rpc.call(server.address(), ECHO_PAYLOAD, WORDS, TIMEOUT)).isEqualTo(WORDS);
    assertThat(waiting).noneMatch(Future::isDone);
  }

  @Test
  void oneThreadMayKeepAnyNumberOfStreamsOpen() throws Exception {
    server.stream(ECHO, (_, call) -> call.send(call.receive(Counter.parser())));
    server.start();
    List<Exchange> open = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      open.add(rpc.open(server.address(), ECHO, WORDS, TIMEOUT));
    }

    for (Exchange exchange : open) {
      try (exchange) {
        exchange.send(WORDS);
        assertThat(exchange.receive(Counter.parser())).isEqualTo(WORDS);
      }
    }
  }

  private Counter neverAnswer(Counter words) throws InterruptedException {
    over.await();
    return words;
  }

  private List<Future<Counter>> atOnce(int calls, Duration timeout) throws InterruptedException {
    Callable<Counter> call = () -> rpc.call(server.address(), ECHO, WORDS, timeout);
    return threads.invokeAll(Collections.nCopies(calls, call));
  }
}
