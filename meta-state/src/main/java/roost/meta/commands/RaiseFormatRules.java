package roost.meta.commands;

import java.util.List;
import roost.meta.audit.Deeds;
import roost.meta.cluster.Formats;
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
import roost.wire.proto.AuditEntry;
import roost.wire.proto.RaiseFormat;

/** Finishes an upgrade. */
record RaiseFormatRules(RaiseFormat request) implements CommandRules {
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
    int raised = Formats.raised(request, entry.cluster().getFormat(), entry.topology());
    entry.setCluster(Formats.raise(entry.cluster().toBuilder(), raised, entry.actor().millis()));
    return RightsChange.NONE;
  }

  @Override
  public Audit audit() {
    return new Audit(List.of(), RaiseFormatRules::entries);
  }

  private static List<AuditEntry> entries(Outcome outcome) {
    int format = outcome.after().getFormat();
    return format > outcome.before().getFormat()
        ? outcome.byAdmin(Deeds.detailed(Deeds.deed("upgrade"), "to format " + format))
        : List.of();
  }
}
