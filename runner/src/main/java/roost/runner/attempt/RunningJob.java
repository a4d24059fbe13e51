package roost.runner.attempt;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import roost.api.Job;
import roost.api.Pipeline;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.wire.Layout;
import roost.wire.Priorities;
import roost.wire.Runs;
import roost.wire.proto.FileData;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerJob;

/** What one job's attempts share within a runner. Thread-safe. */
public final class RunningJob {
  /** Makes the job's object. */
  public interface Loader {
    Job load(RunnerJob setup) throws IOException;

    /** The same, from classes that share no static field with the others. */
    default Job loadForKeptWork(RunnerJob setup) throws IOException {
      return load(setup);
    }
  }

  private record Definition(Pipeline<?, ?, ?> pipeline, @Nullable ClassLoader classLoader) {}

  private final Loader loader;
  private final SharedValues definitions = new SharedValues();
  private final SharedValues ofKeptWork = new SharedValues();
  private final SharedHeap.Tenant heap;
  private volatile SharedValues ofOthers = new SharedValues();
  private @Nullable FileData lastGathered;
  private volatile RunnerJob setup;
  private volatile long lastBuild;
  private volatile boolean hasMadeAReducer;

  public RunningJob(RunnerJob setup, Loader loader, SharedHeap runnersHeap) {
    this.setup = setup;
    this.loader = loader;
    int rank = Priorities.rank(setup.getJob().getSpec().getPriority());
    heap =
        runnersHeap.newTenant(Runs.jobOf(setup.getJob().getId()), rank, stay -> ofOthers.pin(stay));
  }

  public SharedHeap.Tenant heap() {
    return heap;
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
    return enter(definitions, loader, (_, args) -> args, faults);
  }

  /** The same with a second definition, in whose objects no other attempt can leave anything. */
  Pipeline<?, ?, ?> enterAsKeptWork(ClusterFaults faults) throws IOException {
    return enter(ofKeptWork, loader::loadForKeptWork, Job::keptArgs, faults);
  }

  private Pipeline<?, ?, ?> enter(
      SharedValues values,
      Loader from,
      BiFunction<Job, List<String>, List<String>> shownArgs,
      ClusterFaults faults)
      throws IOException {
    Definition definition =
        (Definition)
            shared(
                values,
                Definition.class,
                () -> {
                  Job job = faults.call(() -> from.load(setup));
                  List<String> args = List.copyOf(setup.getJob().getSpec().getArgsList());
                  List<Stage> stages = job.stages(shownArgs.apply(job, args));
                  JobSpec spec = setup.getJob().getSpec();
                  int number =
                      spec.hasMends()
                          ? spec.getMends().getStage()
                          : Runs.stageOf(setup.getJob().getId());
                  SpecCheck.require(spec, job, stages, number);
                  return new Definition(
                      stages.get(number).pipeline(), job.getClass().getClassLoader());
                });
    Thread.currentThread().setContextClassLoader(definition.classLoader());
    return definition.pipeline();
  }

  /** Kept work shares nothing with attempts that may read references. */
  SharedValues valuesOfKeptWork() {
    return ofKeptWork;
  }

  /** If the gatherer has run again, nothing is shared with attempts that had its earlier file. */
  synchronized SharedValues valuesFor(Launch launch) {
    if (launch.getAttempt().getPhase() == Phase.REDUCE
        || launch.hasFragment()
        || launch.getAttempt().getPhase() == Phase.FINISH) {
      if (lastGathered != null && !lastGathered.equals(launch.getGathered())) {
        ofOthers = new SharedValues();
      }
      lastGathered = launch.getGathered();
    }
    return ofOthers;
  }

  Object shared(SharedValues values, Class<?> type, TaskContext.Builder<?> builder)
      throws IOException {
    return values.get(type, () -> build(builder));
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
}
