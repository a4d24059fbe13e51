package roost.meta.node;

import java.io.IOException;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.blocks.Catalog;
import roost.meta.cluster.Trust;
import roost.meta.jobs.Accounts;
import roost.meta.leader.Controller;
import roost.meta.namespace.Attic;
import roost.meta.namespace.FolderTotals;
import roost.meta.namespace.TrashGain;
import roost.meta.namespace.TrashListing;
import roost.meta.namespace.Tree;
import roost.meta.state.MetaState;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.WatchMethods;
import roost.wire.proto.Health;
import roost.wire.proto.MaintenanceHolds;
import roost.wire.proto.WorkerList;
import roost.wire.rpc.RpcServer;

/** What the leader tells operators of the workers and of their copies. */
record StatusService(Leadership leadership, ReplicatedLog log, MetaState state, LongWork longWork) {
  void serveOn(RpcServer server) {
    server.handleWithCaller(
        MetaMethods.WORKERS, (_, caller) -> longWork.inTurn(caller, this::workers));
    server.handleWithCaller(MetaMethods.HEALTH, (_, caller) -> health(caller));
    server.handleWithCaller(
        WatchMethods.LATEST_HEALTH, (_, caller) -> latestHealth(leadership.term(), caller));
  }

  private WorkerList workers() throws RoostException {
    Term current = leadership.term();
    try (View.Snapshot snapshot = log.readLocal()) {
      WorkerList.Builder workers = current.callWithLog(Controller::workers).toBuilder();
      workers.setUnwitnessedSaves(current.unwitnessedSaves());
      workers.setHolds(
          MaintenanceHolds.newBuilder().putAllHolders(current.holds().holders(workers.build())));
      workers.setFailingChore(current.failingChore());
      TrashListing.totals(snapshot).ifPresent(workers::setRemoved);
      workers.setRemovedButFrozenBytes(TrashGain.heldBytes(snapshot));
      if (FolderTotals.areComplete(snapshot)) {
        workers.setStored(FolderTotals.read(snapshot, Tree.ROOT).getTotals());
        workers.setFrozen(FolderTotals.read(snapshot, Attic.FOLDER).getTotals());
      }
      workers.addAllOwners(new Accounts(snapshot).owners());
      Trust trust = current.losses().trustIn(snapshot);
      workers.setDeletionObstacle(trust.deletionObstacle());
      if (trust == Trust.FROZEN) {
        workers.setWriteObstacle(Trust.WHY_FROZEN);
      }
      return workers.build();
    }
  }

  private Health health(Caller caller) throws IOException, InterruptedException {
    Term current = leadership.term();
    current.awaitFreshReports();
    return latestHealth(current, caller);
  }

  private Health latestHealth(Term current, Caller caller)
      throws IOException, InterruptedException {
    try (View.Snapshot snapshot = log.readLatest()) {
      return longWork.inTurn(
          caller,
          () ->
              current
                  .call(leader -> leader.health(new Catalog(snapshot)::hasLiveBytes))
                  .orElseThrow(Term::stillListening));
    }
  }
}
