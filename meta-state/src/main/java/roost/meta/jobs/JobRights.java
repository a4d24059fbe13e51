package roost.meta.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import roost.consensus.View;
import roost.meta.access.Members;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Snapshots;
import roost.meta.namespace.Tree;
import roost.meta.stored.RunningJob;
import roost.wire.JobTrust;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.Versions;
import roost.wire.access.Credential;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.PinnedOwners;
import roost.wire.proto.Priority;

/**
 * Holds jobs to their owners' rights: at the start, at the end, and whenever a right is taken away.
 */
public final class JobRights {
  private static final String HIGH_PRIORITY_GROUP = "high-priority";
  private static final int PRIORITY_RECHECKED_SINCE_FORMAT = 6;

  private static final int MENDING_EXEMPT_SINCE_FORMAT = 8;

  private JobRights() {}

  /** The leader submits it, and it gives nobody anything to read. */
  private static boolean isTheClustersOwn(JobRecord job) {
    return job.getOwner().isEmpty() && job.getSpec().hasMends();
  }

  static void requireHighPriority(View view, String owner) throws RoostException {
    if (!owner.equals(Credential.ADMIN) && !Members.has(view, HIGH_PRIORITY_GROUP, owner)) {
      throw new RoostException(
          ErrorCode.DENIED,
          "You may not use high priority. Leave --priority out, or ask an admin to run `roost group %s --add %s`"
              .formatted(HIGH_PRIORITY_GROUP, owner));
    }
  }

  /** It comes before any other check, so that no refusal shows what is in a private folder. */
  public static void requireAllowed(View view, Actor actor, JobSpec spec) throws RoostException {
    if (actor.format() >= Rights.SINCE_FORMAT) {
      Rights rights = Rights.of(view, actor);
      requireInputs(rights, spec);
      requireOutput(rights, spec);
    }
  }

  /**
   * The snapshots that a job will read. Fails with DENIED unless its owner may read their sources.
   */
  static Set<Long> snapshotsOf(View view, Actor actor, JobSpec spec) throws RoostException {
    Set<Long> snapshots = new TreeSet<>();
    // Tasks get every file, and an analyst's code need not skip any.
    boolean skipsHidden = JobTrust.runsOnlyRoostsCode(JobRecord.newBuilder().setSpec(spec).build());
    Rights rights = Rights.of(view, actor);
    for (FilePath path : Pins.readBy(spec)) {
      for (long snapshot : new Snapshots(view).reachedFrom(path)) {
        if (snapshots.add(snapshot) && !rights.mayReadSourceOf(snapshot)) {
          throw rights.deniedAtSource(path.toString());
        }
        if (!skipsHidden || !new Snapshots(view).isHiddenBelow(snapshot, path)) {
          rights.requireNoneClosed(snapshot, path);
        }
      }
    }
    return snapshots;
  }

  /** Whether the path lies in what the job says that it reads. */
  public static boolean names(JobSpec spec, FilePath path) throws RoostException {
    return Pins.readBy(spec).stream().anyMatch(path::isAtOrBelow);
  }

  /** Where the originals lie of what a job reads through snapshots. */
  public static Set<String> originalsOf(View view, JobSpec spec) throws RoostException {
    Set<String> originals = new TreeSet<>();
    for (FilePath path : Pins.readBy(spec)) {
      originals.addAll(new Snapshots(view).originalsOf(path));
    }
    return originals;
  }

  /** The same end, or a failure if the output would now land in another's folder. */
  public static EndJob checked(View view, Actor actor, EndJob end) throws RoostException {
    if (actor.format() < Rights.SINCE_FORMAT || end.getState() != JobState.SUCCEEDED) {
      return end;
    }
    JobRecord job = new JobRecords(view).get(Runs.jobOf(end.getJob()));
    try {
      if (!job.getOwner().isEmpty()) {
        requireOutput(
            Rights.in(view, Tree.current(view), job.getOwner(), actor.format()), job.getSpec());
      }
      return end;
    } catch (RoostException refusal) {
      return failure(end.toBuilder(), refusal);
    }
  }

  /** The ends of the running jobs whose owners could not submit them now. */
  public static List<EndJob> forfeited(View view, long epoch, int format) throws RoostException {
    List<EndJob> ends = new ArrayList<>();
    JobRecords records = new JobRecords(view);
    for (RunningJob running : records.index().getRunningList()) {
      JobRecord job = records.get(running.getId());
      if (format >= MENDING_EXEMPT_SINCE_FORMAT && isTheClustersOwn(job)) {
        continue;
      }
      try {
        Rights now = Rights.in(view, Tree.current(view), job.getOwner(), format);
        requireInputs(
            Rights.in(view, Tree.pinned(view, job.getId()), job.getOwner(), format)
                .withOwners(job.getPinnedOwnersList()),
            job.getSpec());
        requireOutput(now, job.getSpec());
        if (format >= PRIORITY_RECHECKED_SINCE_FORMAT
            && job.getSpec().getPriority() == Priority.HIGH) {
          requireHighPriority(view, job.getOwner());
        }
        if (!running.getSnapshotsList().stream().allMatch(now::mayReadSourceOf)) {
          throw now.deniedAtSource("its input");
        }
      } catch (RoostException refusal) {
        EndJob.Builder end = EndJob.newBuilder().setJob(Runs.currentId(job)).setEpoch(epoch);
        ends.add(failure(end.setReport(records.progress(job.getId()).getReport()), refusal));
      }
    }
    return ends;
  }

  static List<PinnedOwners> ownersToPin(View view, Actor actor, JobSpec spec)
      throws RoostException {
    if (actor.format() < Rights.GUESTS_SINCE_FORMAT) {
      return List.of();
    }
    Rights rights = Rights.of(view, actor);
    return Pins.readBy(spec).stream().flatMap(path -> rights.ownersToPin(path).stream()).toList();
  }

  /** Today's rights to the files as they lay when a running job was submitted. */
  public static Rights pinned(View view, long id) throws RoostException {
    JobRecord job = new JobRecords(view).get(id);
    String who = isTheClustersOwn(job) ? Credential.ADMIN : job.getOwner();
    return Rights.in(view, Tree.pinned(view, id), who, Versions.format());
  }

  /**
   * Where an import's tasks save their files, which is not the job's output. Null for other jobs.
   */
  public static @Nullable String importTarget(JobSpec spec) {
    return spec.getJobClass().equals(JobTrust.IMPORT) && spec.getArgsCount() > 1
        ? spec.getArgs(1)
        : null;
  }

  private static void requireInputs(Rights rights, JobSpec spec) throws RoostException {
    for (FilePath path : Pins.readBy(spec)) {
      rights.requireReadable(path);
    }
  }

  private static void requireOutput(Rights rights, JobSpec spec) throws RoostException {
    if (!spec.getOutput().isEmpty()) {
      rights.requireWritable(FilePath.parse(spec.getOutput()));
    }
    String imported = importTarget(spec);
    if (imported != null) {
      rights.requireWritable(FilePath.parse(imported));
    }
  }

  private static EndJob failure(EndJob.Builder end, RoostException refusal) {
    end.getReportBuilder()
        .setErrorCode(refusal.code())
        .setError(
            "The job's owner lost a right while it ran. "
                + refusal.failure().getMessage().replace(" Nothing was changed.", ""));
    return end.setState(JobState.FAILED).build();
  }
}
