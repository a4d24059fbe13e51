package roost.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import roost.wire.proto.Drain;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/** What operators are told of a worker that reports, and serves nobody. */
class SickWorkersTest {
  @Test
  void aDrainHidesNoTroubleUntilItIsDone() {
    WorkerState.Builder worker = WorkerState.newBuilder().setDrain(Drain.getDefaultInstance());
    assertThat(StatusCommand.stateOf(worker.build())).isEqualTo("draining");
    worker.getWorkerBuilder().setCutOff(true);
    assertThat(StatusCommand.stateOf(worker.build())).isEqualTo("cut off");
    assertThat(StatusCommand.stateOf(worker.setHung(true).build())).isEqualTo("hung");
    worker.getDrainBuilder().setDone(true);
    assertThat(StatusCommand.stateOf(worker.build())).isEqualTo("drained");
  }

  @Test
  void oneThatHasYetToReportShowsNoFreeSpace() {
    assertThat(StatusCommand.remarkOn(WorkerState.newBuilder().setAwaited(true).build()))
        .isEqualTo("it has yet to report to this leader");
  }

  @Test
  void aClosedPortIsAnObjectionUnlessTheWorkerIsNotNeeded() throws IOException {
    try (Socket closed = new Socket();
        Rpc rpc = new Rpc("secret")) {
      closed.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String address = "127.0.0.1:" + closed.getLocalPort();
      WorkerList.Builder workers = WorkerList.newBuilder();
      for (String name : List.of("silent", "drained", "stopping", "staying")) {
        workers.addWorkersBuilder().getWorkerBuilder().setName(name).setAddress(address);
      }
      workers.getWorkersBuilder(0).getWorkerBuilder().setSilent(true);
      workers.getWorkersBuilder(1).getDrainBuilder().setDone(true);

      assertThat(Knocks.unanswered(workers.build(), List.of("stopping"), rpc))
          .isEqualTo(Map.of("staying", address));
      workers.getWorkersBuilder(3).setCaughtUp(true);
      assertThat(StatusCommand.workerRows(workers.getWorkersList(), rpc))
          .map(StatusCommand.Row::state)
          .containsExactly("silent", "drained", "catching up", "cut off");
    }
  }
}
