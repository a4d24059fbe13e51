package roost.scan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.api.TaskContext;

/** Runs a later stage of a {@link MemoryJob}. It has no combiner and no gatherer. */
final class MemoryStage<R, K, V> implements Emitter<K, V> {
  private final Pipeline<R, K, V> pipeline;
  private final BiFunction<Integer, Integer, TaskContext> contexts;
  private final SortedMap<byte[], List<Bytes>> shuffled = new TreeMap<>(Arrays::compareUnsigned);

  MemoryStage(Pipeline<R, K, V> pipeline, BiFunction<Integer, Integer, TaskContext> contexts) {
    this.pipeline = pipeline;
    this.contexts = contexts;
  }

  void run(List<MemorySplit> files, int maps, int reduces) throws IOException {
    for (int task = 0; task < maps; task++) {
      map(files, task, maps);
    }
    for (int task = 0; pipeline.reducer() != null && task < reduces; task++) {
      reduce(task, reduces);
    }
  }

  /** A map gets an equal share of the files, laid end to end. */
  private void map(List<MemorySplit> files, int task, int tasks) throws IOException {
    Mapper<R, K, V> mapper = pipeline.mapper().create(contexts.apply(task, tasks));
    long all = files.stream().mapToLong(MemorySplit::fileSize).sum();
    long from = all * task / tasks;
    long to = all * (task + 1) / tasks;
    for (MemorySplit file : files) {
      long start = Math.max(0, from);
      long end = Math.min(file.fileSize(), to);
      boolean whole = !pipeline.input().splittable();
      if (start < end
          && (start == 0 || !whole)
          && pipeline.input().accepts(file.path().substring(1))) {
        MemorySplit split =
            whole
                ? file
                : new MemorySplit(file.path(), file.fileIndex(), file.content(), start, end);
        pipeline.input().read(split, record -> mapper.map(record, this));
      }
      from -= file.fileSize();
      to -= file.fileSize();
    }
    mapper.finish(this);
  }

  private void reduce(int task, int tasks) throws IOException {
    Reducer<K, V> reducer = requireNonNull(pipeline.reducer()).create(contexts.apply(task, tasks));
    List<Map.Entry<byte[], List<Bytes>>> all = List.copyOf(shuffled.entrySet());
    boolean ranged = pipeline.partitioner() instanceof Partitioner.ByRange;
    for (Map.Entry<byte[], List<Bytes>> group : ranged ? MemoryJob.share(all, task, tasks) : all) {
      K key = pipeline.keys().decode(MemoryJob.offCentre(Bytes.of(group.getKey())));
      int partition =
          pipeline.partitioner() instanceof Partitioner.Custom<K> custom
              ? custom.choose().applyAsInt(key, tasks)
              : Math.floorMod(Arrays.hashCode(group.getKey()), tasks);
      if (ranged || partition == task) {
        reducer.reduce(
            key, () -> group.getValue().stream().map(pipeline.values()::decode).iterator());
      }
    }
    reducer.finish();
  }

  @Override
  public void emit(K key, V value) {
    shuffled
        .computeIfAbsent(pipeline.keys().encode(key).copy(), _ -> new ArrayList<>())
        .add(MemoryJob.offCentre(pipeline.values().encode(value)));
  }

  @Override
  public int partitionOf(K key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void emitTo(int partition, K key, V value) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void post(Bytes notice) {
    throw new UnsupportedOperationException();
  }
}
