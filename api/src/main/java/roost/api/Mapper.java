package roost.api;

import java.io.IOException;

/** Turns input records into pairs. */
@FunctionalInterface
public interface Mapper<R, K, V> {
  void map(R record, Emitter<K, V> out) throws IOException;

  /** Called after the task's last record. */
  default void finish(Emitter<K, V> out) throws IOException {}
}
