package roost.scheduler.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import roost.wire.EachJobs;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileStart;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.StageInput;

/**
 * Makes a job's plan: a pure function of its input, the groups of the input's blocks and its spec.
 * A successor plans again and must get the same tasks, so memory and timing never affect it.
 */
public final class Planner {
  private static final int MOST_MAPS = 1_000_000;

  /** Every home keeps a receipt for each map. Beyond 3 PB of input, maps grow again. */
  private static final int MOST_MAPS_FOR_THE_CAP = 400_000;

  static final int MAPS_PER_GROUP = 3;
  private static final long SMALLEST_MAP = 4 << 20;

  // A large input in a few groups still needs enough tasks to keep its holders' slots busy.
  private static final int FEWEST_MAPS = 96;

  private static final String STREAM = "roost.stream.StreamJob";
  private static final int SMALL_MAPS_OF_COMMANDS = 12;
  private static final long USUAL_MAP_OF_A_COMMAND = 64 << 20;

  /** A task may write 25,000 files, and a failure repeats all its runs. */
  private static final int MOST_RUNS_IN_A_MAP = 250;

  /** Nothing is known of a task that reads no input, so it counts as a long one. */
  private static final long UNKNOWN_COST = 1 << 30;

  /** Half the cores, as the metadata node has other callers to answer. */
  private static final int CUTTING_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  /** A walk of a job's pinned input, depth first in name order. */
  public interface Input {
    void walk(FileSink files) throws IOException;
  }

  /** How many maps an input of this cost should get, if it lies in so many groups. */
  interface MapCount {
    int of(int groups, long cost);
  }

  private record Cut(List<PlannedTask> maps, Sample sample, List<FileStart> probes) {}

  private final Path scratch;
  private final long memoryBytes;

  /** A planner that spills to {@code scratch} whenever it holds {@code memoryBytes} of splits. */
  public Planner(Path scratch, long memoryBytes) {
    this.scratch = scratch;
    this.memoryBytes = memoryBytes;
  }

  /** Whether the job's maps must wait for range boundaries. */
  public static boolean needsBoundaries(JobRecord job, int reduces) {
    return job.getSpec().getRangePartitioned() && reduces > 0 && !job.hasBoundaries();
  }

  public Plan plan(JobRecord job, Input input) throws IOException {
    JobSpec spec = job.getSpec();
    if (spec.hasEach()) {
      Predicate<String> matches = selectionOf(spec);
      // A small file may make a long run, so bytes don't bound the number of maps.
      return plan(
          job,
          files -> input.walk(new MatchingFiles(files, matches)),
          (groups, _) -> spec.hasMaps() ? spec.getMaps() : defaultMaps(groups, Long.MAX_VALUE));
    }
    MapCount usual =
        spec.getJobClass().equals(STREAM) && spec.getSplittable()
            ? Planner::mapsOfCommands
            : (groups, cost) -> withinCap(spec, defaultMaps(groups, cost), cost);
    return plan(job, input, spec.hasMaps() ? (_, _) -> spec.getMaps() : usual);
  }

  private static Predicate<String> selectionOf(JobSpec spec) throws RoostException {
    try {
      return EachJobs.selection(spec);
    } catch (IllegalArgumentException e) {
      throw new RoostException(ErrorCode.INVALID, String.valueOf(e.getMessage()), e);
    }
  }

  Plan plan(JobRecord job, Input input, MapCount mapCount) throws IOException {
    JobSpec spec = job.getSpec();
    checkRange("maps", spec.hasMaps() ? spec.getMaps() : 1, 1, MOST_MAPS);
    checkRange("reduces", spec.getReduces(), 0, ReduceShape.MOST_REDUCES);
    ReduceShape.checkOutputFiles(spec);
    // Many plans are kept at once, but few are made at once.
    Spool tasks = new Spool(scratch, memoryBytes / 8);
    if (spec.getInput().isEmpty()) {
      PlannedTask task = PlannedTask.withoutInput(UNKNOWN_COST);
      List<PlannedTask> maps = Collections.nCopies(Math.max(1, spec.getMaps()), task);
      int reduces = spec.hasReduces() ? spec.getReduces() : 1;
      Sample sample = needsBoundaries(job, reduces) ? Sample.of(job, List.of()) : Sample.NONE;
      return new Plan(maps, ReduceShape.withoutInput(reduces), sample, 1, List.of(), tasks);
    }
    try (Spool pieces = new Spool(scratch, 0)) {
      if (spec.getReads() == StageInput.TEMPORARY_FILES) {
        return TemporaryPlanner.plan(job, input, mapCount, tasks);
      }
      Buckets buckets = new Buckets(spec.getSplittable(), pieces, memoryBytes);
      input.walk(buckets);
      return cut(job, buckets, mapCount, tasks);
    } catch (IOException | RuntimeException e) {
      tasks.close();
      throw e;
    }
  }

