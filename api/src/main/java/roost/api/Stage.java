package roost.api;

import java.util.Optional;
import java.util.OptionalInt;

/**
 * One pipeline of a {@link StagedJob}. Roost chooses the numbers of tasks that are not given.
 *
 * @param name for people, in the job's status
 * @param input if empty, the first stage reads the job's input, and any other the temporary files
 * @param filesLast see {@link #lasting}
 */
public record Stage(
    String name,
    Pipeline<?, ?, ?> pipeline,
    Optional<Input> input,
    OptionalInt maps,
    OptionalInt reduces,
    boolean filesLast) {

  /** What a stage's maps read. */
  public enum Input {
    /** The job's input, as it was at submission. Only such a stage may keep its shuffle. */
    JOB,
    /** What the tasks of the stage before wrote. */
    TEMPORARY,
    /** Nothing. Each map goes by its number, and works in {@link Mapper#finish}. */
    NOTHING
  }

  public Stage(String name, Pipeline<?, ?, ?> pipeline) {
    this(name, pipeline, Optional.empty(), OptionalInt.empty(), OptionalInt.empty(), false);
  }

  public Stage(String name, Pipeline<?, ?, ?> pipeline, int reduces) {
    this(name, pipeline, Optional.empty(), OptionalInt.empty(), OptionalInt.of(reduces), false);
  }

  public Stage reading(Input input) {
    return new Stage(name, pipeline, Optional.of(input), maps, reduces, filesLast);
  }

  /** Exact for a stage that reads nothing, and otherwise a target. */
  public Stage maps(int maps) {
    return new Stage(name, pipeline, input, OptionalInt.of(maps), reduces, filesLast);
  }

  public Stage reduces(int reduces) {
    return new Stage(name, pipeline, input, maps, OptionalInt.of(reduces), filesLast);
  }

  /** Keeps its temporary files until the job ends, so that any later stage can open them. */
  public Stage lasting() {
    return new Stage(name, pipeline, input, maps, reduces, true);
  }

  /** What it reads as the stage of this number, from 0. */
  public Input inputAt(int number) {
    return input.orElse(number == 0 ? Input.JOB : Input.TEMPORARY);
  }
}
