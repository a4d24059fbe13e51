package roost.runner.attempt;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.PerTask;
import roost.api.Pipeline;
import roost.api.Split;
import roost.api.TaskContext;
import roost.client.ReadMeter;
import roost.folders.Room;
import roost.folders.SpaceLedger;
import roost.folders.Trees;
import roost.shuffle.records.KeyGroups;
import roost.wire.FileRuns;
import roost.wire.JobInputs;
import roost.wire.Priorities;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.FoundInputFile;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.InputSplit;
import roost.wire.proto.Launch;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;

/**
 * One try at a task. It runs on one thread, releases all that it took however it ends, and never
 * succeeds after a cluster fault. {@link #kill} may come from any thread.
 */
public final class Attempt {
  /** What an attempt of some phase does. */
  public interface Work {
    void run(Attempt attempt, Pipeline<?, ?, ?> pipeline) throws IOException;
  }

  /** With the log's end, a result must fit the 16 MiB of a runner's message. */
  private static final int MOST_RESULT_BYTES = (16 << 20) - (128 << 10);

  private final Machine machine;
  private final RunningJob job;
  private final Launch launch;
  private final Progress progress = new Progress();
  private final ClusterFaults faults = new ClusterFaults(progress);
  private final LogTail log = new LogTail();
  private final ReadMeter inputBytes = new ReadMeter();
  private final TaskResult.Builder result = TaskResult.newBuilder();
  private final Usage.Builder usage = Usage.newBuilder();
  private final Deque<AutoCloseable> jobObjects = new ArrayDeque<>();
  private final List<Path> jobFolders;
  private final Path folder;
  private final OutputFiles outputFiles;
  private AttemptContext context;
  private List<InputSplit> allSplits = List.of();
  private List<InputSplit> splits = List.of();
  private List<InputSelection.Skipped> skipped = List.of();
  private String place = "";
  private @Nullable Error fatalError;
  private boolean emptyParts;
  private @Nullable Thread thread;
  private volatile boolean killed;
  private final Object entering = new Object();
  private volatile boolean enteredHeap;

  public Attempt(Machine machine, RunningJob job, Launch launch) {
    this.machine = machine;
    this.job = job;
    this.launch = launch;
    jobFolders = job.setup().getScratchFoldersList().stream().map(Path::of).toList();
    Path jobFolder =
        launch.getRoomiestDisk()
            ? Room.roomiest(jobFolders)
            : Room.inTurn(jobFolders, launch.getAttempt().getTask());
    folder = jobFolder.resolve(name());
    outputFiles = new OutputFiles(machine.client(), faults, progress, folder);
    context = new AttemptContext(this, List.of());
  }

  /** For built-in jobs that need more than the job API. */
  public static Attempt of(TaskContext context) {
    return ((AttemptContext) context).attempt;
  }

  public AttemptEnded run(Work work) {
    log.captureThisThread();
    AttemptEnded.Builder ended = AttemptEnded.newBuilder().setAttempt(id());
    OwnFiles ownFiles = new OwnFiles();
    try (var _ = Priorities.assume(job.setup().getJob().getSpec().getPriority())) {
      interruptOnKill(Thread.currentThread());
      progress.step();
      Pipeline<?, ?, ?> pipeline = job.enter(faults);
      setInput(FileRuns.expand(launch.getSplitsList()), pipeline);
      work.run(this, pipeline);
      closeJobObjects();
      ended.setResult(finish());
    } catch (Throwable e) {
      ended.setFailure(judge(e, ownFiles));
    }
    progress.stop();
    interruptOnKill(null);
    Thread.interrupted();
    while (!jobObjects.isEmpty()) {
      release(jobObjects.pop());
    }
    release(outputFiles);
    leaveHeap();
    release(() -> Trees.delete(folder));
    usage
        .setInput(inputBytes.total())
        .setCrossRackReference(context.openedBytes.total().getRemote())
        .setCrossRackOutput(usage.getCrossRackOutput() + outputFiles.crossRackBytes())
        .setMetadataCalls(usage.getMetadataCalls() + context.opens.get());
    return ended
        .setLastBuild(context.referencesReadOnce ? job.lastBuild() : 0)
        .setUsage(usage)
        .setLog(log.text())
        .build();
  }

  /** Waits until the job's reservation counts, which it then does until this attempt's end. */
  void enterHeap() throws InterruptedIOException {
    if (enteredHeap) {
      return;
    }
    synchronized (entering) {
      if (!enteredHeap) {
        progress.step();
        job.heap().enter(progress);
        enteredHeap = true;
      }
    }
  }

