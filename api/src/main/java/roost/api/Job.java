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
}
