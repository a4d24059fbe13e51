package roost.meta.rules;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.meta.jobs.Accounts;
import roost.meta.jobs.JobRecords;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FolderQuotas;
import roost.meta.namespace.Tree;
import roost.meta.stored.FolderQuota;
import roost.meta.stored.RunningJob;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Quota;
import roost.wire.proto.Totals;
import roost.wire.proto.Use;

/**
 * Compares what a command's accounts use before and after it. It objects only to one that has grown
 * past its quota, so whoever is over one can still rename, restore and purge.
 */
public final class QuotaCheck {
  private record Watched(Use before, Supplier<Use> now) {}

  /** Room that an account needs beyond what it uses. */
  private record Room(long bytes, long files) {
    static final Room NONE = new Room(0, 0);
  }

  private final Transaction store;
  private final boolean exact;
  private final Accounts accounts;
  private final Map<Long, FilePath> folders = new LinkedHashMap<>();
  private final List<Watched> watched = new ArrayList<>();
  private final Set<String> owners = new HashSet<>();
  private @Nullable RunningJob writer;
  private Room inFolders = Room.NONE;
  private Room ofOwner = Room.NONE;

  QuotaCheck(Transaction store, Actor actor) {
    this.store = store;
    accounts = new Accounts(store, actor.format());
    exact = actor.format() >= Accounts.EXACT_SINCE_FORMAT;
  }

  /** Comes once the command has named its accounts, and before it is applied. */
  void begin() {
    folders.forEach((id, path) -> watch(() -> accounts.ofFolder(id, path)));
  }

  /** What a task saves belongs to the owner of its job's run. */
  public void watchSaver(Actor actor, long run) {
    RunningJob job = actor.isTask() ? new JobRecords(store).findRunning(Runs.jobOf(run)) : null;
    watchOwner(job == null ? actor.owner() : job.getOwner());
  }

  public void watchFoldersOf(List<NamedFile> files) throws RoostException {
    if (FolderQuotas.anyEver(store)) {
      Set<FilePath> parents = new LinkedHashSet<>();
      for (NamedFile file : files) {
        FilePath path = FilePath.parseNew(file.getPath());
        parents.add(path.isRoot() ? path : path.parent());
      }
      parents.forEach(parent -> folders.putAll(FolderQuotas.onTheWayTo(store, parent)));
    }
  }

  public void watchAllOwners() {
    if (exact) {
      accounts.owners().forEach(use -> watchOwner(use.getAccount().getOwner()));
    }
  }

  /** A job's output, if it has one, needs room for a file at least. */
  public void watchNewJob(Actor actor, String output) throws RoostException {
    if (!output.isEmpty()) {
      inFolders = new Room(1, 1);
      ofOwner = new Room(1, 1 + (exact ? missingFolders(FilePath.parse(output)) : 0));
    }
    watchOwner(actor.owner());
    watchPath(output);
  }

  /** If this run's output passes a quota, the job fails, and the command is not refused. */
  public void watchOutput(long run) throws RoostException {
    JobRecords jobs = new JobRecords(store);
    RunningJob job = jobs.findRunning(Runs.jobOf(run));
    if (job == null) {
      return;
    }
    writer = job;
    watchOwner(job.getOwner());
    if (FolderQuotas.anyEver(store)) {
      watchPath(jobs.get(job.getId()).getSpec().getOutput());
    }
    for (long folder : folders.keySet()) {
      FolderQuota quota = Objects.requireNonNull(FolderQuotas.of(store, folder));
      if (!quota.getJobsList().contains(job.getId())) {
        List<Long> running =
            jobs.index().getRunningList().stream()
                .map(RunningJob::getId)
                .filter(quota.getJobsList()::contains)
                .toList();
        FolderQuotas.save(
            store, folder, quota.toBuilder().clearJobs().addAllJobs(running).addJobs(job.getId()));
      }
    }
  }

  /** The parents that it lacks become the actor's. */
  public void watchArrival(String path, Actor actor) throws RoostException {
    watchPath(path);
    if (exact) {
      watchOwner(actor.owner());
    }
  }

