package roost.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/** Runs once, after all other tasks and before the output appears. If it fails, so does the job. */
@FunctionalInterface
public interface Finisher {
  /** Returns a summary for whoever submitted the job, which may be empty. */
  String finish(TaskContext context, Results results) throws IOException;

  /** What the job's tasks left. */
  interface Results {
    /** Totals that count each task once. */
    Map<String, Long> counters();

    /** Each reducer's {@link TaskContext#note}, in order; each map's in a map-only job. */
    List<byte[]> notes();

    /** Adds a file to the job's output. */
    OutputStream create(String name) throws IOException;
  }
}
