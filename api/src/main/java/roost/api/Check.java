package roost.api;

import java.io.IOException;

/** Runs once, before any map starts, so that a bad reference fails the job at little cost. */
@FunctionalInterface
public interface Check {
  void check(TaskContext context) throws IOException;
}
