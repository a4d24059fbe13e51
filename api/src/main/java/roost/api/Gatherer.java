package roost.api;

import java.io.IOException;

/**
 * Runs once, between the maps and the reduces, on the {@link Emitter#post notices} of all maps.
 * What it writes to {@link TaskContext#output()} is no part of the job's output: the reducers and
 * the finisher read it as {@link TaskContext#gathered}.
 */
@FunctionalInterface
public interface Gatherer {
  /**
   * Called once for each distinct notice, in bytewise order.
   *
   * @param file the least of the files for which it was posted
   */
  void gather(Bytes notice, FileId file) throws IOException;

  /** Called after the last notice, also if there was none. */
  default void finish() throws IOException {}
}
