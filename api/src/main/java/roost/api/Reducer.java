package roost.api;

import java.io.IOException;

/** Turns each key and its values into output, written to {@link TaskContext#output()}. */
@FunctionalInterface
public interface Reducer<K, V> {
  /** The values are streamed: they can be walked once, and need not fit in memory. */
  void reduce(K key, Iterable<V> values) throws IOException;

  /** Asked once, at the start. If false, the task reads no key, and only {@link #finish}es. */
  default boolean needsInput() {
    return true;
  }

  /**
   * Gives {@link #reduce} the task's keys. A reducer that needs few of them may read those itself,
   * in any order and more than once.
   */
  default void read(ReduceInput<K, V> input) throws IOException {
    if (needsInput()) {
      input.read(
          (key, values) -> {
            reduce(key, values);
            return true;
          });
    }
  }

  /** Called after the task's last key, also if there was none. */
  default void finish() throws IOException {}
}
