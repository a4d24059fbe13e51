package roost.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/** Runs once, after all other tasks and before the output appears. If it fails, so does the job. */
@FunctionalInterface
public interface Finisher {
  /** A line of the summary that starts with this is listed among the report's warnings. */
  String WARNING = "Warning: ";

  /** Returns a summary for whoever submitted the job, which may be empty. */
  String finish(TaskContext context, Results results) throws IOException;

  /** What the job's tasks left. */
  interface Results {
    /** Totals that count each task once, those of earlier stages too. */
    Map<String, Long> counters();

    /** Each reducer's {@link TaskContext#note}, in order; each map's in a map-only job. */
    List<byte[]> notes();

    /** How many numbers the stage's parts take. */
    default int parts() {
      return notes().size();
    }

    /**
     * Adds a file to the job's output. In a {@link StagedJob stage} before the last, it becomes a
     * {@link TaskContext#reference reference} of the later stages instead.
     */
    OutputStream create(String name) throws IOException;

    /**
     * Sets the next stage's numbers of tasks. 0 leaves a number as it would have been.
     *
     * @param maps as in {@link Stage#maps(int)}
     * @param reduces for the last stage, the user's {@code --reduces} goes before this
     */
    default void sizeNextStage(int maps, int reduces) {
      throw new UnsupportedOperationException("No stage follows this one");
    }

    /**
     * Replaces the next stage's {@link Pipeline#only key ranges}. That stage must keep its shuffle.
     *
     * @param encoded the keys as that stage's codec writes them. None leaves its ranges as they are
     */
    default void narrowNextStage(List<KeyRange<Bytes>> encoded) {
      throw new UnsupportedOperationException("No stage follows this one");
    }

    /** The next stage then ends at once, with no task and no file. It may not be the last. */
    default void skipNextStage() {
      throw new UnsupportedOperationException("No stage follows this one");
    }
  }
}
