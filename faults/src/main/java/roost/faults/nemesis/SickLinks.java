package roost.faults.nemesis;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import roost.faults.history.Demand;
import roost.faults.history.Result;
import roost.wire.Frames;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.WorkerState;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteRequest;
import roost.wire.proto.WriteStep;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/** Faults under which every node shows life, and yet some work does not get through. */
final class SickLinks {
  private static final String DROP_LARGE = "meta length > 1400 drop";

  /** Less than any time-out that would end the fault's effect by itself. */
  private static final int LASTING_SECONDS = 15;

  /** Each opens its streams in turn, so that the opening alone overloads nothing. */
  private static final int VANISHING_CLIENTS = 16;

  private static final int STREAMS_OF_EACH = 75;

  private SickLinks() {}

  static void workerLosesLargePackets(Stage stage) throws IOException, InterruptedException {
    Machine sick = stage.pick(stage.cluster().workers(), 1).getFirst();
    boolean inbound = stage.random().nextBoolean();
    stage.awaitMoment();
    if (inbound) {
      sick.filter("iifname eth0 " + DROP_LARGE);
    } else {
      Racks.filterSwitch(sick.rack, "iifname " + sick.name + " " + DROP_LARGE);
    }
    stage.tolerate((inbound ? "to " : "from ") + sick, Demand.PARTIAL_CUT, LASTING_SECONDS);
    List<String> named =
        stage.cluster().workerList().getWorkersList().stream()
            .filter(WorkerState::getLosesLargePackets)
            .map(worker -> worker.getWorker().getName())
            .toList();
    stage.check(
        "the leader names " + sick,
        Result.unless(!named.equals(List.of(sick.name)), "it names " + named));
    Racks.unfilter();
  }

  /** Another metadata node is behind that uplink too, and hears the leader well. */
  static void leadersUplinkLosesLargePackets(Stage stage) throws IOException, InterruptedException {
    while (isAloneInItsRack(stage, stage.leader())) {
      Machine alone = stage.leader();
      alone.kill();
      alone.start();
      stage.requireWhole("another leads");
    }
    String rack = stage.leader().rack;
    stage.awaitMoment();
    Racks.filterUplink(rack, DROP_LARGE);
    stage.tolerate(rack, Demand.LOSS, LASTING_SECONDS);
    Machine leader = stage.leader();
    stage.check("another rack leads", Result.unless(leader.rack.equals(rack), leader + " leads"));
    Racks.unfilter();
  }

  private static boolean isAloneInItsRack(Stage stage, Machine meta) {
    return stage.cluster().metas().stream().filter(each -> each.rack.equals(meta.rack)).count()
        == 1;
  }

  /** Its answers to their pings arrive. */
  static void leadersRepliesLost(Stage stage) throws IOException, InterruptedException {
    Machine leader = stage.leader();
    stage.awaitMoment();
    Racks.filterRouter("input", "ip saddr " + leader.ip + " ip protocol tcp drop");
    stage.tolerate(leader, Demand.PARTIAL_CUT, LASTING_SECONDS);
    Racks.unfilter();
  }

  /** Many times more writes than a worker has buffers stop in the middle of their first frame. */
  static void clientsVanish(Stage stage) throws IOException, InterruptedException {
    Machine head = stage.pick(stage.cluster().workers(), 1).getFirst();
    String doomed = head.addressThatFailsAfter(Frames.FULL_BYTES * 3 / 4);
    Queue<Exchange> streams = new ConcurrentLinkedQueue<>();
    try (Rpc rpc = stage.cluster().client.meta().rpc().withOwnConnections()) {
      Cluster.each(
          Collections.nCopies(VANISHING_CLIENTS, head),
          _ -> {
            for (int i = 0; i < STREAMS_OF_EACH; i++) {
              streams.add(startWrite(rpc, doomed));
            }
          });
      stage.tolerate(streams.size() + " writes at " + head, Demand.PARTIAL_CUT, LASTING_SECONDS);
    } finally {
      streams.forEach(Exchange::close);
    }
  }

  private static Exchange startWrite(Rpc rpc, String head) throws IOException {
    Exchange write =
        rpc.open(head, StoreMethods.WRITE, WriteRequest.getDefaultInstance(), Stage.PROGRESS);
    var _ = write.receive(WriteGrant.parser());
    write.send(WriteStep.getDefaultInstance(), ByteBuffer.allocate(Frames.FULL_BYTES));
    return write;
  }
}
