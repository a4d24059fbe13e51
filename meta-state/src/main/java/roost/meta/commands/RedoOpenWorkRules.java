package roost.meta.commands;

import java.util.List;
import roost.meta.audit.Deeds;
import roost.meta.blocks.MaintenanceRecords;
import roost.meta.cluster.Trust;
import roost.meta.namespace.Actor;
import roost.meta.rules.Audit;
import roost.meta.rules.CommandRules;
import roost.meta.rules.LogEntry;
import roost.meta.rules.Outcome;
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

/** Gives up the open blocks and task results, which lost changes may have freed. */
record RedoOpenWorkRules(Command command) implements CommandRules {
  private static final int ENDS_MAINTENANCE_SINCE_FORMAT = 8;

  @Override
  public Terms terms() {
    return new Terms(Senders.LEADER, Witness.ON_SUCCESS, Frozen.REFUSED, Work.UNBOUNDED);
  }

  @Override
  public void checkLimits() {}

  @Override
  public Published published() {
    return Published.NOTHING;
  }

  @Override
  public Touched touched() {
    return Touched.NOTHING;
  }

  @Override
  public void watchQuotas(QuotaCheck quotas, Actor actor) {}

  @Override
  public RightsChange apply(LogEntry entry) throws RoostException {
    entry.topology().groups().forEach(group -> group.getOpenList().forEach(entry.groups()::seal));
    entry.jobs().withdrawAllResults();
    if (entry.actor().format() >= ENDS_MAINTENANCE_SINCE_FORMAT) {
      MaintenanceRecords.endAll(entry.topology(), entry.groups());
    }
    entry.setCluster(Trust.afterRedo(entry.cluster(), command.getRecovery()));
    return RightsChange.NONE;
  }

  @Override
  public Audit audit() {
    return new Audit(
        List.of(),
        outcome -> endsARecovery(outcome) ? outcome.byAdmin(Deeds.deed("recover")) : List.of());
  }

  private static boolean endsARecovery(Outcome outcome) {
    long redone = outcome.after().getRedoneRecovery();
    return redone != 0 && redone != outcome.before().getRedoneRecovery();
  }
}
