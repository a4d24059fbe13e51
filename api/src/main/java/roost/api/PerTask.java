package roost.api;

import java.io.IOException;

/**
 * Makes the object that one attempt uses, on one thread. If that object is {@link AutoCloseable},
 * it is closed however the attempt ends.
 */
@FunctionalInterface
public interface PerTask<T> {
  T create(TaskContext context) throws IOException;
}
