package roost.wire;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;

/**
 * How a job's map output is cut into partitions, and which of them each reduce reads.
 *
 * <p>Usually reduce r reads partition r. A kept shuffle has partitions from the sample of the job
 * that began it, while a job's parts depend on its own input alone. A reduce then reads its range
 * of keys from each partition that overlaps it. The notices for a gatherer make one more partition,
 * the last.
 */
public final class Layout {
  private final Boundaries boundaries;
  private final int reduces;
  private final boolean gathers;

  /** A job that is partitioned by range must have its boundaries. */
  public Layout(JobRecord job, int reduces) {
    this.boundaries = job.getBoundaries();
    this.reduces = reduces;
    this.gathers = job.getSpec().getHasGatherer();
  }

  /** False until a kept pipeline's parts are known. Until then, the first has all keys. */
  public boolean isCut() {
    return !boundaries.getUncut();
  }

  /** Whether its pipeline is a kept one, even if this job may keep nothing. */
  public boolean hasCells() {
    return boundaries.hasKept();
  }

  /** Whether the job reads and adds to a kept shuffle. */
  public boolean isKept() {
    return boundaries.getKept().getId() != 0;
  }

  /** Whether these boundaries may follow those that a job has logged, if any. */
  public static boolean mayLog(JobRecord job, Boundaries next) {
    Boundaries logged = job.getBoundaries();
    return !job.hasBoundaries()
        || (logged.getUncut() && !next.getUncut() && logged.getKept().equals(next.getKept()));
  }

  public int reduces() {
    return reduces;
  }

  /** With the notices' partition, if there is one. */
  public int partitions() {
    return notices() + (gathers ? 1 : 0);
  }

  /** The notices' partition. */
  public int notices() {
    return boundaries.hasKept() ? boundaries.getKept().getKeysCount() + 1 : reduces;
  }

  /**
   * In a kept shuffle, the partition of the cells' notes. It has no home, and stays in the logs.
   */
  public int notes() {
    return notices() + 1;
  }

  /** The keys at which range partitions start, from the second on. */
  public List<ByteString> partitionKeys() {
    return boundaries.hasKept() ? boundaries.getKept().getKeysList() : boundaries.getKeysList();
  }

  /** In the order of their keys. None for a part that is empty because the sample had few keys. */
  public List<Integer> partitionsOf(int reduce) {
    if (!boundaries.hasKept()) {
      return List.of(reduce);
    }
    if (reduce > boundaries.getKeysCount()) {
      return List.of();
    }
    ByteString from = from(reduce);
    ByteString to = to(reduce);
    int first = from == null ? 0 : keysBelow(from, true);
    int last = to == null ? notices() - 1 : keysBelow(to, false);
    return IntStream.rangeClosed(first, last).boxed().toList();
  }

  /** The reduce's least key, or null if it takes its first partition from the start. */
  public @Nullable ByteString from(int reduce) {
    return boundaries.hasKept() && reduce > 0 ? boundaries.getKeys(reduce - 1) : null;
  }

  /** The least key beyond the reduce, or null if it takes its last partition to the end. */
  public @Nullable ByteString to(int reduce) {
    return boundaries.hasKept() && reduce < boundaries.getKeysCount()
        ? boundaries.getKeys(reduce)
        : null;
  }

  private int keysBelow(ByteString key, boolean orEqual) {
    int at =
        Collections.binarySearch(
            partitionKeys(), key, ByteString.unsignedLexicographicalComparator());
    return at < 0 ? -at - 1 : at + (orEqual ? 1 : 0);
  }
}
