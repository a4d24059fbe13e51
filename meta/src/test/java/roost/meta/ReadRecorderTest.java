package roost.meta;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.meta.audit.Deeds;
import roost.meta.audit.ReadRecorder;
import roost.testing.KnownBug;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Role;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class ReadRecorderTest {
  @Test
  @KnownBug("Reads are logged behind their answers, so a node's death loses its last ones")
  void noReadIsAnsweredUnlessTheLogHasIt() throws IOException {
    try (RpcServer silent = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret");
        ReadRecorder recorder =
            new ReadRecorder(new MetaClient(rpc, List.of(silent.address())), () -> 1)) {
      recorder.start();
      Caller ann = new Caller(Role.ANALYST, "analyst:ann");

      assertThatThrownBy(() -> recorder.note(ann, Deeds.deed("read", "/a")))
          .isInstanceOf(RoostException.class);
    }
  }
}
