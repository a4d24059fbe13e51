package roost.meta.commands;

import java.util.List;
import roost.meta.audit.Deeds;
import roost.meta.cluster.Trust;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.LostPurges;
import roost.meta.namespace.Tree;
import roost.meta.objects.PathPurge;
import roost.meta.removal.Removals;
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
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Purge;
import roost.wire.proto.Purged;

/** Purges a path with all its past, or removals from the trash. The leader's own is an expiry. */
record PurgeRules(Command command, Purge request) implements CommandRules {
  private static final int MOST_PARTS = 1000;

  /** No analyst can have this name. */
  private static final String THE_CLUSTER = "(roost)";

  @Override
  public Terms terms() {
    return new Terms(
        Senders.ANALYSTS,
        Witness.ON_SUCCESS,
        Frozen.allowedToAdmins(command),
        command.hasSender() ? Work.BOUNDED : Work.UNBOUNDED);
  }

  @Override
  public void checkLimits() throws RoostException {
    if (request.getPartsCount() > MOST_PARTS) {
      throw new RoostException(
          ErrorCode.INVALID, "One purge may name " + MOST_PARTS + " removals at most");
    }
  }

  @Override
  public Published published() {
    return Published.NOTHING;
  }

  @Override
  public Touched touched() {
    return Touched.removes(request.getPath());
  }

  @Override
  public void watchQuotas(QuotaCheck quotas, Actor actor) {}

  @Override
  public RightsChange apply(LogEntry entry) throws RoostException {
    if (request.getPath().isEmpty()) {
      new Removals(entry.store(), entry.index(), entry.actor()).purgeParts(request);
    } else {
      Purged purged =
          new PathPurge(entry.store(), entry.index(), entry.actor(), entry.blocks()).apply(request);
      if (mayRepeatALostOne(entry, purged)) {
        LostPurges.mark(entry.store(), FilePath.parse(request.getPath()));
        purged = purged.toBuilder().setMarked(true).build();
      }
      entry.reply().setPurged(purged);
    }
    return RightsChange.NONE;
  }

  private boolean mayRepeatALostOne(LogEntry entry, Purged purged) throws RoostException {
    return entry.actor().format() >= LostPurges.SINCE_FORMAT
        && entry.actor().admin()
        && Trust.mayHaveLostChanges(entry.cluster(), command.getRecovery())
        && request.getFromId() == 0
        && !purged.getAny()
        && purged.getRefusal().isEmpty()
        && Tree.current(entry.store()).find(FilePath.parse(request.getPath())) == null;
  }

  @Override
  public Audit audit() {
    return new Audit(deeds(), this::entries);
  }

  private List<AuditEntry.Builder> deeds() {
    return request.getPath().isEmpty()
        ? request.getPartsList().stream().map(part -> Deeds.deed("purge", part.getPath())).toList()
        : List.of(Deeds.deed("purge", request.getPath()));
  }

  private List<AuditEntry> entries(Outcome outcome) {
    if (!command.hasSender()) {
      return outcome.isRefusal() ? List.of() : outcome.by(THE_CLUSTER, earlyPurges());
    }
    Purged purged = outcome.reply().getPurged();
    List<AuditEntry.Builder> deeds = deeds();
    if (purged.getSnapshotsCount() > 0) {
      deeds.forEach(
          deed -> Deeds.detailed(deed, "changed the snapshots " + purged.getSnapshotsList()));
    } else if (purged.getMarked()) {
      deeds.forEach(deed -> Deeds.detailed(deed, "found nothing, and marked the path"));
    } else if (outcome.isExact() && outcome.reply().hasPurged() && !purged.getAny()) {
      return List.of();
    }
    return outcome.bySender(deeds);
  }

  private List<AuditEntry.Builder> earlyPurges() {
    return request.getPartsList().stream()
        .skip(request.getPartsCount() - request.getEarlyParts())
        .map(
            part ->
                Deeds.detailed(Deeds.deed("purge", part.getPath()), "from the trash, for space"))
        .toList();
  }
}
