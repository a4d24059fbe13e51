package roost.meta.node;

import java.util.ArrayList;
import java.util.List;
import roost.meta.loss.LossWatch;
import roost.meta.namespace.RevocationLog;
import roost.meta.state.MetaState;
import roost.wire.Versions;
import roost.wire.access.RevocationLists;
import roost.wire.proto.Command;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.IssueCredential;
import roost.wire.proto.Revocations;
import roost.wire.proto.Upkeep;
import roost.wire.proto.Withdraw;

/**
 * Ends again what a worker remembers from changes that a restore or a recovery has lost. The worker
 * reports it until the log has it, so nothing waits for an answer here.
 */
record LostRevocations(Proposer proposer) {
  void repeat(Heartbeat beat, LossWatch losses) {
    MetaState state = proposer.state();
    if (!beat.hasRemembered()
        || !state.topology().isCurrent(beat.getWorker(), beat.getIncarnation())) {
      return;
    }
    int active = state.activeFormat();
    Revocations lost =
        RevocationLists.lost(
            beat.getRemembered(), RevocationLists.inFormat(state.revocations(), active));
    // An older format can't hold them. That upgrade was finished, so every node has read this one.
    int format = Math.max(active, Math.min(RevocationLists.formatOf(lost), Versions.format()));
    List<Command.Builder> repeats = new ArrayList<>();
    for (String analyst : lost.getWithdrawnList()) {
      repeats.add(
          Command.newBuilder()
              .setWithdraw(Withdraw.newBuilder().setAnalyst(analyst).setRemembered(true)));
    }
    lost.getSerialsMap()
        .forEach(
            (analyst, serial) ->
                repeats.add(
                    Command.newBuilder()
                        .setIssueCredential(
                            IssueCredential.newBuilder()
                                .setAnalyst(analyst)
                                .setRemembered(serial))));
    if (format > active
        || (lost.getEndedCount() > 0 && RevocationLog.mayRepeat(state.isFrozen(), format))) {
      repeats.add(
          Command.newBuilder().setUpkeep(Upkeep.newBuilder().addAllEndAgain(lost.getEndedList())));
    }
    for (Command.Builder again : repeats) {
      if (losses.setFloor(again)) {
        var _ = proposer.proposeIn(format, again);
      }
    }
  }
}
