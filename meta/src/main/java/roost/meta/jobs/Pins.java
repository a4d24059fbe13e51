package roost.meta.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.namespace.Actor;
import roost.meta.namespace.Attic;
import roost.meta.namespace.Erasures;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Namespace;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Thaws;
import roost.meta.namespace.Trash;
import roost.meta.namespace.TrashListing;
import roost.meta.namespace.TrashSearch;
import roost.meta.namespace.Tree;
import roost.meta.stored.JobIndex;
import roost.meta.stored.Link;
import roost.meta.stored.RunningJob;
import roost.meta.tables.Table;
import roost.wire.Frames;
import roost.wire.JobInputs;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Move;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Purge;
import roost.wire.proto.Purged;
import roost.wire.proto.Remove;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.Replaces;
import roost.wire.proto.Restore;

/**
 * Removes and moves entries with an eye on running jobs. A job holds back only what is removed at,
 * above or below its input and references. Once something is moved away from there, what the job
 * reads may lie anywhere, and it holds back everything.
 */
public final class Pins {
  /** Every removal reads the paths of all running jobs. */
  private static final int MOST_CHARS_FOR_A_JOB = 4096;

  /**
   * A purge's own entry does this much of its erasure, which covers some hundreds of moved files.
   */
  private static final int ERASED_AT_ONCE = 8000;

  /** As a purge's next id: the trash is done, and only snapshots are left. */
  private static final long PAST_THE_TRASH = Long.MAX_VALUE;

  private final Transaction store;
  private final long index;
  private final Actor actor;
  private final Namespace names;
  private final Trash trash;
  private final JobIndex jobs;

  public Pins(Transaction store, long index, Actor actor) {
    this.store = store;
    this.index = index;
    this.actor = actor;
    this.names = new Namespace(store, index, Tree.ROOT, actor);
    this.trash = new Trash(store, index, actor);
    this.jobs = new JobRecords(store).index();
  }

  /** A job's inputs, its references and what else it pins. */
  static List<FilePath> readBy(JobSpec spec) throws RoostException {
    List<FilePath> paths = new ArrayList<>();
    for (List<String> kind :
        List.of(JobInputs.of(spec), spec.getReferencesList(), spec.getPinnedList())) {
      for (String path : kind) {
        paths.add(FilePath.parse(path));
      }
    }
    return paths;
  }

  static List<String> pathsOf(JobSpec spec) throws RoostException {
    List<String> paths = readBy(spec).stream().map(Pins::withSlash).toList();
    return String.join("", paths).length() > MOST_CHARS_FOR_A_JOB ? List.of() : paths;
  }

  /** The running jobs that may read something that is in the trash. */
  static List<Long> readers(JobIndex jobs, RemovedPart part) throws RoostException {
    return readers(jobs, FilePath.parse(part.getPath()), Attic.indexOf(part.getId()));
  }

  private static List<Long> readers(JobIndex jobs, FilePath path, long removedAt) {
    return jobs.getRunningList().stream()
        .filter(job -> maySee(job, path, removedAt))
        .map(RunningJob::getId)
        .toList();
  }

  public void remove(Remove request) throws RoostException {
    FilePath path = actor.parse(request.getPath());
    if (request.getToTrash()) {
      names.requireRemovable(path, path, request.getRecursive());
      trash.add(path, request.getUnlistedIfNoFiles());
    } else {
      names.requirePurgeable(path, path, request.getRecursive());
      if (actor.format() == 1) {
        names.purgeThroughHistory(path);
      } else {
        names.erase(path, readers(jobs, path, Long.MAX_VALUE));
        var _ = erase(ERASED_AT_ONCE);
      }
    }
  }

  /** Removes the files whose places these may take. Any other stays, and refuses its successor. */
  public static void removeReplaced(
      Transaction store, long index, Actor actor, List<NamedFile> files) throws RoostException {
    boolean trashed = false;
    for (NamedFile file : files) {
      if (file.hasOnlyIf()) {
        requireStill(store, actor, FilePath.parseNew(file.getPath()), file.getOnlyIf());
      }
      if (file.getReplaces() == Replaces.NO_FILE) {
        continue;
      }
      if (actor.isTask()) {
        throw new RoostException(ErrorCode.DENIED, "A task replaces no file. Nothing was changed");
      }
      FilePath path = FilePath.parseNew(file.getPath());
      Rights.of(store, actor).requireWritable(path);
      Link old = Tree.current(store).find(path);
      if (old == null || !old.hasFile()) {
        continue;
      }
      Pins pins = new Pins(store, index, actor);
      if (old.getFile().getSize() == 0) {
        // Nothing is lost if both are empty, as when a second analyst's Spark job marks a table.
        if (file.getData().getSize() == 0) {
          Rights.of(store, actor).requireReadable(path);
        } else {
          pins.names.requireRemovable(path, path, false);
        }
        pins.names.purge(path, readers(pins.jobs, path, Long.MAX_VALUE));
      } else if (file.getReplaces() == Replaces.ANY_FILE) {
        // The trash knows a removal by the index of its log entry.
        if (trashed) {
          throw new RoostException(
              ErrorCode.INVALID, "One command can move only one file to the trash");
        }
        pins.remove(Remove.newBuilder().setPath(file.getPath()).setToTrash(true).build());
        trashed = true;
      }
    }
  }

