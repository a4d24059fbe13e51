package roost.scheduler;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.figures.Excerpts;
import roost.scheduler.plan.Plan;
import roost.wire.Frames;
import roost.wire.JobProblems;
import roost.wire.JobTotals;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FindInputFile;
import roost.wire.proto.FoundInputFile;
import roost.wire.proto.InputSplit;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobReportsRequest;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.JobStatusRequest;
import roost.wire.proto.NamedFile;

/**
 * Answers users' and tasks' questions about jobs, from the log's records and the core's live
 * reports.
 */
final class JobQueries {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);
  private static final Duration REPORT_PATIENCE = Duration.ofSeconds(1);
  private static final int PAGE_BYTES = 4 << 20;
  private static final int MOST_LISTED_CHARS = 2000;

  /** Completed with the record to answer with, or with null to make the caller look again. */
  private record Waiter(long job, CompletableFuture<@Nullable JobRecord> end) {}

  private final JobLedger ledger;
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

  JobQueries(JobLedger ledger) {
    this.ledger = ledger;
  }

  JobRecord status(JobStatusRequest request, CoreLoop loop)
      throws IOException, InterruptedException {
    JobRecord job = latest(request, loop);
    if (job.getState() == JobState.SUCCEEDED) {
      // A look at an old job must work with no worker up.
      ledger.awaitWitness(request.getWaitMillis() > 0);
    }
    return job;
  }

  private JobRecord latest(JobStatusRequest request, CoreLoop loop)
      throws IOException, InterruptedException {
    Waiter waiter = new Waiter(request.getJob(), new CompletableFuture<>());
    // Before the read, so that an end can't slip between the two.
    waiters.add(waiter);
    try {
      JobRecord job = ledger.job(request.getJob());
      if (job.getState() == JobState.RUNNING && request.getWaitMillis() > 0) {
        long millis = Math.min(request.getWaitMillis(), LONGEST_WAIT.toMillis());
        JobRecord later = waiter.end.completeOnTimeout(job, millis, TimeUnit.MILLISECONDS).join();
        job = later != null ? later : ledger.job(request.getJob());
      }
      return withReport(job, reportsOf(List.of(job), loop));
    } finally {
      waiters.remove(waiter);
    }
  }

  JobList list(CoreLoop loop) throws IOException, InterruptedException {
    List<JobRecord> jobs = new ArrayList<>();
    ledger.listJobs(
        JobReportsRequest.getDefaultInstance(),
        job -> jobs.add(withEarlierStages(figuresOf(job), job)));
    JobList.Builder list = JobList.newBuilder().setEndedUsage(ledger.endedUsage());
    LiveReports.Answer live = reportsOf(jobs, loop);
    for (JobRecord job : jobs) {
      list.addJobs(figuresOf(withReport(job, live)));
    }
    return list.build();
  }

  /** A running job's report is yet to be added up. */
  private static JobRecord withEarlierStages(JobRecord listed, JobRecord whole) {
    return whole.getState() == JobState.RUNNING && whole.hasEarlierStages()
        ? listed.toBuilder()
            .setEarlierStages(whole.getEarlierStages().toBuilder().clearLogs())
            .build()
        : listed;
  }

  /** Leaves out all that a job's author can make long. */
  private static JobRecord figuresOf(JobRecord job) {
    JobRecord.Builder figures = listed(job).toBuilder();
    JobSpec spec = job.getSpec();
    figures.setSpec(
        JobSpec.newBuilder()
            .setName(head(spec.getName()))
            .setOutput(head(spec.getOutput()))
            .setPriority(spec.getPriority())
            .setLabel(spec.getLabel())
            .setDeadlineMillis(spec.getDeadlineMillis())
            .addAllStages(
                Collections.nCopies(spec.getStagesCount(), JobSpec.getDefaultInstance())));
    figures
        .getReportBuilder()
        .clearCounters()
        .addAllCounters(JobProblems.counterIn(job.getReport()))
        .clearSummary()
        .clearStatuses()
        .clearWaiting()
        .addAllWaiting(
            job.getReport().getWaitingList().stream().limit(1).map(JobQueries::head).toList())
        .setError(head(job.getReport().getError()));
    return figures.build();
  }

  private static String head(String text) {
    return Excerpts.head(text, MOST_LISTED_CHARS);
  }

  private static JobRecord listed(JobRecord job) {
    JobRecord.Builder listed =
        job.toBuilder()
            .clearBoundaries()
            .clearStaged()
            .clearProgress()
            .clearHandedOn()
            .clearEarlierStages();
    listed.getSpecBuilder().clearArgs();
    listed.getReportBuilder().clearLogs();
    return listed.build();
  }

  JobList reports(JobReportsRequest request, CoreLoop loop)
      throws IOException, InterruptedException {
    List<JobRecord> jobs = new ArrayList<>();
    AtomicLong read = new AtomicLong();
    ledger.listJobs(
        request,
        job ->
            jobs.add(withEarlierStages(listed(job), job))
                && read.addAndGet(job.getSerializedSize()) < PAGE_BYTES);
    JobList.Builder page = JobList.newBuilder();
    LiveReports.Answer live = reportsOf(jobs, loop);
    long bytes = 0;
    for (int i = 0; i < jobs.size() && bytes < PAGE_BYTES; i++) {
      JobRecord job = listed(withReport(jobs.get(i), live));
      page.addJobs(job);
      bytes += job.getSerializedSize();
    }
    return page.setLast(read.get() < PAGE_BYTES && page.getJobsCount() == jobs.size()).build();
  }

  FoundInputFile findInputFile(FindInputFile request, CoreLoop loop) throws IOException {
    if (request.getMorePathsCount() >= SchedulerMethods.MOST_FILES_FOUND) {
      throw new RoostException(ErrorCode.INVALID, "Too many files are asked for at once");
    }
    if (request.getTemporary() || !request.getPath().isEmpty()) {
      List<String> paths =
          Stream.concat(Stream.of(request.getPath()), request.getMorePathsList().stream()).toList();
      return located(
              request.getTemporary()
                  ? ledger.temporaryFiles(request.getJob(), paths)
                  : ledger.pinnedFiles(request.getJob(), paths))
          .build();
    }
    Plan plan = loop.plans.of(request.getJob());
    if (plan == null && ledger.job(Runs.jobOf(request.getJob())).getState() == JobState.RUNNING) {
      // The caller tries again, as it did during the failover.
      throw new RoostException(ErrorCode.NOT_LEADER, "A new scheduler is still planning the job");
    }
    InputSplit split = plan == null ? null : findFile(plan, request, loop);
    if (split == null) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          "Job %d has ended, or has no input file at byte %d of block %s"
              .formatted(
                  request.getJob(), request.getOffset(), Frames.blockName(request.getBlock())));
    }
    return located(List.of(split.getFile())).setFileIndex(split.getFileIndex()).build();
  }

  private FoundInputFile.Builder located(List<NamedFile> files) {
    FoundInputFile.Builder found = FoundInputFile.newBuilder().setFile(files.getFirst());
    found.addAllMoreFiles(files.subList(1, files.size()));
    files.stream()
        .flatMap(file -> file.getData().getExtentsList().stream())
        .map(extent -> Frames.group(extent.getBlock()))
        .distinct()
        .forEach(group -> found.addLocations(ledger.locate(group)));
    return found;
  }

  private static @Nullable InputSplit findFile(Plan plan, FindInputFile request, CoreLoop loop)
      throws RoostException {
    try {
      return plan.findFile(request.getBlock(), request.getOffset());
    } catch (IOException e) {
      loop.plans.repair(request.getJob());
      throw new RoostException(ErrorCode.NOT_LEADER, "The job's plan is being made again", e);
    }
  }

  private static LiveReports.Answer reportsOf(List<JobRecord> jobs, CoreLoop loop)
      throws InterruptedException {
    return loop.reports.of(
        jobs.stream()
            .filter(job -> job.getState() == JobState.RUNNING)
            .map(Runs::currentId)
            .toList(),
        REPORT_PATIENCE);
  }

  private JobRecord withReport(JobRecord job, LiveReports.Answer live) throws IOException {
    if (job.getState() != JobState.RUNNING) {
      return job;
    }
    JobReport report = live.reports().get(Runs.currentId(job));
    if (report != null) {
      return withTotals(job, report);
    }
    // It may have ended since it was read, or have gone on to its next stage.
    JobRecord latest = live.current() ? ledger.job(job.getId()) : job;
    return latest.getState() == JobState.RUNNING && latest.getStage() > 0
        ? withTotals(latest, JobReport.getDefaultInstance())
        : latest;
  }

  private JobRecord withTotals(JobRecord job, JobReport stage) throws IOException {
    JobRecord.Builder whole =
        job.toBuilder().setReport(JobTotals.overStages(job, stage)).clearEarlierStages();
    Optional<JobRecord> precedent =
        job.getSpec().getLabel().isEmpty() ? Optional.empty() : ledger.precedentOf(job);
    ExpectedEnds.of(whole.build(), precedent, System.currentTimeMillis())
        .ifPresent(whole::setExpectedEnd);
    return whole.build();
  }

  void ended(JobRecord job) {
    for (Waiter waiter : waiters) {
      if (waiter.job == job.getId()) {
        waiter.end.complete(job);
      }
    }
  }

  /** Lets the waiting callers go, as this member will see no more ends first-hand. */
  void releaseWaiters() {
    waiters.forEach(waiter -> waiter.end.complete(null));
  }
}
