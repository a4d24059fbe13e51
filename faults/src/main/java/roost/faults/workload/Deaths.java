package roost.faults.workload;

import java.io.IOException;
import java.util.Set;

/** The killed workers that a close must no longer count on. */
public interface Deaths {
  /** A worker that is started and killed again has died anew. */
  record Death(String worker, long nanos) {}

  Set<Death> known() throws IOException;

  /** Whether the worker has not been started since. */
  boolean lasts(Death death);
}
