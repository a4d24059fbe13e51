package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Emitter;
import roost.api.Finisher;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.api.ReusableFormat;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.vcf.VcfEvent;

/**
 * Runs a scan in memory as the engine would, with splits dealt to maps in a seeded order. Every
 * other map gets its records by way of their kept form.
 */
final class MemoryJob implements Finisher.Results {
  record Plan(int splitBytes, int maps, int reduces) {
    static final Plan SIMPLE = new Plan(Integer.MAX_VALUE, 1, 1);
  }

  private final Pipeline<VcfEvent, Bytes, Bytes> pipeline;
  private final Path table;
  private final Map<Class<?>, Object> shared = new HashMap<>();
  private final Map<String, Long> counters = new HashMap<>();
  private final List<byte[]> notes = new ArrayList<>();
  private final SortedMap<String, ByteArrayOutputStream> output = new TreeMap<>();
  private String summary = "";
  private boolean replaying;

  private MemoryJob(ScanOptions options, Path table) {
    this.pipeline = new ScanJob().define(options.toArgs());
    this.table = table;
  }

  static MemoryJob run(ScanOptions options, Path table, SortedMap<String, byte[]> files, Plan plan)
      throws IOException {
    MemoryJob job = new MemoryJob(options, table);
    List<Split> splits = job.splits(files, plan.splitBytes());
    Collections.shuffle(splits, new Random(plan.maps()));
    List<byte[]> boundaries = job.boundaries(splits, plan.reduces());
    Shuffle shuffle = new Shuffle(boundaries, plan.reduces());
    for (int map = 0; map < plan.maps(); map++) {
      int size = splits.size();
      job.replaying = map % 2 == 1;
      job.map(
          splits.subList(size * map / plan.maps(), size * (map + 1) / plan.maps()), shuffle, true);
    }
    for (int partition = 0; partition < plan.reduces(); partition++) {
      job.reduce(partition, shuffle.partitions.get(partition));
    }
    job.summary = Objects.requireNonNull(job.pipeline.finisher()).finish(job.new Context(0), job);
    return job;
  }

  /** The parts of one folder ("" or "NAME/"), joined in name order. */
  String table(String folder) {
    return output.entrySet().stream()
        .filter(file -> file.getKey().startsWith(folder + "part-"))
        .map(file -> file.getValue().toString(UTF_8))
        .collect(Collectors.joining());
  }

  String file(String name) {
    return output.get(name).toString(UTF_8);
  }

  String summary() {
    return summary;
  }

