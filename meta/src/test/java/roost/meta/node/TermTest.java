package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.MetaClient;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class TermTest {
  @Test
  void aCallerStaysWithALeaderThatIsStillListening() throws IOException {
    List<String> asked = new ArrayList<>();
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
        RpcServer follower = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret")) {
      leader.start();
      follower.start();
      MetaClient client = new MetaClient(rpc, List.of(leader.address(), follower.address()));
      client.follow(leader.address());

      client.retry(
          address -> {
            asked.add(address);
            if (asked.size() < 3) {
              throw Term.stillListening();
            }
            return address;
          });

      assertThat(asked).containsOnly(leader.address());
    }
  }
}
