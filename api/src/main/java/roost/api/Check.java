package roost.api;

import java.io.IOException;

/**
 * Runs before any map starts, so that a bad reference fails the job at little cost. It runs again
 * beside the maps wherever reduces are expected, so that what it builds through {@link
 * TaskContext#shared} is ready for them.
 */
@FunctionalInterface
public interface Check {
  void check(TaskContext context) throws IOException;
}
