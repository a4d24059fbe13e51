package roost.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.WatchMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerList;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class ObserverTest {
  @Test
  void blocksThatCannotBeCountedFailTheCheck() throws IOException {
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret")) {
      leader.handle(
          MemberMethods.STATUS,
          _ ->
              MemberStatus.newBuilder().setName("meta1").setLeader(true).setCaughtUp(true).build());
      leader.handle(MetaMethods.WORKERS, _ -> WorkerList.getDefaultInstance());
      leader.handle(
          WatchMethods.LATEST_HEALTH,
          _ -> {
            throw new RoostException(ErrorCode.INTERNAL, "no count");
          });
      leader.start();
      Observer observer =
          new Observer(new TreeMap<>(Map.of("meta1", leader.address())), rpc, false);

      assertThat(observer.overview().getProblemsList())
          .singleElement()
          .asString()
          .contains("can't be counted");
    }
  }
}
