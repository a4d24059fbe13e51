package roost.store.read;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Role;
import roost.wire.methods.AccessMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.ReadRight;
import roost.wire.proto.Revocations;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class ReadGuardTest {
  @Test
  void aTicketFromBeforeARevocationThatTheMetadataHasLostIsCheckedAgain() throws IOException {
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret")) {
      leader.handle(
          AccessMethods.CHECK_RIGHT,
          _ -> {
            throw new RoostException(ErrorCode.DENIED, "no longer");
          });
      leader.start();
      ReadGuard guard = new ReadGuard(new MetaClient(rpc, List.of(leader.address())));
      Revocations backedUp = Revocations.newBuilder().setIndex(10).build();
      HeartbeatReply restored = HeartbeatReply.newBuilder().setRevocations(backedUp).build();
      ReadRight right = ReadRight.newBuilder().setChecked(10).build();
      Caller bob = new Caller(Role.ANALYST, "analyst:bob");

      guard.hear(restored, backedUp);
      guard.requireHeld(right, bob);
      guard.hear(restored, Revocations.newBuilder().setIndex(20).build());

      assertThatThrownBy(() -> guard.requireHeld(right, bob)).hasMessageContaining("no longer");
    }
  }
}
