package roost.meta.jobs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import roost.consensus.View;
import roost.meta.namespace.ChangeFeed;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Tree;
import roost.meta.stored.Series;
import roost.wire.JobInputs;
import roost.wire.JobTrust;
import roost.wire.KeyRanges;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.MendedStage;
import roost.wire.proto.Priority;

/**
 * A job that gives a series' kept output its second copy again, after a worker was lost. It repeats
 * the maps of a recent scan, at low priority. They adopt what still has two copies, and decode the
 * rest. It reduces nothing, reads no reference, and writes no output. See
 * journal/what-a-death-costs.md.
 */
public record KeptMending(long series, JobSpec spec) {
  /** Beyond a long weekend. Mending counts as a use, and must not keep a series for ever. */
  private static final long RECENT_MILLIS = Duration.ofDays(4).toMillis();

  /** One for each series that Roost's own jobs have lately used. An analyst's jar is gone. */
  public static List<KeptMending> all(View view, long nowMillis) throws RoostException {
    JobRecords records = new JobRecords(view);
    Map<Long, JobRecord> latest = new HashMap<>();
    // A thousand small jobs may have ended since the night.
    Set<Long> ended = new TreeSet<>(new History(view).latestOfEachLabel());
    ended.addAll(records.index().getEndedList());
    for (long id : ended) {
      JobRecord job = records.get(id);
      if (job.getState() == JobState.SUCCEEDED
          && nowMillis - job.getEndedMillis() < RECENT_MILLIS
          && JobTrust.runsOnlyRoostsCode(job)
          && !job.getSpec().getNoReuse()
          && !job.getSpec().hasMends()) {
        List<JobRecord> runs = Catalogue.keepingRuns(job.toBuilder().clearStageTasks());
        // Only a selection says that all of a series' stages gather alike.
        if (!runs.isEmpty() && !runs.getLast().getSpec().getKeptSelection().isEmpty()) {
          // The next night will be like the last, and its maps' notes hold only in a like job.
          latest.merge(
              seriesOf(runs.getLast()),
              runs.getLast(),
              (old, run) -> isFollowUp(run) && !isFollowUp(old) ? old : run);
        }
      }
    }
    List<KeptMending> all = new ArrayList<>();
    for (Series series : ChangeFeed.index(view).getSeriesList()) {
      JobRecord run = latest.get(series.getKey());
      if (run != null) {
        all.add(new KeptMending(series.getKey(), specOf(view, run)));
      }
    }
    return all;
  }

  /** Whether no job is at work on all of the series' keys, and no other series is being mended. */
  public boolean mayStart(View view) throws RoostException {
    return new JobRecords(view)
        .running().stream()
            .noneMatch(
                job ->
                    job.getSpec().hasMends()
                        || (job.getKeptInput().getSeries() == series
                            && !isFollowUp(Runs.current(job))));
  }

  private static long seriesOf(JobRecord run) throws RoostException {
    List<String> inputs = new ArrayList<>();
    for (String input : JobInputs.of(run.getSpec())) {
      inputs.add(FilePath.parse(input).toString());
    }
    return SeriesKey.of(run, inputs);
  }

  private static JobSpec specOf(View view, JobRecord run) throws RoostException {
    // Maps need a genome, but not a model that may be gone by now.
    List<String> pinned = new ArrayList<>();
    for (String path : run.getSpec().getPinnedList()) {
      if (Tree.current(view).find(FilePath.parse(path)) != null) {
        pinned.add(path);
      }
    }
    return run.getSpec().toBuilder()
        .setMends(MendedStage.newBuilder().setStage(run.getStage()))
        .setName("mend-kept")
        .setCommand(
            "Restore the second copy of what job %d kept".formatted(Runs.jobOf(run.getId())))
        .setPriority(Priority.LOW)
        .clearOutput()
        .clearReferences()
        .clearPinned()
        .addAllPinned(pinned)
        .clearLabel()
        .clearDeadlineMillis()
        .clearKeyRanges()
        .build();
  }

  private static boolean isFollowUp(JobRecord run) {
    return KeyRanges.isFollowUp(run.getSpec());
  }
}
