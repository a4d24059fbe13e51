package roost.wire.rpc;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import roost.wire.RoostException;
import roost.wire.access.Role;
import roost.wire.access.Security;
import roost.wire.proto.Counter;

/** A node on loopback that gives anyone with a credential their own words back. */
final class EchoServer implements AutoCloseable {
  static final String SECRET = "the cluster's secret";
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final Method<Counter, Counter> ECHO =
      new Method<>(1, Role.TASK, Counter::parser, Counter::parser);
  static final Method<Counter, Counter> ECHO_PAYLOAD =
      new Method<>(2, Role.TASK, Counter::parser, Counter::parser);
  static final Counter WORDS = Counter.newBuilder().setName("somebody's genotypes").build();

  final AtomicInteger served = new AtomicInteger();
  private final RpcServer server;

  EchoServer(Security security) throws IOException {
    server = new RpcServer("127.0.0.1:0", security);
    server.handle(
        ECHO,
        words -> {
          served.incrementAndGet();
          return words;
        });
    server.stream(
        ECHO_PAYLOAD,
        (_, call) ->
            call.send(call.receive(Counter.parser()), ByteBuffer.wrap(call.readPayload())));
    server.start();
  }

  String address() {
    return server.address();
  }

  boolean hasReadLately() {
    return server.hasReadWithin(TIMEOUT);
  }

  static Counter echo(Rpc rpc, String address) throws RoostException {
    return rpc.call(address, ECHO, WORDS, TIMEOUT);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
