package roost.meta.commands;

import roost.consensus.Transaction;
import roost.meta.blocks.Groups;
import roost.meta.blocks.MaintenanceRecords;
import roost.meta.cluster.Trust;
import roost.meta.jobs.JobRecords;
import roost.meta.jobs.SnapshotUpkeep;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FolderTotals;
import roost.meta.namespace.QuotaRecounts;
import roost.meta.namespace.Reaper;
import roost.meta.namespace.RevocationLog;
import roost.meta.namespace.TrashClock;
import roost.meta.namespace.TrashGiving;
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
import roost.wire.proto.Upkeep;

/** The leader's chores. Each field is one, with a budget that the leader has set. */
record UpkeepRules(Upkeep request) implements CommandRules {

  @Override
  public Terms terms() {
    return new Terms(Senders.LEADER, Witness.ON_SUCCESS, Frozen.ALLOWED, Work.UNBOUNDED);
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
    Transaction store = entry.store();
    changeBlocks(entry);
    if (request.getReap() > 0 && SnapshotUpkeep.hasWork(store)) {
      SnapshotUpkeep.run(store, entry.index(), entry.actor(), request.getReap());
    }
    new Reaper(store, entry.blocks()::free, request.getReap())
        .reap(new JobRecords(store).pinning());
    TrashClock.advance(store, request.getTrashMillis());
    if (request.hasTrashGiving()) {
      TrashGiving.set(store, request.getTrashGiving());
    }
    if ((request.hasHeldForStrays() && !request.getHeldForStrays())
        || (request.hasHeldForWitnesses() && !request.getHeldForWitnesses())) {
      entry.groups().reviseAll();
    }
    if (RevocationLog.mayRepeat(entry.cluster().getFrozen(), entry.actor().format())) {
      RevocationLog.repeat(store, request.getEndAgainList());
    }
    entry.jobs().sweep(request.getReap());
    QuotaRecounts.resume(store, request.getReap());
    new FolderTotals(store, entry.index()).count(request.getCount());
    entry.setCluster(Trust.afterUpkeep(entry.cluster(), request));
    return request.getEndAgainCount() > 0
        ? RightsChange.endedAgain(entry.actor().format())
        : RightsChange.NONE;
  }

  @Override
  public Audit audit() {
    return Audit.NOTHING;
  }

  private void changeBlocks(LogEntry entry) {
    Groups groups = entry.groups();
    request.getSealList().forEach(groups::seal);
    request.getReleaseList().forEach(entry.blocks()::release);
    entry.blocks().recordFreed(request.getRecordFreed());
    request.getStepsList().forEach(groups::step);
    request
        .getEndMaintenanceMap()
        .forEach((name, since) -> MaintenanceRecords.expire(name, since, entry.topology(), groups));
    request.getForgetGroupsList().forEach(groups::forgetGroup);
    request
        .getForgetWorkersMap()
        .forEach(
            (name, incarnation) ->
                groups.forgetWorker(
                    name, incarnation, request.getKeepMounts(), entry.actor().format()));
  }
}
