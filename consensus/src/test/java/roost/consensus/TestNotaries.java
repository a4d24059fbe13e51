package roost.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import roost.wire.Attestations;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Attestation;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NotaryCall;
import roost.wire.proto.Roster;
import roost.wire.proto.Seating;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.RpcServer;

/** Four notaries on loopback, which keep their attestations in memory. */
final class TestNotaries implements AutoCloseable {
  final List<String> names = List.of("w1", "w2", "w3", "w4");
  final Set<String> down = ConcurrentHashMap.newKeySet();
  final Map<String, Attestation> kept = new ConcurrentHashMap<>();
  private final RpcServer server = new RpcServer("127.0.0.1:0", TestNode.SECURITY);

  TestNotaries() throws IOException {
    server.handle(StoreMethods.ATTEST, this::serve);
    server.start();
  }

  private Attestation serve(NotaryCall call) throws RoostException {
    if (down.contains(call.getTo())) {
      throw new RoostException(ErrorCode.UNREACHABLE, call.getTo() + " is down");
    }
    return call.hasAttestation()
        ? kept.merge(call.getTo(), call.getAttestation(), Attestations::furthest)
        : kept.getOrDefault(call.getTo(), Attestation.getDefaultInstance());
  }

  /** Returns once every member has logged their seating. */
  void sitFor(TestGroup group) {
    List<WorkerState> workers = names.stream().map(this::worker).toList();
    group.awaitTrue(
        "the notaries to sit",
        () -> {
          TestNode leader = group.leader();
          leader.member.offerNotaries(workers);
          Seating seating = seatingOf(leader);
          return seating.getSitting().getNeeded() > 0
              && !seating.hasOutgoing()
              && kept.size() == names.size();
        });
    group.assertAllHoldAcknowledged();
  }

  private static Seating seatingOf(TestNode node) {
    try (View.Snapshot state = node.member.readLocal()) {
      return Roster.parseFrom(state.get(new byte[] {0, 'r'})).getSeating();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private WorkerState worker(String name) {
    WorkerInfo.Builder worker =
        WorkerInfo.newBuilder().setName(name).setMachine(name).setRack(name);
    return WorkerState.newBuilder().setWorker(worker.setAddress(server.address())).build();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
