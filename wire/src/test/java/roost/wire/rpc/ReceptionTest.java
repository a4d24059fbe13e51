package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static roost.wire.rpc.EchoServer.TIMEOUT;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** More new clients come at once than a lobby holds. */
@Timeout(60)
class ReceptionTest {
  private final List<Link> links = new ArrayList<>();
  private final Lobby lobby = new Lobby();

  @AfterEach
  void close() {
    links.forEach(Link::close);
  }

  @ParameterizedTest
  @EnumSource
  void theyDisplaceOnlyClients(Rank rank) throws IOException {
    Reception reception = new Reception();
    Link first = link();
    reception.enter(first);
    reception.greeted(first, Greeting.beforeEcho().from(rank).rank());

    for (int i = 0; i < Lobby.SEATS; i++) {
      reception.enter(link());
    }

    assertThat(first.isOpen()).isEqualTo(rank != Rank.CLIENT);
  }

  @Test
  void theyBreakOffNoKeyExchangeAndTheLatestGetsTheNextDesk() throws Exception {
    for (int i = 0; i < Lobby.DESKS; i++) {
      lobby.awaitDesk(seated());
    }
    List<Link> atDesks = List.copyOf(links);
    FutureTask<Link> displaced = inLine();
    for (int i = 0; i < Lobby.SEATS; i++) {
      seated();
    }
    FutureTask<Link> earlier = inLine();
    FutureTask<Link> latest = inLine();

    assertThatThrownBy(displaced::get).hasMessageContaining("got no turn");
    assertThat(atDesks).allMatch(Link::isOpen);
    lobby.leave(atDesks.getFirst());
    Link served = latest.get();
    assertThat(earlier).isNotDone();
    lobby.leave(served);
    assertThat(earlier.get().isOpen()).isTrue();
  }

  @Test
  void aCallerThatHasHungUpCostsNoKeyExchange() throws IOException {
    Reception reception = new Reception();
    try (ServerSocketChannel port = ServerSocketChannel.open()) {
      port.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (SocketChannel caller = SocketChannel.open(port.getLocalAddress())) {
        caller.write(ByteBuffer.allocate(1));
      }
      SocketChannel accepted = port.accept();
      Link link = new Link(accepted, "a caller", TIMEOUT);
      links.add(link);
      TlsRecords.Tasks tasks = reception.awaitKeyExchange(link, Rank.CLIENT);
      link.read(ByteBuffer.allocate(1));
      assertThat(accepted.read(ByteBuffer.allocate(1))).isEqualTo(-1);

      assertThatThrownBy(() -> tasks.run(() -> fail("It was computed")))
          .hasMessageContaining("gone");
    }
  }

  private FutureTask<Link> inLine() throws IOException {
    Link link = seated();
    FutureTask<Link> call =
        new FutureTask<>(
            () -> {
              lobby.awaitDesk(link);
              return link;
            });
    Thread caller = Thread.ofPlatform().daemon().start(call);
    while (caller.isAlive() && caller.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    return call;
  }

  private Link seated() throws IOException {
    Link link = link();
    lobby.enter(link);
    return link;
  }

  private Link link() throws IOException {
    links.add(new Link(SocketChannel.open(), "a caller", TIMEOUT));
    return links.getLast();
  }
}
