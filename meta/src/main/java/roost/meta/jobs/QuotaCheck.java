package roost.meta.jobs;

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
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FolderQuotas;
import roost.meta.namespace.Rights;
import roost.meta.stored.FolderQuota;
import roost.meta.stored.RunningJob;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobState;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Quota;
import roost.wire.proto.RecordResults;
import roost.wire.proto.Use;

/**
 * Compares what a command's accounts use before and after it. It objects only to one that has grown
 * past its quota, so whoever is over one can still rename, restore and purge.
 */
public final class QuotaCheck {
  private record Watched(Use before, Supplier<Use> now) {}

  private final Transaction store;
  private final Accounts accounts;
  private final Map<Long, FilePath> folders = new LinkedHashMap<>();
  private final List<Watched> watched = new ArrayList<>();
  private final Set<String> owners = new HashSet<>();
  private @Nullable RunningJob writer;
  private boolean needsRoom;

  /** Make it before the command is applied. */
  public QuotaCheck(Transaction store, Actor actor, Command command) throws RoostException {
    this.store = store;
    accounts = new Accounts(store);
    if (actor.format() >= Rights.SINCE_FORMAT) {
      watch(command, actor);
      folders.forEach((id, path) -> watch(() -> accounts.ofFolder(id, path)));
    }
  }

  private void watch(Command command, Actor actor) throws RoostException {
    switch (command.getKindCase()) {
      case CREATE_FILES -> {
        CreateFiles create = command.getCreateFiles();
        RunningJob job =
            actor.isTask() ? new JobRecords(store).findRunning(Runs.jobOf(create.getJob())) : null;
        watchOwner(job == null ? actor.owner() : job.getOwner());
        if (FolderQuotas.anyEver(store)) {
          Set<FilePath> parents = new LinkedHashSet<>();
          for (NamedFile file : create.getFilesList()) {
            FilePath path = FilePath.parseNew(file.getPath());
            parents.add(path.isRoot() ? path : path.parent());
          }
          parents.forEach(parent -> folders.putAll(FolderQuotas.onTheWayTo(store, parent)));
        }
      }
      case JOINED -> {
        for (Command save : command.getJoined().getSavesList()) {
          watch(save, Actor.of(save, actor.format()));
        }
      }
      case CHANGE_OBJECT -> {
        watchOwner(actor.owner());
        watchPath(command.getChangeObject().getPath());
      }
      case TAKE_SNAPSHOT -> watchOwner(actor.owner());
      case MOVE -> watchPath(command.getMove().getTo());
      case RESTORE -> watchPath(command.getRestore().getTo());
      case SUBMIT_JOB -> {
        String output = command.getSubmitJob().getSpec().getOutput();
        needsRoom = !output.isEmpty();
        watchOwner(actor.owner());
        watchPath(output);
      }
      case RECORD_RESULTS -> watchOutput(command.getRecordResults());
      default -> {}
    }
  }

  private void watchOutput(RecordResults results) throws RoostException {
    JobRecords jobs = new JobRecords(store);
    boolean hasFiles =
        results.getResultsList().stream().anyMatch(result -> result.getFilesCount() > 0);
    RunningJob job = hasFiles ? jobs.findRunning(Runs.jobOf(results.getJob())) : null;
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

  private void watchPath(String path) throws RoostException {
    if (!path.isEmpty()) {
      folders.putAll(FolderQuotas.onTheWayTo(store, FilePath.parse(path)));
    }
  }

  private void watchOwner(String owner) {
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
  public Optional<EndJob> enforce(long epoch) throws RoostException {
    for (Watched account : watched) {
      String excess = excess(account.before, account.now.get());
      if (excess != null && writer == null) {
        throw new RoostException(ErrorCode.DENIED, excess + " Nothing was changed");
      }
      if (excess != null && writer != null) {
        EndJob.Builder end = EndJob.newBuilder().setJob(JobRecords.runOf(writer)).setEpoch(epoch);
        end.setReport(
            new JobRecords(store)
                .progress(writer.getId()).getReport().toBuilder()
                    .setErrorCode(ErrorCode.DENIED)
                    .setError(excess));
        return Optional.of(end.setState(JobState.FAILED).build());
      }
    }
    return Optional.empty();
  }

  private @Nullable String excess(Use before, Use after) {
    Quota quota = after.getQuota();
    // A job's output has a file at least.
    long bytes = after.getBytes() + (needsRoom ? 1 : 0);
    long files = after.getFiles() + (needsRoom ? 1 : 0);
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
