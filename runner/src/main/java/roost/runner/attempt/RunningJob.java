package roost.runner.attempt;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Job;
import roost.api.Pipeline;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.wire.Layout;
import roost.wire.Runs;
import roost.wire.proto.RunnerJob;

/** What one job's attempts share within a runner. Thread-safe. */
public final class RunningJob {
  /** Makes the job's object. */
  public interface Loader {
    Job load(RunnerJob setup) throws IOException;
  }

  private record Definition(Pipeline<?, ?, ?> pipeline, @Nullable ClassLoader classLoader) {}

  private final Loader loader;
  private final Map<Class<?>, Once> shared = new ConcurrentHashMap<>();
  private volatile RunnerJob setup;
  private volatile long lastBuild;
  private volatile boolean hasMadeAReducer;

  public RunningJob(RunnerJob setup, Loader loader) {
    this.setup = setup;
    this.loader = loader;
  }

  public void update(RunnerJob setup) {
    this.setup = setup;
  }

  public RunnerJob setup() {
    return setup;
  }

  /** For a job with reduces, once its boundaries are known. */
  public Layout layout() {
    return new Layout(setup.getJob(), setup.getReduces());
  }

  /** If so, the values that its reducers share are built. */
  public boolean hasMadeAReducer() {
    return hasMadeAReducer;
  }

  public void madeAReducer() {
    hasMadeAReducer = true;
  }

  /** Defines the job on first use, and lends its class loader to the calling thread. */
  Pipeline<?, ?, ?> enter(ClusterFaults faults) throws IOException {
    Definition definition =
        (Definition)
            shared(
                Definition.class,
                () -> {
                  Job job = faults.call(() -> loader.load(setup));
                  List<String> args = List.copyOf(setup.getJob().getSpec().getArgsList());
                  Stage stage = job.stages(args).get(Runs.stageOf(setup.getJob().getId()));
                  return new Definition(stage.pipeline(), job.getClass().getClassLoader());
                });
    Thread.currentThread().setContextClassLoader(definition.classLoader());
    return definition.pipeline();
  }

  Object shared(Class<?> type, TaskContext.Builder<?> builder) throws IOException {
    return shared.computeIfAbsent(type, _ -> new Once()).get(() -> build(builder));
  }

  private <T> T build(TaskContext.Builder<T> builder) throws IOException {
    try {
      return builder.build();
    } finally {
      lastBuild = ThreadLocalRandom.current().nextLong() | 1;
    }
  }

  /** Names the last build of a shared value that has ended. */
  long lastBuild() {
    return lastBuild;
  }

  /** Remembers only bad input. Other failures may be the building attempt's own, such as a kill. */
  private static final class Once {
    private final ReentrantLock building = new ReentrantLock();
    private @Nullable Object value;
    private @Nullable BadInputException badInput;

    Object get(TaskContext.Builder<?> builder) throws IOException {
      try {
        building.lockInterruptibly();
      } catch (InterruptedException e) {
        throw new InterruptedIOException("Interrupted while another task built a shared value");
      }
      try {
        if (badInput != null) {
          throw badInput;
        }
        if (value == null) {
          value = builder.build();
        }
        return value;
      } catch (BadInputException e) {
        badInput = e;
        throw e;
      } finally {
        building.unlock();
      }
    }
  }
}
