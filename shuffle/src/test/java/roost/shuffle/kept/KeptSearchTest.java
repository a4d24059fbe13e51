package roost.shuffle.kept;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.FoundOutput;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** A call to a source that lives and doesn't answer would outlast the time-out. */
@Timeout(20)
class KeptSearchTest {
  private static final String SECRET = "secret";
  private static final FoundOutput OWN = FoundOutput.newBuilder().setOutput(7).build();
  private static final FoundOutput MIRROR = OWN.toBuilder().setMirror(true).build();

  private final Rpc rpc = new Rpc(SECRET);
  private final List<RpcServer> servers = new ArrayList<>();
  private final CountDownLatch late = new CountDownLatch(1);

  @AfterEach
  void stop() throws IOException {
    late.countDown();
    rpc.close();
    for (RpcServer server : servers) {
      server.close();
    }
  }

  @Test
  void aLateSourceIsNotAwaitedForWhatAnotherHas() throws IOException {
    FindKept.Builder request = FindKept.newBuilder().addOutputs(7).addSources(lateSource());

    assertThat(found(request.clone().addSources(source(OWN)))).containsExactly(OWN);
    assertThat(found(request.setInventories(true).addSources(source(MIRROR))))
        .containsExactly(MIRROR);
  }

  @Test
  void aMirrorStandsInOnceDecodingWouldHaveBeenQuicker() throws IOException {
    FindKept.Builder request = FindKept.newBuilder().addOutputs(7).setBytesAtStake(1);

    assertThat(found(request.addSources(lateSource()).addSources(source(MIRROR))))
        .containsExactly(MIRROR);
  }

  @Test
  void aSourceIsPreferredToItsQuickerMirror() throws IOException {
    FindKept.Builder request = FindKept.newBuilder().addOutputs(7).setBytesAtStake(1);
    WorkerInfo mirror =
        source(
            _ -> {
              late.countDown();
              return FoundKept.newBuilder().addOutputs(MIRROR).build();
            });

    assertThat(found(request.addSources(lateSource()).addSources(mirror))).containsExactly(OWN);
  }

  private List<FoundOutput> found(FindKept.Builder request) {
    return KeptSearch.ask(rpc, request.build()).getOutputsList();
  }

  private WorkerInfo lateSource() throws IOException {
    return source(
        _ -> {
          late.await();
          return FoundKept.newBuilder().addOutputs(OWN).build();
        });
  }

  private WorkerInfo source(FoundOutput output) throws IOException {
    return source(_ -> FoundKept.newBuilder().addOutputs(output).build());
  }

  private WorkerInfo source(RpcServer.Handler<FindKept, FoundKept> handler) throws IOException {
    RpcServer server = new RpcServer("127.0.0.1:0", SECRET);
    servers.add(server);
    server.handle(ShuffleMethods.FIND_KEPT, handler);
    server.start();
    return WorkerInfo.newBuilder().setAddress(server.address()).build();
  }
}
