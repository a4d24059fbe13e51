package roost.meta.commands;

import java.util.List;
import java.util.stream.Stream;
import roost.meta.audit.Deeds;
import roost.meta.jobs.JobRights;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Touches;
import roost.meta.rules.Audit;
import roost.meta.rules.CommandRules;
import roost.meta.rules.Limits;
import roost.meta.rules.LogEntry;
import roost.meta.rules.Outcome;
import roost.meta.rules.Overtaking;
import roost.meta.rules.Published;
import roost.meta.rules.QuotaCheck;
import roost.meta.rules.RightsChange;
import roost.meta.rules.Terms;
import roost.meta.rules.Terms.Frozen;
import roost.meta.rules.Terms.Senders;
import roost.meta.rules.Terms.Witness;
import roost.meta.rules.Terms.Work;
import roost.meta.rules.Touched;
import roost.wire.JobInputs;
import roost.wire.JobTrust;
import roost.wire.RoostException;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.Command;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.SubmitJob;

/** Starts a job. */
record SubmitJobRules(Command command, SubmitJob request) implements CommandRules {
  /** Before the audit trail was exact, it named only the folder of more paths. */
  private static final int MOST_PATHS_BEFORE = 100;

  /** Before it, a late try could make an output again that had been removed meanwhile. */
  private static final int HELD_BACK_SINCE_FORMAT = 7;

  @Override
  public Terms terms() {
    return new Terms(Senders.ANALYSTS, Witness.ON_SUCCESS, Frozen.REFUSED, Work.BOUNDED);
  }

  @Override
  public void checkLimits() throws RoostException {
    Limits.checkFiles("One job", List.of(), request.getAttachmentsList());
  }

  @Override
  public Published published() {
    return new Published.NewFiles(
        request.getAttachmentsList(),
        (logged, receipts) ->
            logged
                .getSubmitJobBuilder()
                .clearAttachments()
                .addAllAttachments(receipts.redeem(request.getAttachmentsList())));
  }

  @Override
  public Touched touched() {
    return command.getFormat() >= HELD_BACK_SINCE_FORMAT
        ? Touched.makesLater(request.getSpec().getOutput())
        : Touched.NOTHING;
  }

  @Override
  public void watchQuotas(QuotaCheck quotas, Actor actor) throws RoostException {
    if (!request.hasOutsideWork()) {
      quotas.watchNewJob(actor, request.getSpec().getOutput());
    }
  }

  @Override
  public RightsChange apply(LogEntry entry) throws RoostException {
    JobRights.requireAllowed(entry.store(), entry.actor(), request.getSpec());
    JobRecord job = entry.jobs().submit(request, entry.actor().millis());
    if (request.hasOutsideWork()) {
      entry.reply().setJob(job);
      return RightsChange.NONE;
    }
    if (job.getJoined()) {
      entry.reply().setJob(job);
    } else {
      entry.replyWithChanged(job);
    }
    String imported = JobRights.importTarget(request.getSpec());
    if (imported != null && command.getFormat() >= Overtaking.IMPORTS_SINCE_FORMAT) {
      // What earlier imports have read may have left the source before this one looks.
      Touches.note(entry.store(), FilePath.parse(imported), entry.index());
    }
    return RightsChange.NONE;
  }

  @Override
  public Audit audit() {
    return new Audit(
        List.of(deed()), outcome -> outcome.bySender(List.of(withOriginals(deed(), outcome))));
  }

  private AuditEntry.Builder deed() {
    JobSpec spec = request.getSpec();
    String imported = JobRights.importTarget(spec);
    List<String> paths =
        Stream.of(
                imported != null ? List.of(imported) : JobInputs.of(spec),
                spec.getReferencesList(),
                spec.getPinnedList(),
                List.of(spec.getOutput()))
            .flatMap(List::stream)
            .filter(path -> !path.isEmpty())
            .toList();
    boolean builtIn = JobTrust.runsOnlyRoostsCode(JobRecord.newBuilder().setSpec(spec).build());
    String action = imported != null ? "import" : builtIn ? "scan" : "job";
    return Deeds.detailed(
        command.getFormat() >= Deeds.EXACT_SINCE_FORMAT || paths.size() <= MOST_PATHS_BEFORE
            ? Deeds.deed(action, paths.toArray(String[]::new))
            : Deeds.deed(action, Deeds.folderOfAll(paths)),
        spec.getCommand().isEmpty() ? spec.getName() : spec.getCommand());
  }

  /** What it reads through snapshots also shows under their sources. */
  private AuditEntry.Builder withOriginals(AuditEntry.Builder deed, Outcome outcome) {
    try {
      return outcome.isExact() && !outcome.isRefusal()
          ? deed.addAllPaths(JobRights.originalsOf(outcome.state(), request.getSpec()))
          : deed;
    } catch (RoostException e) {
      throw new IllegalStateException("A job was accepted without its input", e);
    }
  }
}
