package roost.meta.jobs;

import static java.util.stream.Collectors.toCollection;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FileScan;
import roost.meta.namespace.NewFiles;
import roost.meta.namespace.Snapshots;
import roost.meta.namespace.Tree;
import roost.meta.stored.JobIndex;
import roost.meta.stored.Link;
import roost.meta.stored.RunningJob;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.FileSink;
import roost.scheduler.plan.Planner;
import roost.wire.JobInputs;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.JobProgress;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReportsRequest;
import roost.wire.proto.NamedFile;
import roost.wire.proto.NotePage;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.StageInput;
import roost.wire.proto.TaskResult;

/** Reads jobs from one view of the store. */
public final class JobRecords {
  private static final int BYTES_READ_FOR_A_PAGE = 4 << 20;

  private final View view;

  public JobRecords(View view) {
    this.view = view;
  }

  public JobRecord get(long id) throws RoostException {
    JobRecord job = Values.find(view, Table.JOBS.key(id), JobRecord.parser());
    if (job == null) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          "There is no job %d. Only the last %d ended jobs are kept"
              .formatted(id, History.KEPT_ENDED));
    }
    return job;
  }

  /** With their progress, oldest first. */
  public List<JobRecord> running() throws RoostException {
    List<JobRecord> jobs = new ArrayList<>();
    for (RunningJob job : index().getRunningList()) {
      JobProgress progress = progress(job.getId());
      JobRecord record = get(job.getId());
      jobs.add(progress.hasReport() ? record.toBuilder().setProgress(progress).build() : record);
    }
    return jobs;
  }

  /** The {@link Runs runs} of those. */
  public List<JobRecord> runs() throws RoostException {
    return running().stream().map(Runs::current).toList();
  }

  /**
   * Passes on the jobs that the request asks for, oldest first, for as long as the reader returns
   * true. Without a label, those are the running ones and the latest ended ones, also of each
   * label.
   */
  public void list(JobReportsRequest request, Predicate<JobRecord> reader) throws RoostException {
    String label = request.getLabel();
    History history = new History(view);
    TreeSet<Long> ids = new TreeSet<>();
    index().getRunningList().forEach(job -> ids.add(job.getId()));
    if (label.isEmpty()) {
      ids.addAll(History.latestEnded(index()));
      ids.addAll(history.latestOfEachLabel());
    } else {
      history.withLabel(label).forEach(ids::add);
    }
    for (long id : ids.tailSet(request.getAfterJob(), false)) {
      JobRecord job = get(id);
      if ((label.isEmpty() || job.getSpec().getLabel().equals(label)) && !reader.test(job)) {
        return;
      }
    }
  }

  /** The last job with this one's owner and label that succeeded. */
  public Optional<JobRecord> precedentOf(JobRecord job) throws RoostException {
    Optional<Long> id = new History(view).lastSuccess(job.getOwner(), job.getSpec().getLabel());
    return id.isEmpty() ? Optional.empty() : Optional.of(get(id.get()));
  }

  public JobProgress progress(long job) {
    return Values.orEmpty(view, Table.PROGRESS.key(job), JobProgress.parser());
  }

  /** Above every id if no job runs. */
  public long oldestRunning() {
    return index().getRunningList().stream()
        .mapToLong(RunningJob::getId)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** In the order of phase and task. Together they may name more files than a heap holds. */
  public void readResults(long job, Consumer<TaskResult> reader) {
    try (View.Cursor cursor = Results.scan(view, job)) {
      while (cursor.next()) {
        reader.accept(Values.parse(TaskResult.parser(), cursor.value()));
      }
    }
  }

  /** Ends before a task that has no result, so it is empty if the first one has none. */
  public NotePage notes(NotesRequest request) throws RoostException {
    requireRunning(request.getJob());
    NotePage.Builder page = NotePage.newBuilder();
    long bytesRead = 0;
    for (int task = request.getFirstTask(); bytesRead < BYTES_READ_FOR_A_PAGE; task++) {
      byte[] key = Results.key(request.getJob(), request.getPhaseValue(), task);
      TaskResult result = Values.find(view, key, TaskResult.parser());
      if (result == null) {
        break;
      }
      if (result.hasPieceOf()) {
        byte[] note = Results.key(request.getJob(), Pieces.NOTES, task);
        bytesRead += result.getSerializedSize();
        result = Values.orEmpty(view, note, TaskResult.parser());
      }
      page.addNotes(result.getNote());
      bytesRead += result.getSerializedSize();
    }
    return page.build();
  }

  /** Walks a running job's input as it was at submission, with help from {@code readers}. */
  public void walkInput(JobRecord job, Executor readers, FileSink files) throws IOException {
    requireRunning(job.getId());
    if (job.getSpec().getReads() == StageInput.TEMPORARY_FILES) {
      temporary(job.getId())
          .getLast()
          .walk(
              FilePath.parse("/"),
              true,
              (path, link) -> {
                if (link.hasFile()) {
                  files.accept(
                      NamedFile.newBuilder().setPath(path).setData(link.getFile()).build());
                }
              });
      return;
    }
    if (mayShowAFileTwice(job)) {
      files.expectTwins();
    }
    for (String input : JobInputs.of(job.getSpec())) {
      FileScan.run(pinned(job.getId()), FilePath.parse(input), readers, files);
    }
  }

  private boolean mayShowAFileTwice(JobRecord job) throws RoostException {
    List<String> inputs = JobInputs.of(job.getSpec());
    return requireRunning(job.getId()).getSnapshotsCount() > 0
        && !(inputs.size() == 1
            && Snapshots.idOf(pinned(job.getId()).get(FilePath.parse(inputs.getFirst()))) != 0);
  }

  /**
   * The generation that a running job starts from, and what has changed since.
   *
   * @param walker reads what lies at the paths that have come, as {@link #walkNew} does
   */
  public Optional<Base> baseOf(JobRecord job, Function<SortedSet<String>, Planner.Input> walker)
      throws RoostException {
    requireRunning(job.getId());
    // A plan of changes can't tell that a new path shows a file which it carries forward.
    return mayShowAFileTwice(job) && !job.getKeptInput().getRecalls()
        ? Optional.empty()
        : Generations.baseOf(view, job, walker);
  }

  /** The gatherers' results whose files this generation owns. */
  public List<TaskResult> gatheredOf(long generation) {
    return Generations.gathered(view, generation);
  }

  public void walkNew(long job, SortedSet<String> came, Executor readers, FileSink files)
      throws IOException {
    NewFiles.walk(pinned(job), came, readers, files);
  }

  /** Shows the files that the success of this run would publish, if any. */
  public void readOutput(long run, Consumer<FileData> reader) throws IOException {
    RunningJob running = findRunning(Runs.jobOf(run));
    if (running == null || runOf(running) != run) {
      return;
    }
    JobRecord job = get(running.getId());
    if (Runs.isInLastStage(job) && !job.getSpec().getOutput().isEmpty()) {
      Tree.current(view, running.getFolder())
          .walk(FilePath.parse("/"), true, (_, link) -> reader.accept(link.getFile()));
    }
  }

  /** The file that had this path when a running job was submitted. */
  public List<NamedFile> pinnedFiles(long job, List<String> paths) throws RoostException {
    return files(List.of(pinned(job)), paths);
  }

  /** Files that a stage before this run wrote, the latest one's if several have a path. */
  public List<NamedFile> temporaryFiles(long run, List<String> paths) throws RoostException {
    return files(temporary(run), paths);
  }

  private static List<NamedFile> files(List<Tree> trees, List<String> paths) throws RoostException {
    List<NamedFile> files = new ArrayList<>();
    for (String path : paths) {
      FilePath parsed = FilePath.parse(path);
      files.add(
          file(
              trees.reversed().stream()
                  .filter(tree -> trees.size() == 1 || tree.find(parsed) != null)
                  .findFirst()
                  .orElse(trees.getLast()),
              path));
    }
    return files;
  }

  private Tree pinned(long run) throws RoostException {
    return Tree.pinned(view, requireRunning(run).getId());
  }

  private List<Tree> temporary(long run) throws RoostException {
    RunningJob job = requireRunning(run);
    if (job.getStage() == 0) {
      throw new RoostException(ErrorCode.NOT_FOUND, "A job's first stage has no temporary files");
    }
    return job.getTemporaryFoldersList().stream()
        .map(folder -> Tree.current(view, folder))
        .toList();
  }

  private static NamedFile file(Tree tree, String path) throws RoostException {
    Link link = tree.get(FilePath.parse(path));
    if (!link.hasFile()) {
      throw new RoostException(ErrorCode.NOT_FOUND, path + " is a folder, not a file");
    }
    return NamedFile.newBuilder().setPath(path).setData(link.getFile()).build();
  }

  /**
   * The running jobs that read stored files. Each id is the log index whose files that job sees.
   */
  public SortedSet<Long> pinning() {
    return index().getRunningList().stream()
        .filter(RunningJob::getPins)
        .map(RunningJob::getId)
        .collect(toCollection(TreeSet::new));
  }

  /** Whether a running job may read this, so that purging it would free nothing yet. */
  public boolean pins(RemovedPart part) throws RoostException {
    return !Pins.readers(index(), part).isEmpty();
  }

  /** Whether a sweep would now drop changes that name purged files. */
  public boolean hasOverdueNames(long nowMillis) {
    return Catalogue.hasOverdueNames(view, nowMillis);
  }

  public boolean hasLeftovers() {
    return Results.LEFTOVERS.first(view) != null || Catalogue.hasGarbage(view);
  }

  public JobIndex index() {
    return JobIndexes.read(view);
  }

  public @Nullable RunningJob findRunning(long id) {
    return index().getRunningList().stream()
        .filter(job -> job.getId() == id)
        .findAny()
        .orElse(null);
  }

  /** Fails unless the job is in the stage that this run names. */
  public RunningJob requireRunning(long run) throws RoostException {
    RunningJob job = findRunning(Runs.jobOf(run));
    if (job == null || runOf(job) != run) {
      throw new RoostException(ErrorCode.FENCED, "Job " + Runs.name(run) + " is not running");
    }
    return job;
  }

  public static long runOf(RunningJob job) {
    return Runs.id(job.getId(), job.getStage(), job.getRewinds());
  }

  /** Stores it in place of the running job with its id. */
  static void replace(Transaction store, RunningJob job) {
    JobIndex.Builder jobs = new JobRecords(store).index().toBuilder();
    jobs.getRunningBuilderList().stream()
        .filter(each -> each.getId() == job.getId())
        .forEach(each -> each.clear().mergeFrom(job));
    JobIndexes.write(store, jobs.build());
  }
}
