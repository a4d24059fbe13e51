package roost.wire;

import java.util.List;
import java.util.stream.IntStream;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.StageInput;
import roost.wire.proto.StageReport;
import roost.wire.proto.TaskCounts;

/**
 * Shows each stage of a job to the scheduler, the workers and the runners as an ordinary job, its
 * <i>run</i>. A run's id is the job's with the stage's number in the top byte, and the count of its
 * rewinds below it. So a job of one stage begins as its own run. See journal/stages.md.
 */
public final class Runs {
  public static final int MOST_STAGES = 100;

  private static final int STAGE_SHIFT = 56;
  private static final int REWINDS_SHIFT = 51;

  public static final int MOST_REWINDS = (1 << (STAGE_SHIFT - REWINDS_SHIFT)) - 1;

  /** Ids can jump by 10¹² at a start, so this allows for thousands of such jumps. */
  public static final long LAST_JOB = (1L << REWINDS_SHIFT) - 1;

  private Runs() {}

  public static long id(long job, int stage, int rewinds) {
    return job | (long) stage << STAGE_SHIFT | (long) rewinds << REWINDS_SHIFT;
  }

  /** The id that users know, which is also the log index that pins the job's input. */
  public static long jobOf(long run) {
    return run & LAST_JOB;
  }

  /** From 0. */
  public static int stageOf(long run) {
    return (int) (run >>> STAGE_SHIFT);
  }

  /** For messages, after the word "job". */
  public static String name(long run) {
    return jobOf(run) + (stageOf(run) == 0 ? "" : " (stage " + (stageOf(run) + 1) + ")");
  }

  public static long currentId(JobRecord job) {
    return id(job.getId(), job.getStage(), job.getRewind().getCount());
  }

  public static boolean isInLastStage(JobRecord job) {
    return job.getStage() + 1 >= job.getSpec().getStagesCount();
  }

  /**
   * The run of the stage that a job is in. Of earlier stages it has only the counters, and the
   * bytes that they still hold.
   */
  public static JobRecord current(JobRecord job) {
    if (job.getSpec().getStagesCount() == 0) {
      return job.hasRewind() ? job.toBuilder().setId(currentId(job)).build() : job;
    }
    JobReport earlier = job.getEarlierStages();
    JobRecord.Builder run = job.toBuilder();
    if (!job.getKeptInput().getStagesList().contains(job.getStage())) {
      run.clearKeptInput();
    }
    return run.setId(currentId(job))
        .setSpec(currentSpec(job))
        .addAllStaged(job.getHandedOnList())
        .clearHandedOn()
        .setEarlierStages(
            JobReport.newBuilder()
                .addAllCounters(earlier.getCountersList())
                .setWrittenBytes(temporaryBytes(job)))
        .build();
  }

  /**
   * What a change to a job means for its runs: the one before has ended, and then its own state.
   */
  public static List<JobRecord> changedBy(JobRecord job) {
    if (job.getStage() == 0 && !job.hasRewind()) {
      return List.of(current(job));
    }
    long ended =
        job.getStage() == 0
            ? job.getRewind().getEndedRun()
            : id(
                job.getId(),
                job.getStage() - (job.getSkippedStageBefore() ? 2 : 1),
                job.getRewind().getCount());
    JobRecord.Builder before = JobRecord.newBuilder().setId(ended);
    return List.of(before.setState(JobState.SUCCEEDED).build(), current(job));
  }

  private static long temporaryBytes(JobRecord job) {
    List<StageReport> ended = job.getEarlierStages().getEndedStagesList();
    return IntStream.range(0, ended.size())
        .filter(stage -> stage == ended.size() - 1 || job.getSpec().getStages(stage).getFilesLast())
        .mapToLong(stage -> ended.get(stage).getWrittenBytes())
        .sum();
  }

  /** The user's numbers of tasks go before the last finisher's, and those before the stage's. */
  private static JobSpec currentSpec(JobRecord job) {
    JobSpec whole = job.getSpec();
    JobSpec shape = whole.getStages(job.getStage());
    JobSpec.Builder spec = whole.toBuilder().clearStages().clearMaps().clearReduces();
    copyShape(shape, spec);
    TaskCounts sized = job.getStageTasks();
    if (sized.getMaps() > 0) {
      spec.setMaps(sized.getMaps());
    }
    if (sized.getKeyRangesCount() > 0 && !shape.getKeptForm().isEmpty()) {
      spec.clearKeyRanges().addAllKeyRanges(sized.getKeyRangesList());
    }
    boolean mapOnly = spec.hasReduces() && spec.getReduces() == 0;
    if (sized.getReduces() > 0 && !mapOnly) {
      spec.setReduces(sized.getReduces());
    }
    boolean takesMaps =
        shape.getReads() == StageInput.JOB_INPUT || (job.getStage() == 0 && !shape.hasMaps());
    if (whole.hasMaps() && takesMaps) {
      spec.setMaps(whole.getMaps());
    }
    if (!isInLastStage(job)) {
      spec.clearFilesPerReduce();
    } else if (whole.hasReduces()) {
      spec.setReduces(whole.getReduces());
    }
    if (shape.getReads() != StageInput.JOB_INPUT) {
      spec.setInput(shape.getReads() == StageInput.TEMPORARY_FILES ? "/" : "").clearMoreInputs();
    }
    return spec.build();
  }

  /** Field by field, so that a stage can't bring paths or code that nobody has checked. */
  private static void copyShape(JobSpec from, JobSpec.Builder to) {
    to.setReads(from.getReads())
        .setSplittable(from.getSplittable())
        .setRangePartitioned(from.getRangePartitioned())
        .setHasFinisher(from.getHasFinisher())
        .setHasGatherer(from.getHasGatherer())
        .setKeptForm(from.getKeptForm())
        .setKeptSelection(from.getKeptSelection())
        .setInPieces(from.getInPieces())
        .clearKeyRanges()
        .addAllKeyRanges(from.getKeyRangesList());
    if (from.hasMaps()) {
      to.setMaps(from.getMaps());
    }
    if (from.hasReduces()) {
      to.setReduces(from.getReduces());
    }
  }
}
