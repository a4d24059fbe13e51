package roost.meta.commands;

import roost.meta.access.Withdrawals;
import roost.meta.audit.Deeds;
import roost.meta.namespace.Actor;
import roost.meta.rules.Audit;
import roost.meta.rules.CommandRules;
import roost.meta.rules.LogEntry;
import roost.meta.rules.Published;
import roost.meta.rules.QuotaCheck;
import roost.meta.rules.RightsChange;
import roost.meta.rules.Terms;
import roost.meta.rules.Terms.Frozen;
import roost.meta.rules.Terms.Senders;
import roost.meta.rules.Terms.Witness;
import roost.meta.rules.Terms.Work;
import roost.meta.rules.Touched;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Withdraw;

/** Ends all rights of an analyst, or gives them back. */
record WithdrawRules(Command command, Withdraw request) implements CommandRules {

  @Override
  public Terms terms() {
    return new Terms(Senders.ADMINS, Witness.ON_SUCCESS, Frozen.ALLOWED, Work.UNBOUNDED);
  }

  @Override
  public void checkLimits() {}

  @Override
  public Published published() {
    return Published.NOTHING;
  }

  @Override
  public Touched touched() {
    return Touched.allOfItsKind(command);
  }

  @Override
  public void watchQuotas(QuotaCheck quotas, Actor actor) {}

  @Override
  public RightsChange apply(LogEntry entry) throws RoostException {
    int format = entry.actor().format();
    Withdrawals.apply(entry.store(), entry.index(), format, request);
    return request.getRemembered()
        ? RightsChange.endedAgain(format)
        : RightsChange.ended(RightsChange.Notice.NEW_INDEX);
  }

  @Override
  public Audit audit() {
    return Audit.of(
        Deeds.detailed(
            Deeds.deed(request.getUndo() ? "readmit" : "withdraw"), request.getAnalyst()));
  }
}
