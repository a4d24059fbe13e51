package roost.meta.node;

import java.util.Map;
import java.util.Optional;
import roost.meta.blocks.Topology;
import roost.meta.leader.Controller;
import roost.wire.RoostException;
import roost.wire.members.Census;
import roost.wire.members.Rollout;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RaiseFormat;
import roost.wire.proto.Reply;
import roost.wire.proto.SetMaintenance;
import roost.wire.proto.Software;
import roost.wire.proto.UpgradeState;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/**
 * Tells how far an upgrade has got, and finishes it. The log itself guards the workers. A member
 * that goes back just after it was asked stops at the entry that raises the format.
 */
record UpgradeService(
    Leadership leadership, Proposer proposer, Map<String, String> members, Rpc rpc) {
  void serveOn(RpcServer server) {
    server.handle(UpgradeMethods.STATE, _ -> state());
    server.handle(UpgradeMethods.FINISH, _ -> finish());
  }

  private UpgradeState state() throws RoostException {
    leadership.confirm();
    Topology topology = proposer.state().topology();
    UpgradeState.Builder state =
        UpgradeState.newBuilder().setActiveFormat(proposer.state().activeFormat());
    for (WorkerState listed : leadership.term().callWithLog(Controller::workers).getWorkersList()) {
      String name = listed.getWorker().getName();
      // It may have been taken back to an older build since it last started.
      boolean unknown = listed.getWorker().getSilent() && !topology.isRetired(name);
      state.putWorkers(
          name, unknown ? Software.getDefaultInstance() : topology.worker(name).getSoftware());
    }
    return state.build();
  }

  private UpgradeState finish() throws RoostException, InterruptedException {
    leadership.confirm();
    Census census = Census.take(members, rpc);
    // A silent member is reason enough, and the caller would not wait for both.
    if (census.unanswered().isEmpty()) {
      leadership.term().awaitFreshReports();
    }
    UpgradeState before = state();
    Rollout rollout = Rollout.of(census, before);
    if (rollout.isFinished()) {
      logReservations();
      return before;
    }
    if (!rollout.behind().isEmpty()) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          Rollout.waitsFor(rollout.newestFormat(), rollout.behind())
              + ". Nothing was changed. Start them with the new Roost. If one is gone for good,"
              + " use `roost drain` or `roost meta replace`");
    }
    RaiseFormat.Builder raise = RaiseFormat.newBuilder().setFormat(rollout.newestFormat());
    log(Command.newBuilder().setRaiseFormat(raise));
    logReservations();
    return state();
  }

  /** Maintenance that was granted under an older format must outlast this leader from now on. */
  private void logReservations() throws RoostException, InterruptedException {
    Term current = leadership.term();
    for (SetMaintenance order : current.call(Controller::reservations)) {
      log(Command.newBuilder().setSetMaintenance(order));
      current.run(leader -> leader.release(order.getWorkersList()));
    }
    Optional<SetMaintenance> ofAMember = current.holds().unlogged();
    if (ofAMember.isPresent() && current.holds().areLogged()) {
      log(Command.newBuilder().setSetMaintenance(ofAMember.get()));
      current.holds().note(ofAMember.get());
    }
  }

  private void log(Command.Builder command) throws RoostException, InterruptedException {
    Reply reply = proposer.await(command);
    if (reply.hasFailure()) {
      throw new RoostException(reply.getFailure());
    }
  }
}
