package roost.meta.jobs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.consensus.Transaction;
import roost.meta.access.Withdrawals;
import roost.meta.blocks.Blocks;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Namespace;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Tree;
import roost.meta.stored.JobClaim;
import roost.meta.stored.JobIndex;
import roost.meta.stored.Leftovers;
import roost.meta.stored.Link;
import roost.meta.stored.RunningJob;
import roost.meta.tables.Table;
import roost.wire.JobInputs;
import roost.wire.JobTotals;
import roost.wire.Layout;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.access.Credential;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobProgress;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.LogGeneration;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Priority;
import roost.wire.proto.RecordResults;
import roost.wire.proto.SetBoundaries;
import roost.wire.proto.SubmitJob;

/** One log entry's changes to jobs. A scheduler's command counts only in its own epoch. */
public final class Jobs {
  public static final int MOST_RUNNING = 1000;

  /** So that other jobs can't keep the night out by their number. */
  private static final int FURTHER_HIGH = 100;

  /** The leader and each worker hold the running jobs' records. Small ones pass this bound. */
  private static final long MOST_RECORD_BYTES = 64 << 20;

  private static final long SMALL_RECORD_BYTES = 16 << 10;
  private static final long HEAP_BYTES_FOR_AN_ARGUMENT = 48;
  private static final long MOST_SWEPT_BYTES = 16 << 20;
  private static final int MOST_OUTSIDE_BYTES = 4 << 10;
  private static final Pattern LABEL = Pattern.compile("[\\w.-]{0,64}");
  private static final int EVERY_END_NEEDS_RIGHT_SINCE_FORMAT = 6;

  private final Transaction store;
  private final long currentEpoch;
  private final long index;
  private final Blocks blocks;
  private final Actor actor;
  private final Namespace names;
  private final JobRecords records;
  private final Stages stages;
  private final Catalogue catalogue;
  private final Rewinds rewinds;
  private final List<JobRecord> noLongerBehind = new ArrayList<>();

  public Jobs(Transaction store, long currentEpoch, long index, Blocks blocks, Actor actor) {
    this.store = store;
    this.currentEpoch = currentEpoch;
    this.index = index;
    this.blocks = blocks;
    this.actor = actor;
    this.names = new Namespace(store, index, Tree.ROOT, actor);
    this.records = new JobRecords(store);
    this.stages = new Stages(store, names, blocks);
    this.rewinds = new Rewinds(store, stages);
    this.catalogue = new Catalogue(store, index, blocks, actor);
  }

