package roost.api;

import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A reduce's records, for a {@link Reducer#read reducer that needs few of them}. */
public interface ReduceInput<K, V> {
  /** Takes keys with their values. */
  @FunctionalInterface
  interface Taker<K, V> {
    /** Returns whether to go on. It must not read the input itself. */
    boolean take(K key, Iterable<V> values) throws IOException;
  }

  /** Gives all of them. */
  void read(Taker<K, V> taker) throws IOException;

  /**
   * In a {@link Pipeline#keep kept} pipeline, gives those of the task's keys that lie in a range.
   * Each call costs about a seek in each kept run that it needs.
   *
   * @param from an encoded key
   * @param to the first that is not wanted, or null for the task's end
   * @param labels unless null, only values with these {@link Emitter#label labels} count, and runs
   *     without any are not read. A value then lasts only until the next is looked for
   */
  void read(Bytes from, @Nullable Bytes to, @Nullable Set<Long> labels, Taker<K, V> taker)
      throws IOException;
}