  private List<Split> splits(SortedMap<String, byte[]> files, int splitBytes) {
    List<Split> splits = new ArrayList<>();
    int index = 0;
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      boolean accepted = pipeline.input().accepts(file.getKey());
      counters.merge(accepted ? TaskContext.FILES_READ : TaskContext.FILES_SKIPPED, 1L, Long::sum);
      ByteBuffer content = ByteBuffer.wrap(file.getValue());
      for (long start = 0;
          accepted && start < Math.max(1, content.capacity());
          start += splitBytes) {
        long end = Math.min(content.capacity(), start + splitBytes);
        splits.add(new MemorySplit("/in/" + file.getKey(), index, content, start, end));
      }
      index++;
    }
    return splits;
  }

  private List<byte[]> boundaries(List<Split> splits, int reduces) throws IOException {
    List<byte[]> boundaries = new ArrayList<>();
    if (reduces > 1) {
      Shuffle sample = new Shuffle(List.of(), 1);
      map(splits, sample, false);
      List<byte[]> keys = sample.emitted.stream().sorted(Arrays::compareUnsigned).toList();
      for (int i = 1; i < reduces && !keys.isEmpty(); i++) {
        boundaries.add(keys.get(keys.size() * i / reduces));
      }
    }
    return boundaries;
  }

  private void map(List<Split> splits, Shuffle shuffle, boolean counted) throws IOException {
    Map<String, Long> before = Map.copyOf(counters);
    Mapper<VcfEvent, Bytes, Bytes> mapper = pipeline.mapper().create(new Context(0));
    for (Split split : splits) {
      if (replaying) {
        replay(split, mapper, shuffle);
      } else {
        pipeline.input().read(split, record -> mapper.map(record, shuffle));
      }
    }
    mapper.finish(shuffle);
    if (!counted) {
      counters.clear();
      counters.putAll(before);
    }
  }

  private void replay(Split split, Mapper<VcfEvent, Bytes, Bytes> mapper, Shuffle shuffle)
      throws IOException {
    ReusableFormat<VcfEvent> format = (ReusableFormat<VcfEvent>) pipeline.input();
    Codec<VcfEvent> encoder = format.codec(split);
    List<Bytes> kept = new ArrayList<>();
    format.read(split, record -> kept.add(offCentre(encoder.encode(record))));
    Codec<VcfEvent> decoder = format.codec(split);
    for (Bytes record : kept) {
      mapper.map(decoder.decode(record), shuffle);
    }
  }

  private void reduce(int task, SortedMap<byte[], List<Bytes>> partition) throws IOException {
    Reducer<Bytes, Bytes> reducer =
        Objects.requireNonNull(pipeline.reducer()).create(new Context(task));
    for (Map.Entry<byte[], List<Bytes>> group : partition.entrySet()) {
      reducer.reduce(offCentre(Bytes.of(group.getKey())), group.getValue());
    }
    reducer.finish();
  }

  /** A copy in the middle of an array, as the engine hands them out. */
  private static Bytes offCentre(Bytes bytes) {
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

  private static final class Shuffle implements Emitter<Bytes, Bytes> {
    private final List<byte[]> boundaries;
    private final List<SortedMap<byte[], List<Bytes>>> partitions = new ArrayList<>();
    private final List<byte[]> emitted = new ArrayList<>();

    Shuffle(List<byte[]> boundaries, int reduces) {
      this.boundaries = boundaries;
      while (partitions.size() < reduces) {
        partitions.add(new TreeMap<>(Arrays::compareUnsigned));
      }
    }

    @Override
    public void emit(Bytes key, Bytes value) {
      emitted.add(key.copy());
      emitTo(partitionOf(key), key, value);
    }

    @Override
    public int partitionOf(Bytes key) {
      return (int)
          boundaries.stream().filter(low -> Arrays.compareUnsigned(low, key.copy()) <= 0).count();
    }

    @Override
    public void emitTo(int partition, Bytes key, Bytes value) {
      partitions
          .get(partition)
          .computeIfAbsent(key.copy(), _ -> new ArrayList<>())
          .add(offCentre(value));
    }
  }

  private final class Context implements TaskContext {
    private final int task;

    Context(int task) {
      this.task = task;
    }

    @Override
    public int task() {
      return task;
    }

    @Override
    public List<String> referenceNames() {
      return List.of("table");
    }

    @Override
    public Path reference(String name) {
      return table;
    }

    @Override
    public <T> T shared(Class<T> type, Builder<T> builder) throws IOException {
      if (!shared.containsKey(type)) {
        shared.put(type, builder.build());
      }
      return type.cast(shared.get(type));
    }

    @Override
    public OutputStream output() {
      return create("part-%05d".formatted(task));
    }

    @Override
    public OutputStream output(String folder) {
      return create("%s/part-%05d".formatted(folder, task));
    }

    @Override
    public void count(String counter, long amount) {
      counters.merge(counter, amount, Long::sum);
    }

    @Override
    public void note(byte[] note) {
      notes.add(note);
    }

    @Override
    public int tasks() {
      throw new UnsupportedOperationException();
    }

    @Override
    public InputStream open(String path) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Path workFolder() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void status(String text) {}

    @Override
    public void log(String line) {}
  }
}