  private void leaveHeap() {
    synchronized (entering) {
      if (enteredHeap) {
        job.heap().leave();
      }
    }
  }

  public synchronized void kill() {
    killed = true;
    progress.stop();
    if (thread != null) {
      thread.interrupt();
    }
  }

  private synchronized void interruptOnKill(@Nullable Thread thread) {
    this.thread = thread;
  }

  /** Gives the attempt these splits in place of any others, and a fresh context. None is a run. */
  public void setInput(List<InputSplit> given, Pipeline<?, ?, ?> pipeline) {
    boolean mapsCells = id().getPhase() == Phase.MAP && pipeline.keptVersion() != null;
    allSplits = mapsCells ? given.stream().map(this::withTrueRankOrNone).toList() : given;
    List<String> roots = JobInputs.of(job.setup().getJob().getSpec());
    InputSelection selection = InputSelection.of(allSplits, roots, pipeline.input());
    splits = selection.accepted();
    skipped = selection.skipped();
    context = new AttemptContext(this, selection.paths());
    context.referencesReadOnce = pipeline.referencesReadOnce();
    context.inputFiles.excluded = InputSelection.excluded(roots, pipeline.input());
    context.suffix = pipeline.suffix();
    emptyParts = pipeline.emptyParts();
    if (!given.isEmpty() && !context.readsTemporaryFiles()) {
      context.count(TaskContext.FILES_READ, selection.filesRead());
      context.count(TaskContext.FILES_SKIPPED, skipped.size());
    }
  }

  /** A plan of changes knows no ranks, and an empty file's id must be the same in any plan. */
  private InputSplit withTrueRankOrNone(InputSplit split) {
    return launch.hasCarry() || split.getEnd() == 0
        ? split.toBuilder().setFileIndex(StoredSplit.UNRANKED).build()
        : split;
  }

  private TaskResult finish() throws IOException {
    faults.check();
    if (emptyParts
        && !context.isFragment()
        && context.writesParts()
        && context.startsPart()
        && outputFiles.isEmpty()) {
      context.output();
    }
    result.addAllCounters(context.counters.toList()).setNote(context.note);
    if (outputFiles.endRecording(result)) {
      result.clearCounters().clearNote();
    }
    // Layout.mainOutput takes a piece's first file.
    outputFiles.finish().stream()
        .sorted(Comparator.comparing(file -> !isMainPart(file)))
        .forEach(result::addFiles);
    faults.check();
    TaskResult whole = result.setAttempt(id()).build();
    if (whole.getSerializedSize() > MOST_RESULT_BYTES) {
      throw new IOException(
          "The names of the task's %d files and %d counters and its note take %d bytes, and the limit is %d. Use fewer files or shorter names."
              .formatted(
                  whole.getFilesCount(),
                  whole.getCountersCount(),
                  whole.getSerializedSize(),
                  MOST_RESULT_BYTES));
    }
    return whole;
  }

  private AttemptFailure judge(Throwable error, OwnFiles ownFiles) {
    fatalError = Verdict.fatalToTheJvm(error);
    if (killed) {
      return Verdict.failure(Blame.CLUSTER, "The attempt was stopped");
    }
    List<Path> temporary = OwnFiles.ownTemporaryFolders(jobFolders);
    List<SpaceLedger.Gauge> disks =
        Stream.concat(Stream.of(folder), temporary.stream()).map(SpaceLedger.Gauge::of).toList();
    AttemptFailure failure =
        Verdict.inViewOf(
            disks, Files.exists(folder), Verdict.of(error, faults.first(), place), error);
    if (failure.getBlame() == Blame.CLUSTER) {
      failure = failure.toBuilder().setCause(faults.causeOfFirst()).build();
    }
    if (failure.getBlame() == Blame.TASK && !Verdict.speaksForItself(error)) {
      StringWriter trace = new StringWriter();
      error.printStackTrace(new PrintWriter(trace));
      log.line(LogTail.shorten(trace.toString().strip(), LogTail.KEPT_BYTES / 2));
    }
    if (failure.getBlame() != Blame.SPACE && !failure.hasUnprovenBytes()) {
      return failure;
    }
    long local =
        usage.getShuffleBytes()
            + Trees.bytesUnder(folder)
            + temporary.stream().mapToLong(Trees::bytesUnder).sum();
    return ownFiles.complete(
        failure.toBuilder()
            .setLocalBytes(local)
            .setWrittenBytes(local + outputFiles.bytesWritten()),
        disks);
  }