  /** Fails with ALREADY_EXISTS unless the path has the file that starts with this extent. */
  public static void requireStill(View view, Actor actor, FilePath path, Extent first)
      throws RoostException {
    Rights.of(view, actor).requireReadable(path);
    Link link = Tree.current(view).find(path);
    if (link == null || !link.hasFile() || !Frames.firstExtent(link.getFile()).equals(first)) {
      throw new RoostException(ErrorCode.ALREADY_EXISTS, path + " has changed meanwhile");
    }
  }

  /** The leader's own is an expiry, which leaves snapshots as they are. */
  public void purgeParts(Purge request) throws RoostException {
    for (RemovedPart part : request.getPartsList()) {
      trash.requirePurgeable(part, request.getRecursive());
      if (actor.owner().isEmpty()) {
        trash.expire(part, readers(jobs, part));
      } else {
        trash.purge(part, readers(jobs, part));
      }
    }
    var _ = erase(ERASED_AT_ONCE);
  }

  private Set<Long> erase(int budget) throws RoostException {
    return Erasures.run(store, index, actor.millis(), jobs, budget);
  }

  /** Whether {@link #tidySnapshots} would do anything. */
  public static boolean snapshotsNeedTidying(View view) {
    return Erasures.hasWork(view)
        || Attic.hasWork(view)
        || Thaws.hasWork(view, new JobRecords(view).index());
  }

  /** Each kind of work has the whole budget, so that none waits for another. */
  public void tidySnapshots(int budget) throws RoostException {
    var _ = erase(budget);
    Thaws.run(store, index, jobs, budget);
    Attic.sift(store, trash, part -> readers(jobs, part), budget);
  }

  /** The path itself goes last, so that nothing that is restored meanwhile can outlast it. */
  public Purged purgePath(Purge request) throws RoostException {
    if (request.getFromId() == PAST_THE_TRASH) {
      // The path went in an earlier round, so whatever is there now was saved since.
      return eraseFromSnapshots(Purged.newBuilder());
    }
    FilePath path = FilePath.parse(request.getPath());
    boolean recursive = request.getRecursive();
    boolean exists = Tree.current(store).find(path) != null;
    if (exists) {
      names.requirePurgeable(path, path, recursive);
    } else {
      var _ = names.owns(path, "remove", path);
    }
    TrashSearch found = TrashSearch.of(store, actor, path, request);
    Purged.Builder purged = Purged.newBuilder().setDoubtful(found.doubtful());
    try {
      for (RemovedPart part : found.parts()) {
        trash.requirePurgeable(part, recursive);
      }
      purged.setNextId(found.nextId());
    } catch (RoostException refusal) {
      // An admin's repeat finds what went under another name only while the folder is there.
      if (!exists
          || found.nextId() != 0
          || !allHadThePath(found.parts(), path)
          || (recursive && request.getRefuseIfBelow() && found.needsFolder(store, path))) {
        throw refusal;
      }
      purged.setRefusal(refusal.failure().getMessage().replace(" Nothing was changed.", ""));
    }
    if (purged.getRefusal().isEmpty()) {
      for (RemovedPart part : found.parts()) {
        trash.purge(part, readers(jobs, part));
      }
    }
    if (exists && purged.getNextId() == 0) {
      names.erase(path, readers(jobs, path, Long.MAX_VALUE));
    }
    purged.setAny(!found.parts().isEmpty() || (exists && purged.getNextId() == 0));
    return eraseFromSnapshots(purged);
  }

  private Purged eraseFromSnapshots(Purged.Builder purged) throws RoostException {
    purged.addAllSnapshots(erase(ERASED_AT_ONCE));
    if (purged.getNextId() == 0 && Erasures.hasWork(store)) {
      purged.setNextId(PAST_THE_TRASH);
    }
    return purged.build();
  }

  private static boolean allHadThePath(List<RemovedPart> parts, FilePath path) {
    return parts.stream().allMatch(part -> (part.getPath() + "/").startsWith(withSlash(path)));
  }

  public void restore(Restore request) throws RoostException {
    RemovedPart part =
        request.getOrLater() ? TrashListing.latest(store, request.getPart()) : request.getPart();
    FilePath from = FilePath.parse(part.getPath());
    trash.restore(part, FilePath.parseNew(request.getTo()));
    widen(job -> maySee(job, from, part.getId()));
  }

  public void move(Move request) throws RoostException {
    FilePath from = actor.parse(request.getFrom());
    names.move(from, FilePath.parseNew(request.getTo()));
    widen(job -> maySee(job, from));
  }

  private void widen(Predicate<RunningJob> affected) {
    JobIndex.Builder widened = jobs.toBuilder();
    widened.getRunningBuilderList().stream()
        .filter(job -> affected.test(job.build()))
        .forEach(RunningJob.Builder::clearPaths);
    if (!widened.build().equals(jobs)) {
      store.put(Table.JOB_INDEX.key(), widened.build().toByteArray());
    }
  }

  private static boolean maySee(RunningJob job, FilePath path, long removedAt) {
    return job.getId() < removedAt && maySee(job, path);
  }

  private static boolean maySee(RunningJob job, FilePath path) {
    String name = withSlash(path);
    return job.getPins()
        && (job.getPathsCount() == 0
            || job.getPathsList().stream()
                .anyMatch(pinned -> pinned.startsWith(name) || name.startsWith(pinned)));
  }

  static String withSlash(FilePath path) {
    return path.isRoot() ? "/" : path + "/";
  }
}
