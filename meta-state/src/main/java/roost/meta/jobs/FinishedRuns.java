package roost.meta.jobs;

import java.util.List;
import java.util.Optional;
import roost.consensus.Transaction;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Namespace;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Trash;
import roost.meta.namespace.Tree;
import roost.wire.EachJobs;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecordOrBuilder;
import roost.wire.proto.JobState;

/**
 * Keeps what a job of {@code roost each} had finished when it failed or was cancelled, for {@code
 * --resume}. It goes to the trash, which gives it rights, quotas, purges and an end.
 *
 * @param owner acts as the job's owner
 * @param folder the job's hidden one
 */
record FinishedRuns(Transaction store, long index, Actor owner, long folder) {
  private static final int MOST_NAME_CHARS = 200;
  private static final int KEPT_AFTER_ANY_FAILURE_SINCE_FORMAT = 8;

  /** For a job that succeeds. */
  void dropRecords() throws RoostException {
    FilePath records = FilePath.parseRelative(EachJobs.RECORDS);
    if (Tree.current(store, folder).find(records) != null) {
      new Namespace(store, index, folder, owner).purge(records, List.of());
    }
  }

  /**
   * Returns the folder's path in the trash. Without one, the caller must discard the folder: a job
   * that lacked space, a right or room in a quota keeps nothing.
   */
  Optional<FilePath> setAside(JobRecordOrBuilder job) throws RoostException {
    ErrorCode code = job.getReport().getErrorCode();
    boolean mayResume =
        job.getState() == JobState.CANCELLED
            || (owner.format() >= KEPT_AFTER_ANY_FAILURE_SINCE_FORMAT
                ? code != ErrorCode.NO_SPACE && code != ErrorCode.DENIED
                : code == ErrorCode.INTERNAL);
    if (!mayResume || Tree.current(store, folder).isEmpty(folder)) {
      return Optional.empty();
    }
    Namespace names = new Namespace(store, index, Tree.ROOT, owner);
    FilePath path;
    try {
      path = placeFor(job);
      Rights.of(store, owner).requireWritable(path);
      names.requireFree(path);
    } catch (RoostException refused) {
      return Optional.empty();
    }
    names.publish(folder, path);
    new Trash(store, index, owner).add(path, false);
    return Optional.of(path);
  }

  /** Never the output's own path, where a restore would pass it off as whole. No folder is made. */
  private FilePath placeFor(JobRecordOrBuilder job) throws RoostException {
    FilePath output = FilePath.parse(job.getSpec().getOutput());
    FilePath parent = output.parent();
    while (!parent.isRoot() && Tree.current(store).find(parent) == null) {
      parent = parent.parent();
    }
    String name = output.name().length() > MOST_NAME_CHARS ? "" : output.name();
    return FilePath.parseNew(Pins.withSlash(parent) + "_" + name + ".unfinished-" + job.getId());
  }
}
