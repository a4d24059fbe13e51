package roost.meta.repair;

import java.util.ArrayList;
import java.util.List;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.health.Status;

/**
 * A move by choice, for a drain or for balance. It names its leaver from the start, ends only with
 * three whole copies on three machines, and gives way to a repair that needs any of its workers.
 */
record Relief(GroupRecord group, String leaver, String joiner) {
  static Relief underWayIn(GroupRecord group) {
    return new Relief(group, group.getRelieving(), group.getJoining());
  }

  static List<String> without(String leaver, GroupRecord group) {
    List<String> staying = new ArrayList<>(group.getHoldersList());
    staying.remove(leaver);
    return staying;
  }

  /** The group's holders once the move has ended. */
  List<String> outcome() {
    List<String> holders = without(leaver, group);
    holders.add(joiner);
    return holders;
  }

  void start(Round round, Shares shares) {
    round.start(group, joiner, leaver);
    round.countRelief(joiner, leaver);
    shares.add(this);
  }

  void follow(Round round) {
    if (group.getLiveBlocks() == 0
        || round.copies.machines(outcome()) < Frames.COPIES
        || round.joinsMaintenance(joiner, without(leaver, group))) {
      round.cancel(group);
    } else if (round.copies.areWhole(without(leaver, group), group)
        && round.swapIfJoined(group, () -> leaver)) {
      round.countRelief(joiner, leaver);
    } else if (round.repairNeedsAny(Topology.members(group)) || hasLostJoiner(round)) {
      round.cancel(group);
    } else if (round.hasSource(group)) {
      round.countRelief(joiner, leaver);
    }
  }

  /** A joiner that restarts keeps what it has copied, so it gets the time that a holder would. */
  private boolean hasLostJoiner(Round round) {
    if (round.givesUpJoiner(group)) {
      return true;
    }
    return round.roster.isWorking(joiner)
        ? !round.roster.space.hasRoom(joiner)
        : round.roster.absentMillis(joiner) >= round.delayMillis
            && round.roster.status(joiner) != Status.AWAITED;
  }
}
