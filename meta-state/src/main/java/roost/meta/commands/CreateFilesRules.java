package roost.meta.commands;

import java.util.List;
import java.util.stream.Stream;
import roost.consensus.Transaction;
import roost.meta.audit.Deeds;
import roost.meta.jobs.EarlySaves;
import roost.meta.jobs.JobRecords;
import roost.meta.namespace.Actor;
import roost.meta.namespace.ChangeFeed;
import roost.meta.namespace.Namespace;
import roost.meta.namespace.PurgeMarks;
import roost.meta.namespace.Tree;
import roost.meta.objects.Uploads;
import roost.meta.removal.Removals;
import roost.meta.rules.Audit;
import roost.meta.rules.CommandRules;
import roost.meta.rules.Limits;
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
import roost.meta.stored.RunningJob;
import roost.wire.RoostException;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FoundEqual;
import roost.wire.proto.NamedFile;

/** Saves files, folders and the parts of uploads. */
record CreateFilesRules(CreateFiles request) implements CommandRules {
  /** A commit of more files is one entry of the audit trail, for the folder that holds them all. */
  private static final int MOST_FILES_NAMED = 64;

  private static final int REFUSED_PARTS_RECORDED_SINCE_FORMAT = 7;

  @Override
  public Terms terms() {
    return new Terms(Senders.TASKS, Witness.ON_SUCCESS, Frozen.REFUSED, Work.BOUNDED);
  }

  @Override
  public void checkLimits() throws RoostException {
    List<String> withoutBytes =
        Stream.concat(
                request.getFoldersList().stream(),
                request.getFoundEqualList().stream().map(FoundEqual::getPath))
            .toList();
    Limits.checkFiles("One commit", withoutBytes, request.getFilesList());
  }

  @Override
  public Published published() {
    return new Published.NewFiles(
        request.getFilesList(),
        (logged, receipts) ->
            logged
                .getCreateFilesBuilder()
                .clearFiles()
                .addAllFiles(receipts.redeem(request.getFilesList())));
  }

  @Override
  public Touched touched() {
    return Touched.saves(request);
  }

  @Override
  public void watchQuotas(QuotaCheck quotas, Actor actor) throws RoostException {
    quotas.watchSaver(actor, request.getJob());
    quotas.watchFoldersOf(request.getFilesList());
  }

  @Override
  public RightsChange apply(LogEntry entry) throws RoostException {
    name(entry, entry.actor(), ChangeFeed.ofEntry(entry.store(), entry.actor().format()));
    entry.blocks().commit(request.getFilesList());
    return RightsChange.NONE;
  }

  @Override
  public Audit audit() { // Parts that are taken are recorded at their upload's end.
    List<AuditEntry.Builder> deeds =
        writes(request.getFilesList().stream().filter(file -> !file.hasPart()).toList());
    if (request.getUpdatesImport()) {
      return new Audit(deeds, outcome -> ImportChanges.audit(outcome, request.getJob(), deeds));
    }
    return new Audit(
        deeds,
        outcome ->
            outcome.bySender(
                outcome.isRefusal()
                        && outcome.command().getFormat() >= REFUSED_PARTS_RECORDED_SINCE_FORMAT
                    ? writes(request.getFilesList())
                    : deeds));
  }

  /** The caller makes the bytes live. */
  void name(LogEntry entry, Actor sender, ChangeFeed feed) throws RoostException {
    Transaction store = entry.store();
    long index = entry.index();
    Actor actor = sender;
    if (request.getJob() != 0) {
      RunningJob job = new JobRecords(store).requireRunning(request.getJob());
      actor = sender.isTask() ? sender.as(job.getOwner()) : sender;
      EarlySaves.note(store, job, request, sender.format());
    } else if (sender.isTask()) {
      throw new RoostException(
          ErrorCode.DENIED, "A task saves files only for a running job. Nothing was changed");
    }
    PurgeMarks.admit(store, actor, request);
    if (request.getUpdatesImport()) {
      ImportChanges.removeOutdated(entry, request);
    }
    ImportChanges.noteEqual(entry, request);
    List<NamedFile> whole =
        new Uploads(store, index, sender, entry.blocks()).takeParts(request.getFilesList());
    List<NamedFile> toName = Removals.removeReplaced(store, index, sender, whole, feed);
    new Namespace(store, index, Tree.ROOT, actor, feed).create(request.getFoldersList(), toName);
  }

  private List<AuditEntry.Builder> writes(List<NamedFile> files) {
    List<String> paths =
        files.isEmpty()
            ? request.getFoldersList()
            : files.stream().map(NamedFile::getPath).toList();
    String action = files.isEmpty() ? "mkdir" : "write";
    return paths.size() <= MOST_FILES_NAMED
        ? paths.stream().map(path -> Deeds.deed(action, path).setShallow(true)).toList()
        : List.of(
            Deeds.deed(action, Deeds.folderOfAll(paths))
                .setDetail(paths.size() + (files.isEmpty() ? " folders" : " files")));
  }
}
