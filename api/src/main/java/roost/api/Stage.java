package roost.api;

import java.util.OptionalInt;

/**
 * One pipeline of a {@link StagedJob}.
 *
 * @param name for people, in the job's status
 * @param reduces the number of parts, unless Roost is to choose it from the size of the input
 */
public record Stage(String name, Pipeline<?, ?, ?> pipeline, OptionalInt reduces) {
  public Stage(String name, Pipeline<?, ?, ?> pipeline) {
    this(name, pipeline, OptionalInt.empty());
  }

  public Stage(String name, Pipeline<?, ?, ?> pipeline, int reduces) {
    this(name, pipeline, OptionalInt.of(reduces));
  }
}
