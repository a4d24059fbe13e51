package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.wire.rpc.EchoServer.ECHO;
import static roost.wire.rpc.EchoServer.SECRET;
import static roost.wire.rpc.EchoServer.TIMEOUT;
import static roost.wire.rpc.EchoServer.WORDS;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Role;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.Counter;
import roost.wire.proto.Detour;
import roost.wire.proto.Empty;
import roost.wire.proto.OnBehalf;

class DetourTest {
  private static final Method<Counter, Counter> FOR_NODES =
      new Method<>(9, Role.NODE, Counter::parser, Counter::parser);

  private final Rpc nodes = new Rpc(SECRET);
  private final Rpc admin = new Rpc(Credential.parse(SECRET).admin(), Tls.ON);
  private RpcServer leader;
  private RpcServer follower;

  @BeforeEach
  void start() throws IOException {
    leader = new RpcServer("127.0.0.1:0", new Security(SECRET, Tls.ON, List.of("gone")));
    leader.handle(ECHO, words -> words);
    leader.handle(FOR_NODES, words -> words);
    leader.relayTo(() -> "", nodes);
    leader.start();
    follower = new RpcServer("127.0.0.1:0", SECRET);
    follower.relayTo(leader::address, nodes);
    follower.start();
  }

  @AfterEach
  void stop() throws IOException {
    nodes.close();
    admin.close();
    follower.close();
    leader.close();
  }

  @Test
  void aRelayedCallerKeepsItsOwnRole() throws IOException {
    try (Exchange joined = join(admin, leader.address())) {
      Counter large = Counter.newBuilder().setName("x".repeat(1_000_000)).build();
      assertThat(call(joined, ECHO, large)).isEqualTo(large);
      assertThatThrownBy(() -> call(joined, FOR_NODES, WORDS)).hasMessageContaining("'admin'");

      joined.sendRequest(Detours.ON_BEHALF.id(), OnBehalf.newBuilder().setRole("NODE").build());
      assertThatThrownBy(() -> joined.receive(Empty.parser())).hasMessageContaining("'admin'");
    }
  }

  @Test
  void theLeaderRefusesAnAnalystWhoseWithdrawalTheRelayHasNotHeardOf() {
    try (Rpc gone = new Rpc(Credential.parse(SECRET).issue("analyst:gone").orElseThrow(), Tls.ON)) {
      assertThatThrownBy(() -> join(gone, leader.address())).hasMessageContaining("withdrawn");
    }
  }

  @Test
  void onlyTheLeaderIsRelayedTo() {
    assertThatThrownBy(() -> join(admin, follower.address()))
        .hasMessageContaining("does not follow");
  }

  @Test
  void theLeadersEndReachesTheCaller() throws IOException {
    try (Exchange joined = join(admin, leader.address())) {
      leader.close();
      assertThatThrownBy(() -> joined.receive(Empty.parser())).hasMessageContaining("closed");
    }
  }

  private Exchange join(Rpc caller, String to) throws RoostException {
    Detour request = Detour.newBuilder().setTo(to).build();
    Exchange exchange = caller.open(follower.address(), Detours.JOIN, request, TIMEOUT);
    exchange.receive(Empty.parser());
    return exchange;
  }

  private static Counter call(Exchange joined, Method<Counter, Counter> method, Counter request)
      throws RoostException {
    joined.sendRequest(method.id(), request);
    return joined.receive(Counter.parser());
  }
}
