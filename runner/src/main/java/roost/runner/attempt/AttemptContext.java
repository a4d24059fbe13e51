package roost.runner.attempt;

import static java.util.function.Predicate.not;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.FileId;
import roost.api.JobHeap;
import roost.api.Split;
import roost.api.TaskContext;
import roost.client.FileReader;
import roost.client.ReadMeter;
import roost.shuffle.records.KeyGroups;
import roost.wire.Frames;
import roost.wire.Layout;
import roost.wire.RoostException;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.FindInputFile;
import roost.wire.proto.FoundInputFile;
import roost.wire.proto.InputSplit;
import roost.wire.proto.Launch;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerJob;
import roost.wire.proto.StageInput;

/** The side of an attempt that a job's code sees. */
final class AttemptContext implements TaskContext {
  private static final int MOST_NOTE_BYTES = 1 << 20;

  /** Every map of a larger file reads its side files, so they go through the rack's cache. */
  private static final long MANY_MAPS_BYTES = 1 << 30;

  final Attempt attempt;
  final Counters counters = new Counters();
  final ReadMeter openedBytes = new ReadMeter();
  final AtomicLong opens = new AtomicLong();
  final InputFiles inputFiles = new InputFiles(this::findInput);
  volatile ByteString note = ByteString.EMPTY;
  volatile ObjLongConsumer<String> countWatcher = (_, _) -> {};
  volatile SharedValues sharedValues;
  volatile boolean referencesWithheld;
  volatile boolean referencesReadOnce;
  @Nullable FileId file;
  @Nullable KeyGroups<?> values;

  String suffix = "";
  private @Nullable String partName;
  private final AtomicInteger building = new AtomicInteger();

  private final Map<FindInputFile, FoundInputFile> lookedUp = new ConcurrentHashMap<>();
  private final RunnerJob setup;
  private final Phase phase;
  private final List<String> inputs;

  AttemptContext(Attempt attempt, List<String> inputs) {
    this.attempt = attempt;
    this.inputs = inputs;
    setup = attempt.job().setup();
    // To a job's code, a fragment is a reduce.
    phase = isFragment() ? Phase.REDUCE : attempt.id().getPhase();
    sharedValues = attempt.job().valuesFor(attempt.launch());
  }

  @Override
  public int task() {
    return isFragment() ? attempt.launch().getFragment().getPiece() : attempt.id().getTask();
  }

  @Override
  public boolean isFragment() {
    return attempt.id().getPhase() == Phase.FRAGMENT;
  }

  @Override
  public int tasks() {
    return switch (phase) {
      case REDUCE -> attempt.job().layout().reduces();
      case JOIN -> attempt.job().layout().parts();
      case GATHER, FINISH -> 1;
      default -> setup.getMaps();
    };
  }

  @Override
  public boolean startsPart() {
    Layout layout = attempt.job().layout();
    return phase != Phase.REDUCE
        || (layout.startOf(layout.partOf(task())) == task()
            && !attempt.launch().getFragment().hasFromKey());
  }

  @Override
  public List<String> inputs() {
    return inputs;
  }

  @Override
  public List<String> referenceNames() {
    return setup.getJob().getStagedList().stream()
        .map(NamedFile::getPath)
        .filter(name -> !name.equals(setup.getJob().getSpec().getJar()))
        .toList();
  }

  @Override
  public Path reference(String name) {
    useReference("a reference");
    if (referencesReadOnce && building.get() == 0) {
      throw new IllegalStateException(
          "With readReferencesOnce, only the builder of a shared value may read references");
    }
    if (!referenceNames().contains(name)) {
      throw new IllegalArgumentException(
          "The job has no reference named %s, only %s. Pass it with --ref."
              .formatted(name, referenceNames()));
    }
    return Path.of(setup.getStagedFolder(), name);
  }

  private void useReference(String what) {
    if (referencesWithheld) {
      throw new IllegalStateException(
          "The mapper and the gatherer of a kept pipeline may not read references: their work must depend on the input files alone. This one asked for "
              + what);
    }
  }

  @Override
  public <T> T shared(Class<T> type, Builder<T> builder) throws IOException {
    // While another attempt builds the value, that one answers for the time.
    attempt.progress().beginWait();
    try (var _ = attempt.progress().setUp.run()) {
      if (!referencesWithheld) {
        attempt.enterHeap();
      }
      return type.cast(attempt.job().shared(sharedValues, type, () -> build(builder)));
    } finally {
      attempt.progress().endWait();
    }
  }

  @Override
  public <T> T settingUp(Builder<T> builder) throws IOException {
    try (var _ = attempt.progress().setUp.run()) {
      return builder.build();
    }
  }

