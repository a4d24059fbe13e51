package roost.meta.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.View;
import roost.meta.leader.Controller;
import roost.meta.leader.RoomForRepair;
import roost.meta.repair.RoomNeed;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Purge;
import roost.wire.proto.RemovedPart;

/** Logs what {@link RoomForRepair} chooses. That can take long, so it has a thread of its own. */
record RepairCollector(Term term, Proposer proposer) {
  private static final Logger LOG = LoggerFactory.getLogger(RepairCollector.class);
  private static final int PURGED_PER_ENTRY = 200;

  void collect() throws RoostException, InterruptedException {
    List<RoomNeed> needs = needs();
    if (needs.isEmpty()) {
      return;
    }
    try {
      RoomForRepair.Choice choice = choose(needs);
      // Whatever may have brought room meanwhile has ended the need.
      if (choice != null && needs().stream().anyMatch(choice::meets)) {
        purge(choice.removals());
      }
    } finally {
      expectRoom();
    }
  }

  private List<RoomNeed> needs() throws RoostException {
    boolean lastResort;
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      lastResort = RoomForRepair.isLastResort(snapshot, proposer.log().lastRecovery());
    }
    if (!lastResort || term.ids().hasLossToLog()) {
      expectRoom();
    }
    return term.call(Controller::roomNeeds);
  }

  private RoomForRepair.@Nullable Choice choose(List<RoomNeed> needs) throws RoostException {
    try (View.Snapshot snapshot = proposer.log().readLatest()) {
      return RoomForRepair.choose(snapshot, needs);
    } catch (RoostException e) {
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void purge(List<RemovedPart> removals) throws RoostException, InterruptedException {
    for (List<RemovedPart> parts :
        removals.stream().gather(Gatherers.windowFixed(PURGED_PER_ENTRY)).toList()) {
      for (RemovedPart part : parts) {
        LOG.info(
            "Purging the removed {} before its day is over: a repair needs room", part.getPath());
      }
      proposer.await(
          Command.newBuilder().setPurge(Purge.newBuilder().setRecursive(true).addAllParts(parts)));
    }
  }

  private void expectRoom() {
    term.call(
        leader -> {
          leader.expectRoom();
          return true;
        });
  }
}
