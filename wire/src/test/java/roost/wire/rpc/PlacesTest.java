package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static roost.wire.rpc.EchoServer.ECHO;
import static roost.wire.rpc.EchoServer.ECHO_PAYLOAD;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.TIMEOUT;
import static roost.wire.rpc.EchoServer.WORDS;
import static roost.wire.rpc.EchoServer.echo;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.Counter;
import roost.wire.proto.ErrorCode;

/** Ann's clients take all of a node's places for connections. */
@Timeout(120)
class PlacesTest {
  private static final int PLACES = 6000;
  private static final Credential CLUSTER = Credential.parse(SECRET);
  private static final Credential ANN = CLUSTER.issue(Credential.analyst("ann")).orElseThrow();
  private static final Credential BOB = CLUSTER.issue(Credential.analyst("bob")).orElseThrow();

  private final List<Rpc> clients = new ArrayList<>();
  private RpcServer server;

  @BeforeEach
  void start() throws IOException {
    start(PLACES);
  }

  private void start(int places) throws IOException {
    server = new RpcServer("127.0.0.1:0", Security.of(SECRET), new Places(places));
    server.reserveFor(ECHO);
    server.handle(ECHO, words -> words);
    server.stream(
        ECHO_PAYLOAD,
        (words, call) -> {
          call.timeout(TIMEOUT.multipliedBy(4));
          call.send(words);
          call.send(call.receive(Counter.parser()));
        });
    server.start();
  }

  @AfterEach
  void stop() throws IOException {
    clients.forEach(Rpc::close);
    server.close();
  }

  @Test
  void idleOnesKeepNobodyOutAndStillWork() throws IOException {
    Rpc bobs = client(BOB);
    Exchange bobsStream = stream(bobs);
    Rpc first = client(ANN);
    echo(first, server.address());
    for (int i = 0; i < PLACES + 100; i++) {
      echo(client(ANN), server.address());
    }

    assertThat(echo(client(CLUSTER.admin()), server.address())).isEqualTo(WORDS);
    assertThat(echo(first, server.address())).isEqualTo(WORDS);
    bobsStream.send(WORDS);
    assertThat(bobsStream.receive(Counter.parser())).isEqualTo(WORDS);
    bobsStream.finish();
  }

  @Test
  void busyOnesKeepOnlyHerOutAndSheIsToldWhy() throws IOException {
    List<Exchange> streams = new ArrayList<>();
    for (int i = 0; i < PLACES; i++) {
      streams.add(stream(client(ANN)));
    }

    RoostException refusal =
        catchThrowableOfType(RoostException.class, () -> echo(client(ANN), server.address()));
    assertThat(refusal.code()).isEqualTo(ErrorCode.UNREACHABLE);
    assertThat(refusal).hasMessageContaining("too many connections of ann");
    assertThat(echo(client(BOB), server.address())).isEqualTo(WORDS);
    assertThat(echo(client(CLUSTER.admin()), server.address())).isEqualTo(WORDS);
    streams.forEach(Exchange::close);
  }

  @Test
  void busyNodesKeepOutNeitherHeartbeatsNorTheAdmin() throws IOException {
    server.close();
    start(4);
    Rpc beating = client(CLUSTER);
    echo(beating, server.address());
    List<Exchange> streams = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      streams.add(stream(client(CLUSTER)));
    }

    assertThat(catchThrowableOfType(RoostException.class, () -> stream(client(CLUSTER))))
        .hasMessageContaining("too many connections of other nodes");
    assertThat(echo(beating, server.address())).isEqualTo(WORDS);
    assertThat(echo(client(CLUSTER), server.address())).isEqualTo(WORDS);
    assertThat(echo(client(CLUSTER.admin()), server.address())).isEqualTo(WORDS);
    streams.forEach(Exchange::close);
  }

  @Test
  void aStreamThatWaitsForItsReaderHoldsNoSeat() throws IOException {
    FairGate oneSeatThatNeverLapses = new FairGate(1, () -> 0);
    server.admitBy(ECHO_PAYLOAD, _ -> Optional.of(oneSeatThatNeverLapses));
    Rpc ann = client(ANN);

    try (var _ = stream(ann);
        Exchange second = stream(ann)) {
      second.send(WORDS);
      assertThat(second.receive(Counter.parser())).isEqualTo(WORDS);
    }
  }

  private Exchange stream(Rpc client) throws RoostException {
    Exchange exchange = client.open(server.address(), ECHO_PAYLOAD, WORDS, TIMEOUT);
    assertThat(exchange.receive(Counter.parser())).isEqualTo(WORDS);
    return exchange;
  }

  private Rpc client(Credential credential) {
    clients.add(new Rpc(credential, Tls.ON));
    return clients.getLast();
  }
}