  private static Plan cut(JobRecord job, Buckets input, MapCount mapCount, Spool spool)
      throws IOException {
    JobSpec spec = job.getSpec();
    List<Bucket> buckets = input.all();
    long cost = buckets.stream().mapToLong(Bucket::cost).sum();
    long[] bytesBefore = new long[buckets.size() + 1];
    Arrays.setAll(bytesBefore, i -> i == 0 ? 0 : bytesBefore[i - 1] + buckets.get(i - 1).bytes());
    long bytes = bytesBefore[buckets.size()];
    long[] costBefore = new long[buckets.size()];
    Arrays.setAll(costBefore, i -> i == 0 ? 0 : costBefore[i - 1] + buckets.get(i - 1).cost());
    int[] counts = apportion(buckets, mapCount.of(input.groups(), cost));
    ReduceShape shape = ReduceShape.of(spec, input.groups(), bytes);
    Sampler sampler =
        needsBoundaries(job, shape.parts())
            ? new Sampler(spec.getSplittable(), bytes, shape.partitions())
            : null;

    int mostFiles = spec.hasEach() ? MOST_RUNS_IN_A_MAP : TaskCutter.MOST_FILES;
    Function<Integer, Cut> cutBucket =
        i -> {
          try {
            int group = buckets.get(i).group;
            List<Piece> pieces = buckets.get(i).drainSorted();
            return new Cut(
                new TaskCutter(group, spec.getSplittable(), mostFiles, spool)
                    .cutEvenly(pieces, counts[i]),
                sampler == null
                    ? Sample.NONE
                    : sampler.sample(group, pieces, bytesBefore[i], spool),
                spec.getKeptForm().isEmpty()
                    ? List.of()
                    : new Probes(cost).among(pieces, costBefore[i]));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    List<Cut> cuts =
        IntStream.range(0, counts.length)
            .boxed()
            .gather(Gatherers.mapConcurrent(CUTTING_THREADS, cutBucket))
            .toList();
    List<PlannedTask> maps = cuts.stream().flatMap(cut -> cut.maps.stream()).toList();
    checkMaps(maps.size());
    spool.flush();
    Sample sample =
        sampler == null ? Sample.NONE : Sample.of(job, cuts.stream().map(Cut::sample).toList());

    return new Plan(
        maps,
        shape,
        sample,
        WeightedKeys.shareOfCellKeys(input.files(), bytes, shape.partitions()),
        cuts.stream().flatMap(cut -> cut.probes.stream()).toList(),
        spool);
  }

  static int defaultMaps(int groups, long cost) {
    int wanted = Math.clamp((long) MAPS_PER_GROUP * groups, FEWEST_MAPS, MOST_MAPS);
    return Math.clamp(cost / SMALLEST_MAP, 1, wanted);
  }

  /**
   * A map that is lost runs again on one core, so its length is what a death costs. Only a kept
   * pipeline gets more maps for that, since no other's output is the same however they are cut.
   */
  static int withinCap(JobSpec spec, int maps, long cost) {
    long most = spec.getKeptForm().isEmpty() ? 0 : spec.getMostMapBytes();
    return most <= 0 ? maps : Math.max(maps, Math.clamp(cost / most, 1, MOST_MAPS_FOR_THE_CAP));
  }

  /**
   * Each of these maps starts processes, and perhaps an interpreter. A few may be small, in case
   * the command is slow. See journal/each.md.
   */
  private static int mapsOfCommands(int groups, long cost) {
    return Math.clamp(
        Math.max(SMALL_MAPS_OF_COMMANDS, cost / USUAL_MAP_OF_A_COMMAND),
        1,
        defaultMaps(groups, cost));
  }

  /** Gives each further task to the bucket whose tasks are the longest so far. */
  private static int[] apportion(List<Bucket> buckets, int tasks) {
    int[] counts = buckets.stream().mapToInt(Bucket::fewestTasks).toArray();
    Queue<Integer> longestFirst =
        new PriorityQueue<>(
            Comparator.<Integer>comparingLong(i -> -buckets.get(i).cost() / counts[i])
                .thenComparingInt(i -> i));
    int left = tasks;
    for (int i = 0; i < counts.length; i++) {
      longestFirst.add(i);
      left -= counts[i];
    }
    for (; left > 0 && !longestFirst.isEmpty(); left--) {
      int bucket = longestFirst.remove();
      counts[bucket]++;
      longestFirst.add(bucket);
    }
    return counts;
  }

  static void checkMaps(int count) throws RoostException {
    checkRange("maps", count, 0, MOST_MAPS);
  }

  private static void checkRange(String what, int count, int fewest, int most)
      throws RoostException {
    if (count < fewest || count > most) {
      throw new RoostException(
          ErrorCode.INVALID,
          "A job may have %,d to %,d %s, not %,d. Give another number with --%s."
              .formatted(fewest, most, what, count, what));
    }
  }
}
