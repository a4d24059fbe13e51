package roost.scheduler.plan;

import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobSpec;

/**
 * How a job's reducing is divided. Like the rest of a plan, it follows from the job and its input,
 * and never from who is alive. See journal/default-reduces.md and journal/pieces.md.
 *
 * @param parts the files in each folder of the output
 * @param partitions the ranges of the shuffle, if the job begins one
 * @param cores a guess at the cluster's, from the groups that hold the input
 */
public record ReduceShape(int parts, int partitions, int cores) {
  static final int MOST_REDUCES = 100_000;

  /** Each file of each reduce passes through the log. */
  static final int MOST_OUTPUT_FILES = 100_000_000;

  private static final int MOST_OUTPUT_FILES_BY_DEFAULT = 20_000_000;

  /** A worker has about eight groups, and so four partitions: the units in which they are moved. */
  private static final int GROUPS_PER_RANGE = 2;

  /** A large input in a few groups still needs enough to keep its holders busy. */
  private static final int FEWEST_RANGES = 12;

  private static final int FEWEST_CORES = 32;
  private static final long SMALLEST_PART = 32 << 20;

  /** Pieces run best at their homes, so even a small input gets several. */
  private static final long SMALLEST_PARTITION_OF_PIECES = 4 << 20;

  static ReduceShape withoutInput(int parts) {
    return new ReduceShape(parts, parts, FEWEST_CORES);
  }

  public static ReduceShape of(JobSpec spec, int groups, long bytes) {
    int ranges = Math.clamp(groups / GROUPS_PER_RANGE, FEWEST_RANGES, MOST_REDUCES);
    int mostParts = Math.min(ranges, partsThatWrite(MOST_OUTPUT_FILES_BY_DEFAULT, spec));
    int parts =
        spec.hasReduces() ? spec.getReduces() : Math.clamp(bytes / SMALLEST_PART, 1, mostParts);
    int forPieces =
        spec.getInPieces() ? Math.clamp(bytes / SMALLEST_PARTITION_OF_PIECES, 1, ranges) : 0;
    return new ReduceShape(parts, Math.max(parts, forPieces), Math.max(groups, FEWEST_CORES));
  }

  private static int partsThatWrite(int files, JobSpec spec) {
    return Math.clamp(files / Math.max(1, spec.getFilesPerReduce()), 1, MOST_REDUCES);
  }

  static void checkOutputFiles(JobSpec spec) throws RoostException {
    int most = partsThatWrite(MOST_OUTPUT_FILES, spec);
    if (spec.getReduces() > most) {
      throw new RoostException(
          ErrorCode.INVALID,
          "%,d reduces would write %,d files, and a job may write %,d. Give --reduces %d or fewer, or leave it out."
              .formatted(
                  spec.getReduces(),
                  (long) spec.getReduces() * spec.getFilesPerReduce(),
                  MOST_OUTPUT_FILES,
                  most));
    }
  }
}
