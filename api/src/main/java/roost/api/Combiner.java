package roost.api;

import java.io.IOException;

/**
 * Shrinks a map's output before it is shuffled. Which values one call sees is fixed by the job's
 * plan, so even an inexact combiner gives the same bytes in every run.
 */
@FunctionalInterface
public interface Combiner<K, V> {
  /** Emits what stands in for these values. Keys come in order, and must be emitted in order. */
  void combine(K key, Iterable<V> values, Emitter<K, V> out) throws IOException;

  /** Called after the last key of each sorted run. More runs may follow. */
  default void finish(Emitter<K, V> out) throws IOException {}
}
