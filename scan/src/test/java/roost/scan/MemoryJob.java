package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.FileId;
import roost.api.Finisher;
import roost.api.Gatherer;
import roost.api.Job;
import roost.api.KeyRange;
import roost.api.Mapper;
import roost.api.Mender;
import roost.api.Pipeline;
import roost.api.ReduceInput;
import roost.api.Reducer;
import roost.api.Split;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.scan.decoding.ScanMapper;
import roost.scan.rows.PathCosts;

/**
 * Runs a scan in memory as the engine runs a kept pipeline. The plan also decides the files' ids,
 * and so the order of each key's values. Maps see false folders and no references, since what they
 * emit may depend on neither.
 */
final class MemoryJob implements Finisher.Results {
  record Plan(int splitBytes, int maps, int reduces) {
    static final Plan SIMPLE = new Plan(Integer.MAX_VALUE, 1, 1);
  }

  private record Value(FileId file, long label, Bytes bytes) {}

  private static final long TASK_MEMORY = 256 << 20;
  private static final int MOST_FRAGMENTS = 3;

  /** The latest stage that read the job's input. */
  @SuppressWarnings("NullAway.Init")
  private Pipeline<Split, Bytes, Bytes> pipeline;

  private final Path table;
  private final Path scratch;
  private final Map<FileId, Split> inputs = new HashMap<>();
  private final Map<Class<?>, Object> shared = new HashMap<>();
  private final SortedMap<byte[], List<Value>> shuffled = new TreeMap<>(Arrays::compareUnsigned);
  private final SortedMap<byte[], FileId> notices = new TreeMap<>(Arrays::compareUnsigned);
  private final ByteArrayOutputStream gathered = new ByteArrayOutputStream();
  private final Map<String, Long> counters = new TreeMap<>();
  private final List<byte[]> notes = new ArrayList<>();
  private final SortedMap<String, ByteArrayOutputStream> output = new TreeMap<>();
  private String summary = "";

  /** What earlier stages' finishers created. */
  private final Map<String, Path> handedOn = new HashMap<>();

  private List<MemorySplit> temporary = List.of();
  private final List<MemorySplit> lasting = new ArrayList<>();
  private List<KeyRange<Bytes>> nextRanges = List.of();
  private Plan nextPlan = Plan.SIMPLE;
  private boolean skipping;
  private int mostKeysReduced;
  private int valuesRead;

  private MemoryJob(Path table, Path scratch) {
    this.table = table;
    this.scratch = scratch;
  }

  /** A second table is looked for beside the first. */
  static MemoryJob run(ScanOptions options, Path table, SortedMap<String, byte[]> files, Plan plan)
      throws IOException {
    return run(
        options.regions().isEmpty() ? new ScanJob() : new RegionScanJob(),
        options.toArgs(),
        table,
        files,
        plan);
  }