  private int missingFolders(FilePath path) {
    return path.names().size() - Tree.current(store).way(path).size();
  }

  public void watchPath(String path) throws RoostException {
    if (!path.isEmpty()) {
      folders.putAll(FolderQuotas.onTheWayTo(store, FilePath.parse(path)));
    }
  }

  public void watchOwner(String owner) {
    if (owners.add(owner) && Accounts.limits(accounts.quotaOf(owner))) {
      watch(() -> accounts.ofOwner(owner));
    }
  }

  private void watch(Supplier<Use> use) {
    watched.add(new Watched(use.get(), use));
  }

  /**
   * Call it after the command. Refuses a user's, and returns the end of a job that has written too
   * much.
   */
  Optional<EndJob> enforce(long epoch) throws RoostException {
    for (Watched account : watched) {
      Room needed = account.before.getAccount().hasOwner() ? ofOwner : inFolders;
      String excess = excess(account.before, account.now.get(), needed);
      if (excess != null && writer == null) {
        throw new RoostException(ErrorCode.DENIED, excess + " Nothing was changed");
      }
      if (excess != null && writer != null) {
        EndJob.Builder end = EndJob.newBuilder().setJob(JobRecords.runOf(writer)).setEpoch(epoch);
        end.setReport(new JobRecords(store).progress(writer.getId()).getReport());
        return Optional.of(failure(end, excess));
      }
    }
    return Optional.empty();
  }

  /**
   * The same end, or a failure if the output may not be published. A job's end is never refused.
   */
  public EndJob checked(EndJob end) throws RoostException {
    String excess =
        exact && end.getState() == JobState.SUCCEEDED
            ? excessOfOutput(Runs.jobOf(end.getJob()))
            : null;
    return excess == null ? end : failure(end.toBuilder(), excess);
  }

  /** Of what has not counted so far: its folders, and all of it for a quota that came late. */
  private @Nullable String excessOfOutput(long id) throws RoostException {
    JobRecords jobs = new JobRecords(store);
    JobRecord job = jobs.get(id);
    RunningJob running = jobs.findRunning(id);
    if (running == null || !Runs.isInLastStage(job) || job.getSpec().getOutput().isEmpty()) {
      return null;
    }
    FilePath output = FilePath.parse(job.getSpec().getOutput());
    Totals written = accounts.outputIn(running.getFolder());
    for (Map.Entry<Long, FilePath> folder : FolderQuotas.onTheWayTo(store, output).entrySet()) {
      if (!Objects.requireNonNull(FolderQuotas.of(store, folder.getKey()))
          .getJobsList()
          .contains(id)) {
        Use use = accounts.ofFolder(folder.getKey(), folder.getValue());
        String excess = excess(use, use, new Room(written.getBytes(), written.getFiles()));
        if (excess != null) {
          return excess;
        }
      }
    }
    Use use = accounts.ofOwner(job.getOwner());
    return excess(use, use, new Room(0, written.getFolders() + missingFolders(output)));
  }

  private static EndJob failure(EndJob.Builder end, String excess) {
    end.getReportBuilder().setErrorCode(ErrorCode.DENIED).setError(excess);
    return end.setState(JobState.FAILED).build();
  }

  private static @Nullable String excess(Use before, Use after, Room needed) {
    Quota quota = after.getQuota();
    long bytes = after.getBytes() + needed.bytes;
    long files = after.getFiles() + needed.files;
    boolean ofBytes = quota.hasBytes() && bytes > Math.max(quota.getBytes(), before.getBytes());
    if (!ofBytes && !(quota.hasFiles() && files > Math.max(quota.getFiles(), before.getFiles()))) {
      return null;
    }
    return String.format(
        Locale.ROOT,
        "This would take %s past its quota of %,d %s, which counts the trash, what only snapshots hold, and running jobs' output. Free some with `roost rm --purge`, or ask an admin for more.",
        after.getAccount().hasOwner()
            ? "the account of " + after.getAccount().getOwner()
            : after.getAccount().getPath(),
        ofBytes ? quota.getBytes() : quota.getFiles(),
        ofBytes ? "bytes" : "files");
  }
}
