package roost.api;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a job, over input records {@code R}, keys {@code K} and values {@code V}. Start with
 * {@link #map}, and add what else the job needs.
 *
 * <p>A reducer gets its keys in the bytewise order of their encoding, and a key's values in the
 * order of the map tasks and then of their emission. Failures never change either order.
 *
 * @param reducer without one the job is map-only, and pairs are written as {@code key TAB value}
 * @param keptVersion see {@link #keep}
 */
public record Pipeline<R, K, V>(
    InputFormat<R> input,
    Codec<K> keys,
    Codec<V> values,
    PerTask<Mapper<R, K, V>> mapper,
    @Nullable PerTask<Combiner<K, V>> combiner,
    Partitioner<K> partitioner,
    @Nullable PerTask<Reducer<K, V>> reducer,
    @Nullable Finisher finisher,
    @Nullable Check check,
    @Nullable PerTask<Gatherer> gatherer,
    @Nullable String keptVersion) {

  /** A map-only pipeline. */
  public static <R, K, V> Pipeline<R, K, V> map(
      InputFormat<R> input, Codec<K> keys, Codec<V> values, PerTask<Mapper<R, K, V>> mapper) {
    return new Pipeline<>(
        input,
        keys,
        values,
        mapper,
        null,
        new Partitioner.ByHash<>(),
        null,
        null,
        null,
        null,
        null);
  }

  public Pipeline<R, K, V> combine(PerTask<Combiner<K, V>> combiner) {
    return with(steps -> steps.combiner = combiner);
  }

  public Pipeline<R, K, V> partition(Partitioner<K> partitioner) {
    return with(steps -> steps.partitioner = partitioner);
  }

  public Pipeline<R, K, V> reduce(PerTask<Reducer<K, V>> reducer) {
    return with(steps -> steps.reducer = reducer);
  }

  public Pipeline<R, K, V> finish(Finisher finisher) {
    return with(steps -> steps.finisher = finisher);
  }

  /** The check runs beside the sample, so it needs {@link Partitioner.ByRange} and a reducer. */
  public Pipeline<R, K, V> check(Check check) {
    return with(steps -> steps.check = check);
  }

  /** Needs a reducer. In a {@link #keep kept} pipeline, the gatherer can't read references. */
  public Pipeline<R, K, V> gather(PerTask<Gatherer> gatherer) {
    return with(steps -> steps.gatherer = gatherer);
  }

  /**
   * Lets Roost keep the maps' sorted output at the reducers' machines, so that a later job reads
   * and shuffles only the files that are new. It needs {@link Partitioner.ByRange}, a reducer and
   * no combiner.
   *
   * <p>The input is then read in splits that are the same in every job. What the format and the
   * mapper emit, post and count for a split must depend only on the file's bytes, its {@link
   * InputFormat#kind kind} and {@link InputFormat#sideFiles side files}, the split's range and
   * {@code version}: not on its path, on references, or on other splits. {@link Mapper#finish} may
   * emit nothing, and {@link Emitter#partitionOf} and {@link Emitter#emitTo} are refused. A key's
   * values come in the order of their {@link TaskContext#source files} and then of emission.
   *
   * @param version must change with any argument that changes what is emitted, posted or counted.
   *     New code in a job's jar needs no new version.
   */
  public Pipeline<R, K, V> keep(String version) {
    return with(steps -> steps.keptVersion = version);
  }

  private Pipeline<R, K, V> with(Consumer<Steps<K, V>> change) {
    Steps<K, V> steps = new Steps<>(this);
    change.accept(steps);
    return new Pipeline<>(
        input,
        keys,
        values,
        mapper,
        steps.combiner,
        steps.partitioner,
        steps.reducer,
        steps.finisher,
        steps.check,
        steps.gatherer,
        steps.keptVersion);
  }

  /** A pipeline's optional steps, while one of them is changed. */
  private static final class Steps<K, V> {
    @Nullable PerTask<Combiner<K, V>> combiner;
    Partitioner<K> partitioner;
    @Nullable PerTask<Reducer<K, V>> reducer;
    @Nullable Finisher finisher;
    @Nullable Check check;
    @Nullable PerTask<Gatherer> gatherer;
    @Nullable String keptVersion;

    Steps(Pipeline<?, K, V> from) {
      combiner = from.combiner;
      partitioner = from.partitioner;
      reducer = from.reducer;
      finisher = from.finisher;
      check = from.check;
      gatherer = from.gatherer;
      keptVersion = from.keptVersion;
    }
  }
}
