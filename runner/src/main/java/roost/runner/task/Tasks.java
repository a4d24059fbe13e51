package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import roost.api.Finisher;
import roost.api.Pipeline;
import roost.runner.attempt.Attempt;
import roost.runner.sort.SortBuffer;
import roost.runner.sort.SortLimits;

/** Runs an attempt by its phase, and lends it a sort buffer. Thread-safe. */
public final class Tasks {
  private static final int MOST_SUMMARY_CHARS = 1 << 20;

  /** A runner is started with as many processors as it has slots. */
  private static final SortLimits LIMITS =
      SortLimits.forHeap(
          Runtime.getRuntime().maxMemory() / Runtime.getRuntime().availableProcessors());

  // At most one for each attempt that has run at once. Soft, so that a job may use the memory.
  private final Deque<SoftReference<SortBuffer>> idle = new ConcurrentLinkedDeque<>();

  public void run(Attempt attempt, Pipeline<?, ?, ?> pipeline) throws IOException {
    switch (attempt.id().getPhase()) {
      case SAMPLE -> SampleTask.run(attempt, pipeline);
      case MAP -> {
        if (attempt.job().setup().getReduces() == 0) {
          MapTask.runToText(attempt, pipeline);
        } else {
          withBuffer(buffer -> MapTask.runToShuffle(attempt, pipeline, buffer));
        }
      }
      case REDUCE -> withBuffer(buffer -> ReduceTask.run(attempt, pipeline, buffer));
      case FINISH -> finish(attempt, Objects.requireNonNull(pipeline.finisher(), "No finisher"));
      case UNRECOGNIZED -> throw new IllegalArgumentException("Unknown phase in " + attempt.id());
    }
  }

  private interface Sorting {
    void run(SortBuffer buffer) throws IOException;
  }

  /**
   * A failed attempt's buffer is dropped, since a thread of the job's may still be writing to it.
   */
  private void withBuffer(Sorting sorting) throws IOException {
    SoftReference<SortBuffer> kept = idle.poll();
    SortBuffer buffer = kept == null ? null : kept.get();
    if (buffer == null) {
      buffer = new SortBuffer(LIMITS);
    }
    sorting.run(buffer);
    idle.push(new SoftReference<>(buffer));
  }

  private static void finish(Attempt attempt, Finisher finisher) throws IOException {
    Finisher.Results results =
        new Finisher.Results() {
          @Override
          public Map<String, Long> counters() {
            Map<String, Long> totals = new TreeMap<>();
            attempt.launch().getCountersList().forEach(c -> totals.put(c.getName(), c.getValue()));
            return totals;
          }

          @Override
          public List<byte[]> notes() {
            return attempt.launch().getNotesList().stream().map(ByteString::toByteArray).toList();
          }

          @Override
          public OutputStream create(String name) throws IOException {
            return attempt.outputFiles().create(name);
          }
        };
    String summary = finisher.finish(attempt.context(), results);
    if (summary.length() > MOST_SUMMARY_CHARS) {
      throw new IOException("The finisher's summary is over a million characters. Write a file.");
    }
    attempt.result().setSummary(summary);
  }
}
