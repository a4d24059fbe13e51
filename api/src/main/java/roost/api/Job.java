package roost.api;

import java.util.List;

/**
 * A MapReduce job: a public class with a public constructor that takes no arguments.
 *
 * <p>{@link #define} is called by the submitter and again on each machine. It should be quick, and
 * give the same pipeline for the same arguments.
 */
public interface Job {
  /**
   * Says what the job does.
   *
   * @throws IllegalArgumentException if the arguments are wrong
   */
  Pipeline<?, ?, ?> define(List<String> args);

  /** All the job's pipelines, of which {@link #define} gives the first. See {@link StagedJob}. */
  default List<Stage> stages(List<String> args) {
    return List.of(new Stage("", define(args)));
  }

  /**
   * Jobs from one jar that name the same class here, and the same {@link Pipeline#keep version},
   * share what is kept. Their formats, mappers and codecs must then be the same.
   */
  default Class<? extends Job> keptAs() {
    return getClass();
  }

  /**
   * The arguments with which a jar's job is defined for its {@link Pipeline#keep kept} mappers and
   * gatherers. Only jobs for which they are equal share what is kept. So drop or replace those that
   * only other steps use.
   */
  default List<String> keptArgs(List<String> args) {
    return args;
  }

  /**
   * Promises that all stages with the same {@link Pipeline#keep version} have the same formats,
   * mappers and codecs. They then share what is kept. Otherwise each stage keeps its own.
   */
  default boolean stagesMapAlike() {
    return false;
  }
}