  private Object build(Builder<?> builder) throws IOException {
    attempt.progress().endWait();
    building.incrementAndGet();
    try {
      return builder.build();
    } finally {
      building.decrementAndGet();
      attempt.progress().beginWait();
      // What came of a failed read, a value or an error, must not reach other attempts.
      attempt.faults().check();
    }
  }

  @Override
  public InputStream open(String path) throws IOException {
    sharedValues.openedFiles = true;
    opens.incrementAndGet();
    try {
      return watched(attempt.machine().client().open(path, openedBytes));
    } catch (IOException e) {
      throw missingOrFault(e);
    }
  }

  @Override
  public Split inputFile(FileId file) throws IOException {
    return whole(inputFiles.withId(file), false);
  }

  @Override
  public Optional<Split> sideFile(Split file, String name) throws IOException {
    return inputFiles
        .beside(file.path(), name)
        .map(found -> whole(found, file.fileSize() > MANY_MAPS_BYTES));
  }

  boolean readsTemporaryFiles() {
    return setup.getJob().getSpec().getReads() == StageInput.TEMPORARY_FILES;
  }

  @Override
  public Split temporaryFile(String path) throws IOException {
    return byPath(requestTemporary(path));
  }

  private static FindInputFile.Builder requestTemporary(String path) {
    return FindInputFile.newBuilder().setTemporary(true).setPath("/" + path);
  }

  @Override
  public void lookUp(List<String> pinned, List<String> temporary) throws IOException {
    useReference("a pinned or temporary file");
    lookUp(pinned.stream().map(path -> requestPinned(path).build()).toList());
    lookUp(temporary.stream().map(path -> requestTemporary(path).build()).toList());
  }

  private void lookUp(List<FindInputFile> requests) throws IOException {
    List<FindInputFile> unknown = requests.stream().filter(not(lookedUp::containsKey)).toList();
    int most = SchedulerMethods.MOST_FILES_FOUND;
    for (int from = 0; from < unknown.size(); from += most) {
      List<FindInputFile> some = unknown.subList(from, Math.min(unknown.size(), from + most));
      FindInputFile.Builder all = some.getFirst().toBuilder();
      some.stream().skip(1).forEach(request -> all.addMorePaths(request.getPath()));
      try {
        FoundInputFile found = find(all);
        lookedUp.put(some.getFirst(), alone(found.getFile(), found));
        for (int i = 0; i < found.getMoreFilesCount(); i++) {
          lookedUp.put(some.get(i + 1), alone(found.getMoreFiles(i), found));
        }
      } catch (FileNotFoundException _) {
        // Whoever opens that file will hear of it.
      }
    }
  }

  private static FoundInputFile alone(NamedFile file, FoundInputFile among) {
    Set<Integer> groups =
        file.getData().getExtentsList().stream()
            .map(extent -> Frames.group(extent.getBlock()))
            .collect(Collectors.toSet());
    return FoundInputFile.newBuilder()
        .setFile(file)
        .addAllLocations(
            among.getLocationsList().stream()
                .filter(location -> groups.contains(location.getGroup()))
                .toList())
        .build();
  }

  @Override
  public Split pinnedFile(String path) throws IOException {
    return byPath(requestPinned(path));
  }

  @Override
  public Split pinnedFile(String path, FileId expected) throws IOException {
    FoundInputFile found = find(requestPinned(path));
    InputSplit named = InputSplit.newBuilder().setFile(found.getFile()).build();
    if (!StoredSplit.fileOf(named).equals(expected)) {
      throw new BadInputException(path + " was replaced as the job started. Run the job again.");
    }
    return whole(found, true);
  }

  private FindInputFile.Builder requestPinned(String path) {
    List<String> pinned = setup.getJob().getSpec().getPinnedList();
    if (pinned.stream()
        .noneMatch(top -> (path + "/").startsWith(top.replaceAll("/*$", "") + "/"))) {
      throw new IllegalArgumentException(
          "%s is not among the job's pinned paths, %s. Pass it with --pin."
              .formatted(path, pinned));
    }
    return FindInputFile.newBuilder().setPath(path);
  }

  /** Maps tend to read a share each, and reducers all the same, so those use the rack's cache. */
  private Split byPath(FindInputFile.Builder request) throws IOException {
    useReference("a pinned or temporary file");
    FoundInputFile known = lookedUp.get(request.build());
    return whole(known == null ? find(request) : known, phase == Phase.REDUCE);
  }

  private FoundInputFile findInput(FindInputFile.Builder request) throws IOException {
    return find(request.setTemporary(readsTemporaryFiles() && !request.getPath().isEmpty()));
  }

  private FoundInputFile find(FindInputFile.Builder request) throws IOException {
    opens.incrementAndGet();
    attempt.progress().advance();
    try {
      return attempt
          .machine()
          .meta()
          .call(SchedulerMethods.FIND_INPUT_FILE, request.setJob(attempt.id().getJob()).build());
    } catch (IOException e) {
      throw missingOrFault(e);
    }
  }

