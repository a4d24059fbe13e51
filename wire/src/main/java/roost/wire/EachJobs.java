package roost.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import roost.wire.proto.Each;
import roost.wire.proto.JobSpec;

/** What the nodes must agree on about a job of {@code roost each}. */
public final class EachJobs {
  /**
   * A folder in the output, with a record of each finished run for {@code --resume}. It goes when
   * the job succeeds.
   */
  public static final String RECORDS = ".roost-runs";

  /** Larger files are read on demand. Copying this much takes about as long as showing one so. */
  public static final long LARGEST_COPY_BYTES = 4 << 20;

  private EachJobs() {}

  /** Tells by a file's whole path whether it gets a run. */
  public static Predicate<String> selection(JobSpec spec) {
    List<Glob> globs = new ArrayList<>();
    spec.getEach().getMatchList().forEach(pattern -> globs.add(new Glob(pattern)));
    List<String> inputs = JobInputs.of(spec);
    return path -> {
      String relative = belowInput(inputs, path);
      return globs.stream().anyMatch(glob -> glob.matches(relative));
    };
  }

  /** A file that is itself an input goes by its name. */
  public static String belowInput(List<String> inputs, String path) {
    for (String input : inputs) {
      String folder = input.endsWith("/") ? input : input + "/";
      if (path.startsWith(folder)) {
        return path.substring(folder.length());
      }
    }
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /**
   * How many of a worker's slots one task takes. A slot stands for a core and an equal share of the
   * memory.
   *
   * @param memoryBytes what the worker has for all its tasks, or 0 if that is not known
   */
  public static int slotsOf(Each job, int slots, long memoryBytes) {
    double forMemory =
        memoryBytes == 0 ? 0 : Math.ceil((double) job.getMemoryBytes() * slots / memoryBytes);
    return (int) Math.max(1, Math.min(slots, Math.max(job.getCpus(), forMemory)));
  }
}