  private void release(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception e) {
      log.line("Cleaning up failed: " + e);
    }
  }

  /** Makes one of the job's objects, to be closed before the attempt's output is. */
  public <T> T create(PerTask<T> factory) throws IOException {
    T object = factory.create(context);
    if (object instanceof AutoCloseable closeable) {
      jobObjects.push(closeable);
    }
    return object;
  }

  /** A whole stored file that is no part of the task's input. */
  public Split open(NamedFile file, long index, List<GroupLocation> locations) {
    return context.whole(
        FoundInputFile.newBuilder()
            .setFile(file)
            .setFileIndex(index)
            .addAllLocations(locations)
            .build(),
        false);
  }

  /** A whole stored file whose bytes count as the task's input. */
  public Split openInput(FoundInputFile file) {
    return context.whole(file, false, inputBytes);
  }

  /** Closes the objects made so far. */
  public void closeJobObjects() throws IOException {
    while (!jobObjects.isEmpty()) {
      try {
        jobObjects.pop().close();
      } catch (Exception e) {
        throw new IOException("Closing one of the job's objects failed: " + e, e);
      }
    }
  }

  /** Says what the task is reading, for the message of a failure. */
  public void reading(String place) {
    this.place = place;
  }

  public void reading(InputSplit split) {
    reading(split.getFile().getPath());
    context.file = StoredSplit.fileOf(split);
    context.inputFiles.reading(split, launch.getLocationsList());
  }

  public void readingNothing() {
    reading("");
    context.file = null;
  }

  /** For {@link TaskContext#source} and {@link TaskContext#label} in a kept pipeline's reducer. */
  public void valuesComeFrom(KeyGroups<?> values) {
    context.values = values;
  }

  /**
   * For a kept pipeline's mapper or gatherer, which may start before they are on this machine.
   * Returns the pipeline to go on with, which no reference can have reached.
   */
  public Pipeline<?, ?, ?> withholdReferences() throws IOException {
    context.referencesWithheld = true;
    context.sharedValues = job.valuesOfKeptWork();
    return job.enterAsKeptWork(faults);
  }

  /**
   * Whether it, or an attempt that it may share values with, has called {@link TaskContext#open}.
   */
  public boolean hasOpenedFiles() {
    return context.sharedValues.openedFiles;
  }

  /** Whether this is the file of {@link TaskContext#output()}, which alone gets a trailer. */
  public boolean isMainPart(NamedFile file) {
    return isMainPart(file.getPath());
  }

  boolean isMainPart(String path) {
    return path.equals(context.mainPart());
  }

  public Counters counters() {
    return context.counters;
  }

  /** Shows each later count to a watcher too. */
  public void watchCounts(ObjLongConsumer<String> watcher) {
    context.countWatcher = watcher;
  }

  public String name() {
    AttemptId id = id();
    String phase = id.getPhase().name().toLowerCase(Locale.ROOT);
    return phase + "-" + id.getTask() + "-" + id.getEpoch() + "-" + id.getNumber();
  }

  public AttemptId id() {
    return launch.getAttempt();
  }

  public Machine machine() {
    return machine;
  }

  public RunningJob job() {
    return job;
  }

  public Launch launch() {
    return launch;
  }

  /** The launch's splits, without those of files that the input format does not accept. */
  public List<InputSplit> splits() {
    return splits;
  }

  public List<InputSplit> allSplits() {
    return allSplits;
  }

  public List<InputSelection.Skipped> skipped() {
    return skipped;
  }

  public TaskContext context() {
    return context;
  }

  public InputFiles inputFiles() {
    return context.inputFiles;
  }

  public ClusterFaults faults() {
    return faults;
  }

  public Progress progress() {
    return progress;
  }

  /** As {@link Progress#takeIfAdvanced}, with how its output fares. */
  public AttemptProgress.@Nullable Builder takeProgress() {
    AttemptProgress.Builder taken = progress.takeIfAdvanced();
    return taken == null
        ? null
        : taken
            .setAttempt(id())
            .setOutputBytes(outputFiles.bytesWritten())
            .setRoomWaitMillis(outputFiles.roomWait().toMillis());
  }

  public LogTail log() {
    return log;
  }

  public ReadMeter inputBytes() {
    return inputBytes;
  }

  Path workFolder() throws IOException {
    Path work = folder.resolve("work");
    // A task may have put something else there, which is no fault of the cluster.
    return Files.exists(work, NOFOLLOW_LINKS)
        ? work
        : faults.call(() -> Files.createDirectories(work));
  }

  public OutputFiles outputFiles() {
    return outputFiles;
  }

  public TaskResult.Builder result() {
    return result;
  }

  public Usage.Builder usage() {
    return usage;
  }

  /** What it met that makes this JVM unfit for other attempts. */
  public @Nullable Error fatalError() {
    return fatalError;
  }
}
