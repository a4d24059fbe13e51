package roost.runner.task;

import roost.api.Emitter;

/** An emitter for a task whose pairs go to no reducer. */
interface UnpartitionedEmitter<K, V> extends Emitter<K, V> {
  @Override
  default int partitionOf(K key) {
    return 0;
  }
}
