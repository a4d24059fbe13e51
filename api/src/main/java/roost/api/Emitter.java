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

  /** Tells the job's {@link Gatherer} something short about the file that is being read. */
  void post(Bytes notice) throws IOException;
}
