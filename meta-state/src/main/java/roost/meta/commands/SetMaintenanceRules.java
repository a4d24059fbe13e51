package roost.meta.commands;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.meta.audit.Deeds;
import roost.meta.blocks.MaintenanceRecords;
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
import roost.wire.proto.SetMaintenance;

/** Begins, renews or ends the maintenance of nodes. */
record SetMaintenanceRules(Command command, SetMaintenance request) implements CommandRules {

  @Override
  public Terms terms() {
    return new Terms(Senders.ADMINS, Witness.ON_SUCCESS, Frozen.REFUSED, Work.UNBOUNDED);
  }

  @Override
  public void checkLimits() throws RoostException {
    MaintenanceRecords.checkLimits(request);
  }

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
    MaintenanceRecords.apply(request, entry.topology(), entry.groups(), entry.index());
    if (request.getMembersCount() > 0) {
      entry.setCluster(
          entry.cluster().toBuilder()
              .setMemberMaintenance(
                  MaintenanceRecords.after(
                      request, entry.cluster().getMemberMaintenance(), entry.actor().millis())));
    }
    return RightsChange.NONE;
  }

  @Override
  public Audit audit() {
    return Audit.of(
        List.of(
            Deeds.detailed(
                Deeds.deed(request.getMillis() > 0 ? "maintain" : "end-maintenance"),
                Stream.concat(request.getMembersList().stream(), request.getWorkersList().stream())
                    .collect(Collectors.joining(",")))));
  }
}