  Split whole(FoundInputFile found, boolean shared) {
    return whole(found, shared, openedBytes);
  }

  Split whole(FoundInputFile found, boolean shared, ReadMeter meter) {
    FileData data = found.getFile().getData();
    InputSplit whole =
        InputSplit.newBuilder()
            .setFile(found.getFile())
            .setFileIndex(found.getFileIndex())
            .setEnd(data.getSize())
            .build();
    FileReader reader =
        attempt.machine().client().reader(data, found.getLocationsList(), meter, shared);
    return new StoredSplit(
        whole,
        reader::read,
        attempt.faults(),
        (_, _) -> attempt.progress().step(),
        inputFiles.rankOf(whole));
  }

  private IOException missingOrFault(IOException cause) {
    return cause instanceof RoostException refusal
            && (refusal.code() == ErrorCode.NOT_FOUND || refusal.code() == ErrorCode.INVALID)
        ? new FileNotFoundException(cause.getMessage())
        : attempt.faults().recordAnswer(cause);
  }

  @Override
  public FileId source() {
    if (values != null) {
      return values.origin().file();
    }
    if (file == null) {
      throw new IllegalStateException(
          "Only a mapper that is reading a file, and a kept pipeline's reducer, have a source");
    }
    return file;
  }

  @Override
  public long label() {
    if (values == null) {
      throw new IllegalStateException("Only a kept pipeline's reducer has labels");
    }
    return values.origin().label();
  }

  @Override
  public InputStream gathered() throws IOException {
    if (!setup.getJob().getSpec().getHasGatherer()
        || (phase != Phase.REDUCE && phase != Phase.FINISH)) {
      throw new IllegalStateException(
          "Only the reducers and the finisher of a job with a gatherer can read what it wrote");
    }
    Launch launch = attempt.launch();
    return watched(
        attempt
            .machine()
            .client()
            .openShared(launch.getGathered(), launch.getLocationsList(), openedBytes));
  }

  private InputStream watched(InputStream in) {
    return new BufferedInputStream(attempt.faults().watch(in, _ -> attempt.progress().step()));
  }

  @Override
  public long memory() {
    return taskHeapBytes();
  }

  @Override
  public void reserve(long bytes) throws IOException {
    try (var _ = attempt.progress().setUp.run()) {
      attempt.enterHeap();
      attempt.job().heap().reserve(bytes, attempt.progress());
    }
  }

  @Override
  public JobHeap heap() {
    return attempt.job().heap();
  }

  static long taskHeapBytes() {
    // A runner is started with as many processors as it has slots.
    return Runtime.getRuntime().maxMemory() / Runtime.getRuntime().availableProcessors();
  }

  @Override
  public OutputStream output() throws IOException {
    return phase == Phase.GATHER ? attempt.outputFiles().open("gathered") : part(mainPart());
  }

  /** The path of {@link #output()}. */
  String mainPart() {
    return partName() + suffix;
  }

  @Override
  public OutputStream output(String folder) throws IOException {
    return part(OutputFiles.checkPath(folder) + "/" + partName());
  }

  boolean writesParts() {
    return phase == Phase.REDUCE || (phase == Phase.MAP && setup.getReduces() == 0);
  }

  private String partName() {
    if (partName == null) {
      Layout layout = attempt.job().layout();
      partName =
          phase == Phase.REDUCE
              ? OutputFiles.partName(layout.partOf(task()), layout.parts())
              : OutputFiles.partName(task(), tasks());
    }
    return partName;
  }

  @Override
  public OutputStream create(String path) throws IOException {
    return files().create(path);
  }

  private OutputStream part(String path) throws IOException {
    return files().open(path);
  }

  private OutputFiles files() {
    if (!writesParts()) {
      throw new IllegalStateException(
          "Only reducers, and the mappers of a map-only job, have a part of the output");
    }
    return attempt.outputFiles();
  }

  @Override
  public Path workFolder() throws IOException {
    return attempt.workFolder();
  }

  @Override
  public void count(String counter, long amount) {
    countWatcher.accept(counter, amount);
    counters.add(counter, amount);
    attempt.progress().advance();
  }

  @Override
  public void progress() {
    attempt.progress().advance();
  }

  @Override
  public void status(String text) {
    attempt.progress().status(text);
  }

  @Override
  public void log(String line) {
    attempt.log().line(line);
  }

  @Override
  public void note(byte[] note) {
    if (note.length > MOST_NOTE_BYTES) {
      throw new IllegalArgumentException("A note may hold 1 MiB, not " + note.length + " bytes");
    }
    this.note = ByteString.copyFrom(note);
  }
}
