package roost.meta.jobs;

import java.util.ArrayList;
import java.util.List;
import roost.consensus.Transaction;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Namespace;
import roost.meta.stored.JobIndex;
import roost.meta.stored.RunningJob;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Move;
import roost.wire.proto.Remove;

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
  private final JobIndex jobs;

  public Pins(Transaction store, Namespace names) {
    this.store = store;
    this.names = names;
    this.jobs = new JobRecords(store).index();
  }

  static List<String> pathsOf(JobSpec spec) throws RoostException {
    List<String> paths = new ArrayList<>();
    if (!spec.getInput().isEmpty()) {
      paths.add(withSlash(FilePath.parse(spec.getInput())));
    }
    for (String reference : spec.getReferencesList()) {
      paths.add(withSlash(FilePath.parse(reference)));
    }
    return String.join("", paths).length() > MOST_CHARS_FOR_A_JOB ? List.of() : paths;
  }

  public void remove(Remove request) throws RoostException {
    FilePath path = FilePath.parse(request.getPath());
    if (jobs.getRunningList().stream().anyMatch(job -> maySee(job, path))) {
      names.remove(path, request.getRecursive());
    } else {
      names.removeUnpinned(path, request.getRecursive());
    }
  }

  public void move(Move request) throws RoostException {
    FilePath from = FilePath.parse(request.getFrom());
    names.move(from, FilePath.parseNew(request.getTo()));
    JobIndex.Builder widened = jobs.toBuilder();
    widened.getRunningBuilderList().stream()
        .filter(job -> maySee(job.build(), from))
        .forEach(RunningJob.Builder::clearPaths);
    if (!widened.build().equals(jobs)) {
      store.put(Table.JOB_INDEX.key(), widened.build().toByteArray());
    }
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
