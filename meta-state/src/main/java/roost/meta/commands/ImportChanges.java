package roost.meta.commands;

import java.util.List;
import java.util.Optional;
import roost.meta.jobs.JobRecords;
import roost.meta.jobs.JobRights;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Namespace;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Tree;
import roost.meta.removal.Removals;
import roost.meta.rules.LogEntry;
import roost.meta.rules.Outcome;
import roost.meta.stored.Link;
import roost.meta.stored.RunningJob;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.FoundEqual;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Remove;

/**
 * The only removals that a task may make: of a file that its import's source has stored, below its
 * target, with its owner's rights, and into the trash.
 */
final class ImportChanges {
  private ImportChanges() {}

  static void removeVanished(LogEntry entry, Remove request) throws RoostException {
    Actor owner = ownerOf(entry, request.getJob(), request.getPath());
    if (stored(entry, request.getPath(), request.getImportSource()).isEmpty()) {
      throw new RoostException(
          ErrorCode.NOT_FOUND, request.getPath() + " is not what this source has stored");
    }
    trash(entry, owner, request.getPath());
  }

  /** Any other file stays, and refuses its successor. */
  static void removeOutdated(LogEntry entry, CreateFiles request) throws RoostException {
    if (request.getFilesCount() != 1) {
      throw new RoostException(ErrorCode.INVALID, "An update replaces one file at a time");
    }
    NamedFile file = request.getFiles(0);
    Actor owner = ownerOf(entry, request.getJob(), file.getPath());
    FileData next = file.getData();
    if (stored(entry, file.getPath(), next.getImportSource())
        .filter(
            old ->
                old.getSize() != next.getSize()
                    || old.getSourceModifiedNanos() != next.getSourceModifiedNanos()
                    || (next.getSourceCtimeNanos() != 0
                        && old.getSourceCtimeNanos() != next.getSourceCtimeNanos()))
        .isPresent()) {
      trash(entry, owner, file.getPath());
    }
  }

  /** Spares the next import the comparison of these files. */
  static void noteEqual(LogEntry entry, CreateFiles request) {
    for (FoundEqual equal : request.getFoundEqualList()) {
      try {
        Actor owner = ownerOf(entry, request.getJob(), equal.getPath());
        Namespace names = new Namespace(entry.store(), entry.index(), Tree.ROOT, owner);
        FilePath path = FilePath.parse(equal.getPath());
        Link link = names.get(path);
        if (link.hasFile() && link.getSavedMillis() == equal.getSavedMillis()) {
          FileData.Builder data =
              link.getFile().toBuilder().setSourceCtimeNanos(equal.getSourceCtimeNanos());
          names.amend(path, file -> file.setFile(data));
        }
      } catch (RoostException _) {
        // It is compared again the next time.
      }
    }
  }

  /** Other changes by tasks are left to their job's own entry. */
  static List<AuditEntry> audit(Outcome outcome, long run, List<AuditEntry.Builder> deeds) {
    long job = Runs.jobOf(run);
    RunningJob running = new JobRecords(outcome.state()).findRunning(job);
    return running == null || outcome.isRefusal()
        ? outcome.bySender(deeds)
        : outcome.by(running.getOwner(), deeds.stream().map(deed -> deed.setJob(job)).toList());
  }

  private static Actor ownerOf(LogEntry entry, long job, String path) throws RoostException {
    JobRecords records = new JobRecords(entry.store());
    RunningJob running = records.requireRunning(job);
    String target = JobRights.importTarget(records.get(running.getId()).getSpec());
    if (!entry.actor().isTask()
        || target == null
        || !FilePath.parse(path).isAtOrBelow(FilePath.parse(target))) {
      throw new RoostException(
          ErrorCode.DENIED, "Only an import's task removes what it stored. Nothing was changed");
    }
    Actor owner = entry.actor().as(running.getOwner());
    Rights.of(entry.store(), owner).requireWritable(FilePath.parse(path));
    return owner;
  }

  private static Optional<FileData> stored(LogEntry entry, String path, long source)
      throws RoostException {
    return Optional.ofNullable(Tree.current(entry.store()).find(FilePath.parse(path)))
        .map(Link::getFile)
        .filter(file -> source != 0 && file.getImportSource() == source);
  }

  private static void trash(LogEntry entry, Actor owner, String path) throws RoostException {
    new Removals(entry.store(), entry.index(), owner)
        .remove(Remove.newBuilder().setPath(path).setToTrash(true).build());
  }
}
