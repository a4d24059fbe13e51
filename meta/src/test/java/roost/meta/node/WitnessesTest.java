package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class WitnessesTest {
  private static final String SECRET = "test";
  private static final long REFUSED = 13;

  @Test
  void onlyASyncedIndexCoversEarlierSaves() throws Exception {
    List<Long> calls = new CopyOnWriteArrayList<>();
    try (RpcServer worker = new RpcServer("127.0.0.1:0", SECRET);
        Rpc rpc = new Rpc(SECRET)) {
      worker.handle(
          StoreMethods.WITNESS,
          applied -> {
            calls.add(applied.getIndex());
            if (applied.getIndex() == REFUSED) {
              throw new RoostException(ErrorCode.NO_SPACE, "full");
            }
            return Empty.getDefaultInstance();
          });
      worker.start();
      Witnesses witnesses = new Witnesses(rpc);

      List<Boolean> synced = new ArrayList<>();
      for (long index : List.of(10L, 9L, 10L, REFUSED, REFUSED, 14L, REFUSED)) {
        synced.add(
            witnesses.awaitSync(
                List.of(worker.address()),
                AppliedIndex.newBuilder().setIndex(index).build(),
                index));
      }

      assertThat(calls).containsExactly(10L, REFUSED, 14L);
      assertThat(synced).containsExactly(true, true, true, false, false, true, true);
      assertThat(witnesses.slow()).containsExactly(worker.address());
    }
  }
}
