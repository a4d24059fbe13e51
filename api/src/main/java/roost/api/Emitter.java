package roost.api;

import java.io.IOException;

/**
 * Takes a mapper's pairs. It copies them, so the mapper may reuse its objects. Any thread may use
 * it, one at a time, until the mapper has finished.
 */
public interface Emitter<K, V> {
  void emit(K key, V value) throws IOException;

  /** The reducer that {@link #emit} would send this key to. */
  int partitionOf(K key);

  /**
   * Sends a pair to a chosen reducer, such as a dictionary that its other pairs refer to. Such keys
   * play no part in choosing range boundaries.
   */
  void emitTo(int partition, K key, V value) throws IOException;

  /**
   * In a {@link Pipeline#keep kept} pipeline, gives all of this split's pairs a number that would
   * otherwise be repeated in each value. The reducer gets it as {@link TaskContext#label}. It is 0
   * unless it is set, and can't change after the split's first pair.
   */
  default void label(long label) {
    throw new UnsupportedOperationException("Only the mapper of a kept pipeline can set a label");
  }

  /** Tells the job's {@link Gatherer} something short about the file that is being read. */
  void post(Bytes notice) throws IOException;
}
