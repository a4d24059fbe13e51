package roost.meta.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import roost.consensus.Transaction;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Namespace;
import roost.meta.namespace.Trash;
import roost.meta.namespace.Tree;
import roost.meta.stored.JobIndex;
import roost.meta.stored.RunningJob;
import roost.meta.tables.Table;
import roost.wire.JobInputs;
import roost.wire.RoostException;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Move;
import roost.wire.proto.Purge;
import roost.wire.proto.Remove;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.Restore;

/**
 * Removes and moves entries with an eye on running jobs. A job holds back only what is removed at,
 * above or below its input and references. Once something is moved away from there, what the job
 * reads may lie anywhere, and it holds back everything.
 */
public final class Pins {
  /** Every removal reads the paths of all running jobs. */
  private static final int MOST_CHARS_FOR_A_JOB = 4096;

  private final Transaction store;
  private final Namespace names;
  private final Trash trash;
  private final JobIndex jobs;

  public Pins(Transaction store, long index, Actor actor) {
    this.store = store;
    this.names = new Namespace(store, index, Tree.ROOT, actor);
    this.trash = new Trash(store, index, actor);
    this.jobs = new JobRecords(store).index();
  }

  static List<String> pathsOf(JobSpec spec) throws RoostException {
    List<String> paths = new ArrayList<>();
    for (String input : JobInputs.of(spec)) {
      paths.add(withSlash(FilePath.parse(input)));
    }
    for (String reference : spec.getReferencesList()) {
      paths.add(withSlash(FilePath.parse(reference)));
    }
    return String.join("", paths).length() > MOST_CHARS_FOR_A_JOB ? List.of() : paths;
  }

  /** Whether a running job may read something that is in the trash. */
  static boolean holds(JobIndex jobs, RemovedPart part) throws RoostException {
    FilePath path = FilePath.parse(part.getPath());
    return jobs.getRunningList().stream().anyMatch(job -> maySee(job, path, part.getId()));
  }

  public void remove(Remove request) throws RoostException {
    FilePath path = FilePath.parse(request.getPath());
    names.requireRemovable(path, path, request.getRecursive());
    if (request.getToTrash()) {
      trash.add(path);
    } else {
      names.purge(path, jobs.getRunningList().stream().anyMatch(job -> maySee(job, path)));
    }
  }

  public void purge(Purge request) throws RoostException {
    for (RemovedPart part : request.getPartsList()) {
      trash.purge(part, request.getRecursive(), holds(jobs, part));
    }
  }

  public void restore(Restore request) throws RoostException {
    FilePath from = FilePath.parse(request.getPart().getPath());
    trash.restore(request.getPart(), FilePath.parseNew(request.getTo()));
    widen(job -> maySee(job, from, request.getPart().getId()));
  }

  public void move(Move request) throws RoostException {
    FilePath from = FilePath.parse(request.getFrom());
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

  private static String withSlash(FilePath path) {
    return path.isRoot() ? "/" : path + "/";
  }
}
