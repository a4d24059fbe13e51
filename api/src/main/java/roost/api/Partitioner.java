package roost.api;

import java.util.function.ToIntBiFunction;

/** Chooses each key's reducer. */
public sealed interface Partitioner<K> {
  /** By a hash of the encoded key. The default. */
  record ByHash<K>() implements Partitioner<K> {}

  /**
   * By ranges of encoded keys, so that the parts in name order are one sorted whole. The ranges
   * come from first running the mapper on a seeded sample of the input, or in a {@link
   * Pipeline#keep kept} pipeline from a sample of what its maps emit.
   */
  record ByRange<K>() implements Partitioner<K> {}

  /** By a function of the key and the number of reducers. */
  record Custom<K>(ToIntBiFunction<K, Integer> choose) implements Partitioner<K> {}
}