  public JobRecord submit(SubmitJob request, long timeMillis) throws RoostException {
    JobSpec spec = request.getSpec();
    JobIndex jobs = records.index();
    boolean high = spec.getPriority() == Priority.HIGH;
    if (high) {
      JobRights.requireHighPriority(store, actor.admin() ? Credential.ADMIN : actor.owner());
    }
    if (!LABEL.matcher(spec.getLabel()).matches()) {
      throw invalid(
          "A label has up to 64 letters from A to Z, digits, dots, dashes and underscores");
    }
    if (request.hasOutsideWork()) {
      return enterOutsideWork(request, timeMillis);
    }
    Optional<JobClaim> claim = Retries.claimOf(store, actor, request);
    Optional<RunningJob> same =
        claim.isEmpty() ? Optional.empty() : Retries.jobToJoin(store, actor, spec, claim.get());
    if (same.isPresent()) {
      blocks.commit(request.getAttachmentsList());
      request.getAttachmentsList().forEach(attachment -> blocks.free(attachment.getData()));
      return records.get(same.get().getId()).toBuilder().setJoined(true).build();
    }
    if (jobs.getRunningCount() >= MOST_RUNNING + (high ? FURTHER_HIGH : 0)) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          MOST_RUNNING + " jobs are running, which is the limit. Submit this one when one ends");
    }
    requireId();
    Stages.requireSound(spec);
    requireInputs(spec);
    for (String pinned : spec.getPinnedList()) {
      names.get(actor.parse(pinned));
    }
    List<NamedFile> staged = stage(request);
    if (!spec.getOutput().isEmpty()) {
      names.requireFree(FilePath.parseNew(spec.getOutput()));
    }
    JobRecord.Builder job =
        JobRecord.newBuilder()
            .setId(index)
            .setOwner(actor.owner())
            .setSpec(spec)
            .addAllStaged(staged)
            .setRevokedIndex(
                actor.format() >= Rights.GUESTS_SINCE_FORMAT && !actor.admin()
                    ? Withdrawals.latestPossible(store)
                    : 0)
            .addAllPinnedOwners(JobRights.ownersToPin(store, actor, spec))
            .setSubmittedMillis(timeMillis);
    long recordBytes = actor.legacy() ? 0 : heapBytes(job.build());
    requireMemory(recordBytes, jobs);
    blocks.commit(request.getAttachmentsList());
    RunningJob.Builder running = RunningJob.newBuilder();
    claim.ifPresent(running::setClaim);
    save(
        jobs.toBuilder()
            .addRunning(
                running
                    .setId(index)
                    .setOwner(actor.owner())
                    .setRecordBytes(recordBytes)
                    .setLastStage(
                        actor.format() >= Accounts.EXACT_SINCE_FORMAT
                            ? Math.max(0, spec.getStagesCount() - 1)
                            : 0)
                    .addAllSnapshots(JobRights.snapshotsOf(store, actor, spec))
                    .setFolder(names.newHiddenFolder())
                    .setPins(
                        !spec.getInput().isEmpty()
                            || spec.getReferencesCount() > 0
                            || spec.getPinnedCount() > 0)
                    .addAllPaths(
                        actor.format() == 1 ? List.of() : Pins.pathsOf(spec, actor.format()))));
    Provenances.begin(store, actor, index, spec);
    catalogue.join(job);
    return save(job);
  }

  /** It needs no worker, path or space, so that a lack of those can be told too. */
  private JobRecord enterOutsideWork(SubmitJob request, long timeMillis) throws RoostException {
    JobSpec given = request.getSpec();
    String failure = request.getOutsideWork().getFailure();
    if (request.getAttachmentsCount() > 0 || request.getSerializedSize() > MOST_OUTSIDE_BYTES) {
      throw invalid("A record has no files, and up to 4 KiB of text");
    }
    requireId();
    JobRecord.Builder job =
        JobRecord.newBuilder()
            .setId(index)
            .setOwner(actor.owner())
            .setSpec(
                JobSpec.newBuilder()
                    .setName(given.getName())
                    .setCommand(given.getCommand())
                    .setLabel(given.getLabel())
                    .setDeadlineMillis(given.getDeadlineMillis()))
            .setState(failure.isEmpty() ? JobState.SUCCEEDED : JobState.FAILED)
            .setReport(JobReport.newBuilder().setError(failure))
            .setSubmittedMillis(timeMillis)
            .setEndedMillis(timeMillis);
    JobIndex.Builder jobs = records.index().toBuilder();
    History.add(store, actor.format(), jobs, job.build());
    save(jobs);
    return save(job);
  }

  private void requireId() throws RoostException {
    if (index > Runs.LAST_JOB) {
      throw new RoostException(ErrorCode.INTERNAL, "This cluster has used up its ids for jobs");
    }
  }

  private static long heapBytes(JobRecord job) {
    return job.getSerializedSize() + HEAP_BYTES_FOR_AN_ARGUMENT * job.getSpec().getArgsCount();
  }

  private static void requireMemory(long bytes, JobIndex jobs) throws RoostException {
    long taken = jobs.getRunningList().stream().mapToLong(RunningJob::getRecordBytes).sum();
    if (bytes > SMALL_RECORD_BYTES && taken + bytes > MOST_RECORD_BYTES) {
      boolean fitsAlone = bytes <= MOST_RECORD_BYTES;
      throw new RoostException(
          fitsAlone ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID,
          String.format(
              Locale.ROOT,
              "Running jobs' arguments may take %,d KiB of memory together. They take %,d, and this job's need %,d. %s",
              MOST_RECORD_BYTES >> 10,
              taken >> 10,
              bytes >> 10,
              fitsAlone ? "Submit it when one ends" : "Give it fewer"));
    }
  }

  private void requireInputs(JobSpec spec) throws RoostException {
    // With a slash at their ends, the paths within one follow it directly.
    NavigableMap<String, FilePath> inputs = new TreeMap<>();
    for (String text : JobInputs.of(spec)) {
      FilePath input = actor.parse(text);
      names.get(input);
      if (inputs.put(Pins.withSlash(input), input) != null) {
        throw invalid("The input " + input + " is given twice. Its files would be read twice");
      }
    }
    for (Map.Entry<String, FilePath> outer : inputs.entrySet()) {
      Map.Entry<String, FilePath> next = inputs.higherEntry(outer.getKey());
      if (next != null && next.getKey().startsWith(outer.getKey())) {
        throw invalid(
            "The input %s lies within the input %s. Leave one out"
                .formatted(next.getValue(), outer.getValue()));
      }
    }
  }

  /** The references, then the attachments, under their base names. */
  private List<NamedFile> stage(SubmitJob request) throws RoostException {
    List<NamedFile> staged = new ArrayList<>();
    List<String> given = request.getSpec().getReferenceNamesList();
    for (String reference : request.getSpec().getReferencesList()) {
      FilePath path = actor.parse(reference);
      Link link = names.get(path);
      if (!link.hasFile()) {
        throw invalid("The reference " + path + " is a folder. Name its files one by one");
      }
      String name =
          staged.size() < given.size()
              ? String.join("/", FilePath.parseRelative(given.get(staged.size())).names())
              : path.name();
      staged.add(NamedFile.newBuilder().setPath(name).setData(link.getFile()).build());
    }
    for (NamedFile attachment : request.getAttachmentsList()) {
      FilePath path = FilePath.parseRelative(attachment.getPath());
      if (path.isRoot()) {
        throw invalid("An attachment has no name");
      }
      staged.add(attachment.toBuilder().setPath(path.name()).build());
    }
    Set<String> seen = new HashSet<>();
    for (NamedFile file : staged) {
      if (!seen.add(file.getPath())) {
        throw invalid(
            "Two of the job's references and attached files are named %s. Rename one"
                .formatted(file.getPath()));
      }
    }
    for (String name : seen) {
      for (int end = name.length(); end > 0; ) {
        end = name.lastIndexOf('/', end - 1);
        if (end > 0 && seen.contains(name.substring(0, end))) {
          throw invalid(
              "A file and a folder of the job's references are both named %s. Rename one"
                  .formatted(name.substring(0, end)));
        }
      }
    }
    String jar = request.getSpec().getJar();
    if (!jar.isEmpty() && !seen.contains(jar)) {
      throw invalid("The job's jar " + jar + " is not among its attached files");
    }
    return staged;
  }

  public JobRecord setBoundaries(SetBoundaries request) throws RoostException {
    requireEpoch(request.getEpoch());
    JobRecord job = records.get(Runs.jobOf(request.getJob()));
    if (Runs.currentId(job) != request.getJob()) {
      records.requireRunning(request.getJob());
    }
    return Runs.current(
        !Layout.mayLog(Runs.current(job), request.getBoundaries())
                || job.getState() != JobState.RUNNING
            ? job
            : save(job.toBuilder().setBoundaries(request.getBoundaries())));
  }

  public JobRecord logGeneration(LogGeneration request) throws RoostException {
    requireEpoch(request.getEpoch());
    catalogue.log(request);
    return Runs.current(records.get(Runs.jobOf(request.getJob())));
  }

  /** The jobs that no longer wait for another. The scheduler must hear of them. */
  public List<JobRecord> released() throws RoostException {
    return Stream.concat(
            catalogue.released().stream(),
            noLongerBehind.stream().filter(job -> records.findRunning(job.getId()) != null))
        .toList();
  }

  /** No later job starts from what is in the catalogue now. */
  public void retireGenerations() {
    catalogue.retireAll();
  }

  public void recordResults(RecordResults request, long timeMillis) throws RoostException {
    requireEpoch(request.getEpoch());
    if (request.hasProgress()) {
      recordProgress(request, timeMillis);
    } else {
      new Results(store, index, records.requireRunning(request.getJob()), blocks, actor)
          .record(request.getResultsList());
    }
  }

  private void recordProgress(RecordResults request, long timeMillis) throws RoostException {
    JobRecord job = records.get(Runs.jobOf(request.getJob()));
    JobProgress progress = request.getProgress();
    boolean current = Runs.currentId(job) == request.getJob();
    if (current && job.getState() == JobState.RUNNING) {
      store.put(Table.PROGRESS.key(job.getId()), progress.toByteArray());
    } else if (current && job.getState() == JobState.CANCELLED && progress.getLast()) {
      JobReport last = JobTotals.overStages(job, progress.getReport());
      save(
          job.toBuilder()
              .setReport(last.toBuilder().setFinishedRuns(job.getReport().getFinishedRuns())));
    }
    if (job.getState() == JobState.RUNNING
        || History.latestEnded(records.index()).contains(job.getId())) {
      Timelines.append(store, job, index, request, timeMillis);
    }
  }

  public JobRecord end(EndJob request, long timeMillis) throws RoostException {
    switch (request.getState()) {
      case SUCCEEDED, FAILED -> requireEpoch(request.getEpoch());
      case CANCELLED -> {}
      case RUNNING, UNRECOGNIZED -> throw invalid("A job cannot end as " + request.getState());
    }
    JobRecord job = records.get(Runs.jobOf(request.getJob()));
    RunningJob running = records.findRunning(job.getId());
    boolean cancels = request.getState() == JobState.CANCELLED;
    boolean ofEarlierRun = !cancels && Runs.currentId(job) != request.getJob();
    boolean needsRight =
        actor.format() >= EVERY_END_NEEDS_RIGHT_SINCE_FORMAT || (running != null && !ofEarlierRun);
    if (needsRight && !actor.mayChangeWhatIsOwnedBy(job.getOwner())) {
      throw new RoostException(
          ErrorCode.DENIED,
          "Cannot cancel job %d: it belongs to %s, and you are %s. Ask the owner or an admin"
              .formatted(job.getId(), job.getOwner(), actor.owner()));
    }
    if (running == null || ofEarlierRun) {
      return job;
    }
    Results results = new Results(store, index, running, blocks, actor);
    boolean succeeds = request.getState() == JobState.SUCCEEDED;
    if (succeeds) {
      results.requireWhole(Runs.current(job).getSpec(), request.getReport());
      results.dropFragments();
    }
    results.freeGathered();
    if (succeeds && !Runs.isInLastStage(job)) {
      JobRecord.Builder next =
          stages.advance(job, running, request.getReport(), results.takeFinisher(), timeMillis);
      catalogue.advance(next);
      return save(next);
    }
    catalogue.leave(job.getId());
    if (Rewinds.isAskedBy(request, running)) {
      return save(rewinds.rewind(job, running, request.getYieldsTo()));
    }
    JobReport report =
        request.hasReport() ? request.getReport() : records.progress(job.getId()).getReport();
    JobRecord.Builder ended =
        job.toBuilder()
            .setState(request.getState())
            // A user sends the job's report, and the scheduler its stage's.
            .setReport(cancels && request.hasReport() ? report : JobTotals.overStages(job, report))
            .setEndedMillis(Math.max(timeMillis, job.getSubmittedMillis()))
            .clearBoundaries()
            .clearStaged()
            .clearKeptInput()
            .clearHandedOn();
    if (!cancels) {
      ended.clearEarlierStages();
    }
    stages.release(job, running);
    boolean wanted = !job.getSpec().getOutput().isEmpty();
    if (wanted && ended.getState() == JobState.SUCCEEDED) {
      publish(running, ended);
    }
    if (!wanted || (ended.getState() != JobState.SUCCEEDED && !setAside(running, ended))) {
      names.discard(running.getFolder());
    }
    job.getStagedList().stream()
        .skip(job.getSpec().getReferencesCount())
        .forEach(attachment -> blocks.free(attachment.getData()));
    EarlySaves.disclose(running, ended);
    retire(running, ended.build());
    noLongerBehind.addAll(rewinds.releaseThoseBehind(job.getId()));
    return save(ended);
  }

  /** The scheduler must then start again, and runs those tasks anew. */
  public void withdrawAllResults() throws RoostException {
    catalogue.retireAll();
    for (RunningJob job : records.index().getRunningList()) {
      Results results = new Results(store, index, job, blocks, actor);
      if (job.getStage() == 0) {
        results.withdrawAll();
      } else {
        results.freeGathered();
        catalogue.leave(job.getId());
        save(stages.restart(records.get(job.getId()), job));
        // No earlier stage's row may be left for its second run to find, or swept from under it.
        Results.sweep(store, Integer.MAX_VALUE, Long.MAX_VALUE);
      }
    }
  }

  /** Deletes up to {@code budget} task results of ended jobs, and as much of the catalogue. */
  public void sweep(int budget) {
    Results.sweep(store, budget, actor.legacy() ? Long.MAX_VALUE : MOST_SWEPT_BYTES);
    catalogue.sweep(budget);
  }

  private void publish(RunningJob running, JobRecord.Builder job) throws RoostException {
    FilePath output = FilePath.parse(job.getSpec().getOutput());
    try {
      names.requireFree(output);
    } catch (RoostException taken) {
      job.setState(JobState.FAILED)
          .getReportBuilder()
          .setErrorCode(taken.code())
          .setError("The job's output path was taken while it ran: " + taken.getMessage());
      return;
    }
    if (job.getSpec().hasEach()) {
      finishedRuns(running).dropRecords();
    }
    new Namespace(store, index, Tree.ROOT, actor.as(running.getOwner()))
        .publish(running.getFolder(), output);
  }

  private boolean setAside(RunningJob running, JobRecord.Builder job) throws RoostException {
    // The trash takes one removal from an entry, and a restore cancels all jobs in one.
    boolean byRestore = job.getState() == JobState.CANCELLED && actor.owner().isEmpty();
    if (!job.getSpec().hasEach() || byRestore) {
      return false;
    }
    Optional<FilePath> place = finishedRuns(running).setAside(job);
    place.ifPresent(path -> job.getReportBuilder().setFinishedRuns(path.toString()));
    return place.isPresent();
  }

  private FinishedRuns finishedRuns(RunningJob running) {
    return new FinishedRuns(store, index, actor.as(running.getOwner()), running.getFolder());
  }

  private void retire(RunningJob running, JobRecord ended) {
    JobIndex jobs = records.index();
    JobIndex.Builder next = jobs.toBuilder().removeRunning(jobs.getRunningList().indexOf(running));
    store.delete(Table.PROGRESS.key(running.getId()));
    Provenances.end(store, running);
    History.add(store, actor.format(), next, ended);
    save(next);
    Results.LEFTOVERS.add(store, Leftovers.newBuilder().setJob(JobRecords.runOf(running)).build());
  }

  private void requireEpoch(long epoch) throws RoostException {
    if (epoch != currentEpoch) {
      throw new RoostException(
          ErrorCode.FENCED,
          "The scheduler of epoch " + epoch + " was replaced in epoch " + currentEpoch);
    }
  }

  private void save(JobIndex.Builder jobs) {
    JobIndexes.write(store, jobs.build());
  }

  private JobRecord save(JobRecord.Builder builder) {
    JobRecord job = builder.build();
    store.put(Table.JOBS.key(job.getId()), job.toByteArray());
    return job;
  }

  private static RoostException invalid(String message) {
    return new RoostException(ErrorCode.INVALID, message);
  }
}
