package roost.api;

import org.jspecify.annotations.Nullable;

/**
 * The steps of a job, over input records {@code R}, keys {@code K} and values {@code V}. Start with
 * {@link #map}, and add what else the job needs.
 *
 * <p>A reducer gets its keys in the bytewise order of their encoding, and a key's values in the
 * order of the map tasks and then of their emission. Failures never change either order.
 *
 * @param reducer without one the job is map-only, and pairs are written as {@code key TAB value}
 */
public record Pipeline<R, K, V>(
    InputFormat<R> input,
    Codec<K> keys,
    Codec<V> values,
    PerTask<Mapper<R, K, V>> mapper,
    @Nullable PerTask<Combiner<K, V>> combiner,
    Partitioner<K> partitioner,
    @Nullable PerTask<Reducer<K, V>> reducer,
    @Nullable Finisher finisher) {

  /** A map-only pipeline. */
  public static <R, K, V> Pipeline<R, K, V> map(
      InputFormat<R> input, Codec<K> keys, Codec<V> values, PerTask<Mapper<R, K, V>> mapper) {
    return new Pipeline<>(
        input, keys, values, mapper, null, new Partitioner.ByHash<>(), null, null);
  }

  public Pipeline<R, K, V> combine(PerTask<Combiner<K, V>> combiner) {
    return new Pipeline<>(input, keys, values, mapper, combiner, partitioner, reducer, finisher);
  }

  public Pipeline<R, K, V> partition(Partitioner<K> partitioner) {
    return new Pipeline<>(input, keys, values, mapper, combiner, partitioner, reducer, finisher);
  }

  public Pipeline<R, K, V> reduce(PerTask<Reducer<K, V>> reducer) {
    return new Pipeline<>(input, keys, values, mapper, combiner, partitioner, reducer, finisher);
  }

  public Pipeline<R, K, V> finish(Finisher finisher) {
    return new Pipeline<>(input, keys, values, mapper, combiner, partitioner, reducer, finisher);
  }
}