  /** Runs all the stages of a job. Those that read its input must map as the scan does. */
  static MemoryJob run(
      Job code, List<String> args, Path table, SortedMap<String, byte[]> files, Plan plan)
      throws IOException {
    Path scratch = Files.createTempDirectory("scan");
    try {
      List<Stage> stages = code.stages(args);
      MemoryJob job = new MemoryJob(table, scratch);
      for (int i = 0; i < stages.size(); i++) {
        Stage stage = stages.get(i);
        job.nextPlan =
            new Plan(
                plan.splitBytes(),
                stage.maps().orElse(plan.maps()),
                stage.reduces().orElse(plan.reduces()));
        if (job.skipping) {
          job.skipping = false;
          job.temporary = List.of();
        } else if (i > 0) {
          job.handOn(stages.get(i - 1));
        }
        if (!job.skipping) {
          job.runStage(stage.pipeline(), stage.inputAt(i), files);
        }
      }
      job.finish(stages.getLast().pipeline());
      return job;
    } finally {
      try (var left = Files.walk(scratch)) {
        for (Path path : left.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private void check(Pipeline<?, ?, ?> stage) throws IOException {
    if (stage.check() != null) {
      stage.check().check(new Context(0, 1));
    }
  }

  private void finish(Pipeline<?, ?, ?> stage) throws IOException {
    if (stage.finisher() != null) {
      summary += stage.finisher().finish(new Context(0, 1), this);
    }
  }

  /** Finishes a stage that is not the last. */
  private void handOn(Stage stage) throws IOException {
    List<MemorySplit> written = new ArrayList<>();
    output.forEach(
        (name, bytes) ->
            written.add(
                new MemorySplit(
                    "/" + name,
                    written.size(),
                    ByteBuffer.wrap(bytes.toByteArray()),
                    0,
                    bytes.size())));
    output.clear();
    finish(stage.pipeline());
    for (Map.Entry<String, ByteArrayOutputStream> file : output.entrySet()) {
      handedOn.put(
          file.getKey(),
          Files.write(scratch.resolve(file.getKey()), file.getValue().toByteArray()));
    }
    List.of(output, shared, inputs, shuffled, notices).forEach(Map::clear);
    notes.clear();
    gathered.reset();
    temporary = written;
    if (stage.filesLast()) {
      lasting.addAll(0, written);
    }
  }

  @SuppressWarnings("unchecked")
  private void runStage(Pipeline<?, ?, ?> stage, Stage.Input input, SortedMap<String, byte[]> files)
      throws IOException {
    check(stage);
    if (input == Stage.Input.JOB) {
      pipeline = (Pipeline<Split, Bytes, Bytes>) stage;
      pipeline = nextRanges.isEmpty() ? pipeline : pipeline.only(nextRanges);
      nextRanges = List.of();
      map(files, nextPlan);
      gather();
      reduce(nextPlan.reduces());
    } else {
      temporary.forEach(file -> inputs.put(new FileId(file.fileIndex(), 0), file));
      new MemoryStage<>(stage, Context::new)
          .run(
              input == Stage.Input.NOTHING ? List.of() : temporary,
              nextPlan.maps(),
              nextPlan.reduces());
    }
  }

  @Override
  public void narrowNextStage(List<KeyRange<Bytes>> encoded) {
    nextRanges = encoded;
  }

  @Override
  public void skipNextStage() {
    skipping = true;
  }

  @Override
  public void sizeNextStage(int maps, int reduces) {
    nextPlan =
        new Plan(
            nextPlan.splitBytes(),
            maps == 0 ? nextPlan.maps() : maps,
            reduces == 0 ? nextPlan.reduces() : reduces);
  }

  /** The parts of one folder ("" or "NAME/"), joined in name order. */
  String table(String folder) {
    return output.entrySet().stream()
        .filter(file -> file.getKey().startsWith(folder + "part-"))
        .map(file -> file.getValue().toString(UTF_8))
        .collect(Collectors.joining());
  }

  String file(String name) {
    return requireNonNull(output.get(name)).toString(UTF_8);
  }

  byte[] bytes(String name) {
    return requireNonNull(output.get(name)).toByteArray();
  }

  List<String> names() {
    return List.copyOf(output.keySet());
  }

  String summary() {
    return summary;
  }

  /** The most positions that any stage asked of what is kept. */
  int mostKeysReduced() {
    return mostKeysReduced;
  }

  /** Of all that was kept, by all stages. */
  int valuesRead() {
    return valuesRead;
  }

  /** The bytes of all values, which is about what is kept. */
  long valueBytes() {
    return shuffled.values().stream()
        .flatMap(List::stream)
        .mapToLong(v -> v.bytes().length())
        .sum();
  }

  private void map(SortedMap<String, byte[]> files, Plan plan) throws IOException {
    List<String> names = new ArrayList<>(files.keySet());
    Collections.shuffle(names, new Random(plan.hashCode()));
    List<MemorySplit> splits = new ArrayList<>();
    for (String name : names) {
      inputs.put(
          new FileId(inputs.size(), 0),
          MemorySplit.whole("/in/" + name, requireNonNull(files.get(name))));
    }
    MapTask first = new MapTask();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      if (!pipeline.input().accepts(name)) {
        first.count(TaskContext.FILES_SKIPPED, 1);
        first.source = new FileId(index, 0);
        first.mapper.skipped(name, first);
        continue;
      }
      first.count(TaskContext.FILES_READ, 1);
      byte[] content = requireNonNull(files.get(name));
      for (long start = 0; start < Math.max(1, content.length); start += plan.splitBytes()) {
        long end = Math.min(content.length, start + plan.splitBytes());
        splits.add(new MemorySplit("/moved/" + name, index, ByteBuffer.wrap(content), start, end));
      }
    }
    first.run(List.of());
    for (int map = plan.maps() - 1; map >= 0; map--) {
      new MapTask().run(share(splits, map, plan.maps()));
    }
  }

  static <T> List<T> share(List<T> all, int task, int tasks) {
    return all.subList(all.size() * task / tasks, all.size() * (task + 1) / tasks);
  }

  private void gather() throws IOException {
    Context context =
        new Context(0, 1) {
          @Override
          public OutputStream output() {
            return gathered;
          }
        };
    Gatherer gatherer = requireNonNull(pipeline.gatherer()).create(context);
    for (Map.Entry<byte[], FileId> notice : notices.entrySet()) {
      gatherer.gather(offCentre(Bytes.of(notice.getKey())), notice.getValue());
    }
    gatherer.finish();
  }

  private void reduce(int reduces) throws IOException {
    List<Map.Entry<byte[], List<Value>>> groups =
        shuffled.entrySet().stream().filter(group -> isWanted(group.getKey())).toList();
    mostKeysReduced = Math.max(mostKeysReduced, groups.size());
    for (int task = 0; task < reduces; task++) {
      Mender mender = pipeline.mender();
      if (mender == null || nextPlan.maps() == 1) {
        reduce(new Context(task, reduces), share(groups, task, reduces));
      } else {
        reduceInFragments(new Context(task, reduces), share(groups, task, reduces), mender);
      }
    }
  }

  private void reduce(Context context, List<Map.Entry<byte[], List<Value>>> groups)
      throws IOException {
    Reducer<Bytes, Bytes> reducer = requireNonNull(pipeline.reducer()).create(context);
    reducer.read(
        new ReduceInput<>() {
          @Override
          public void read(Taker<Bytes, Bytes> taker) throws IOException {
            read(new Bytes(), null, null, taker);
          }

          @Override
          public void read(
              Bytes from, @Nullable Bytes to, @Nullable Set<Long> labels, Taker<Bytes, Bytes> taker)
              throws IOException {
            for (Map.Entry<byte[], List<Value>> group : groups) {
              List<Value> values =
                  group.getValue().stream()
                      .filter(value -> labels == null || labels.contains(value.label()))
                      .sorted(Comparator.comparing(Value::file))
                      .toList();
              if (Arrays.compareUnsigned(group.getKey(), from.copy()) < 0
                  || (to != null && Arrays.compareUnsigned(group.getKey(), to.copy()) >= 0)) {
                continue;
              }
              valuesRead += values.size();
              if (!values.isEmpty()
                  && !taker.take(
                      offCentre(Bytes.of(group.getKey())),
                      () -> values.stream().map(context::give).iterator())) {
                return;
              }
            }
          }
        });
    reducer.finish();
  }

  /** A plan with several maps also divides each piece, which must change nothing either. */
  private void reduceInFragments(
      Context piece, List<Map.Entry<byte[], List<Value>>> groups, Mender mender)
      throws IOException {
    List<ByteArrayOutputStream> mains = new ArrayList<>();
    List<byte[]> fragmentNotes = new ArrayList<>();
    int fragments = Math.clamp(groups.size(), 1, MOST_FRAGMENTS);
    for (int i = 0; i < fragments; i++) {
      boolean first = i == 0;
      Context fragment =
          new Context(piece.task(), piece.tasks()) {
            @Override
            public boolean isFragment() {
              return true;
            }

            @Override
            public boolean startsPart() {
              return first;
            }

            @Override
            public OutputStream output() {
              if (mains.isEmpty()) {
                mains.add(new ByteArrayOutputStream());
              }
              return mains.getFirst();
            }

            @Override
            public void note(byte[] note) {
              fragmentNotes.add(note);
            }
          };
      reduce(fragment, share(groups, i, fragments));
    }
    for (ByteArrayOutputStream main : mains) {
      mender.output(piece, new ByteArrayInputStream(main.toByteArray()));
    }
    mender.note(piece, fragmentNotes);
  }

  private boolean isWanted(byte[] key) {
    return pipeline.keyRanges().isEmpty()
        || pipeline.keyRanges().stream()
            .anyMatch(
                range ->
                    Arrays.compareUnsigned(range.from().copy(), key) <= 0
                        && Arrays.compareUnsigned(key, range.to().copy()) < 0);
  }

  /** A copy in the middle of an array, as the engine hands them out. */
  static Bytes offCentre(Bytes bytes) {
    byte[] array = new byte[bytes.length() + 6];
    System.arraycopy(bytes.array(), bytes.offset(), array, 3, bytes.length());
    return new Bytes().set(array, 3, bytes.length());
  }

  @Override
  public Map<String, Long> counters() {
    return counters;
  }

  @Override
  public List<byte[]> notes() {
    return notes;
  }

  @Override
  public OutputStream create(String name) {
    return output.computeIfAbsent(name, _ -> new ByteArrayOutputStream());
  }

  private final class MapTask extends Context implements Emitter<Bytes, Bytes> {
    private final Mapper<Split, Bytes, Bytes> mapper;

    MapTask() throws IOException {
      super(0, 1);
      mapper = pipeline.mapper().create(this);
    }

    void run(List<MemorySplit> splits) throws IOException {
      try (var _ = (ScanMapper) mapper) {
        for (MemorySplit split : splits) {
          source = new FileId(split.fileIndex(), 0);
          pipeline.input().read(split, record -> mapper.map(record, this));
        }
      }
    }

    @Override
    public void emit(Bytes key, Bytes value) {
      shuffled
          .computeIfAbsent(key.copy(), _ -> new ArrayList<>())
          .add(new Value(source(), label, offCentre(value)));
    }

    @Override
    public void label(long value) {
      label = value;
    }

    @Override
    public void post(Bytes notice) {
      notices.merge(notice.copy(), source(), (a, b) -> a.compareTo(b) < 0 ? a : b);
    }

    @Override
    public int partitionOf(Bytes key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void emitTo(int partition, Bytes key, Bytes value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Path reference(String name) {
      throw new UnsupportedOperationException();
    }
  }

  private class Context implements TaskContext {
    private final int task;
    private final int tasks;
    @Nullable FileId source;
    long label;

    Context(int task, int tasks) {
      this.task = task;
      this.tasks = tasks;
    }

    Bytes give(Value value) {
      source = value.file();
      label = value.label();
      return value.bytes();
    }

    @Override
    public int task() {
      return task;
    }

    @Override
    public int tasks() {
      return tasks;
    }

    @Override
    public List<String> referenceNames() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Path reference(String name) {
      return handedOn.getOrDefault(
          name, name.equals("pheno.tsv") ? table : table.resolveSibling(name));
    }

    @Override
    public <T> T shared(Class<T> type, Builder<T> builder) throws IOException {
      synchronized (shared) {
        if (!shared.containsKey(type)) {
          shared.put(type, builder.build());
        }
        return type.cast(requireNonNull(shared.get(type)));
      }
    }

    @Override
    public Split inputFile(FileId file) {
      return requireNonNull(inputs.get(file));
    }

    @Override
    public Optional<Split> sideFile(Split file, String name) {
      String path =
          file.path().substring(0, file.path().lastIndexOf('/') + 1).replace("/moved/", "/in/")
              + name;
      if (pipeline.input().isExcluded(path.replaceFirst("^/in/", ""))) {
        return Optional.empty();
      }
      return inputs.values().stream().filter(input -> input.path().equals(path)).findAny();
    }

    @Override
    public Split temporaryFile(String path) throws IOException {
      return Stream.concat(temporary.stream(), lasting.stream())
          .filter(file -> file.path().equals("/" + path))
          .findFirst()
          .orElseThrow(() -> new FileNotFoundException(path));
    }

    /** Any local file will do, or one beside the table. */
    @Override
    public Split pinnedFile(String path, FileId expected) throws IOException {
      return MemorySplit.whole(path, Files.readAllBytes(table.resolveSibling(path.substring(1))));
    }

    @Override
    public Split pinnedFile(String path) throws IOException {
      Path local = path.lastIndexOf('/') == 0 ? reference(path.substring(1)) : Path.of(path);
      try (InputStream in = new FileInputStream(local.toFile())) {
        return MemorySplit.whole(path, in.readAllBytes());
      }
    }

    @Override
    public OutputStream create(String path) {
      return MemoryJob.this.create(path);
    }

    @Override
    public long label() {
      return label;
    }

    @Override
    public FileId source() {
      return requireNonNull(source);
    }

    @Override
    public InputStream gathered() {
      return new ByteArrayInputStream(gathered.toByteArray());
    }

    @Override
    public OutputStream output() {
      return MemoryJob.this.create("part-%05d".formatted(task));
    }

    @Override
    public OutputStream output(String folder) {
      return MemoryJob.this.create("%s/part-%05d".formatted(folder, task));
    }

    @Override
    public void count(String counter, long amount) {
      if (!PathCosts.isCounter(counter)) { // A job's report shows those apart.
        counters.merge(counter, amount, Long::sum);
      }
    }

    @Override
    public void note(byte[] note) {
      notes.add(note);
    }

    @Override
    public InputStream open(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Path workFolder() throws IOException {
      return Files.createTempDirectory(scratch, "task");
    }

    @Override
    public long memory() {
      return TASK_MEMORY;
    }

    @Override
    public void status(String text) {}

    @Override
    public void log(String line) {}
  }
}
