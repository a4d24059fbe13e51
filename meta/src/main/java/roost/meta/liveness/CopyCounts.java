package roost.meta.liveness;

import java.util.Map;
import roost.wire.Frames;

/**
 * On how many machines each block of one group had a good copy at some moment.
 *
 * @param formed the log index at which the group was made
 * @param usual the count of the blocks that no source lacks
 * @param damaged the counts of the others
 */
public record CopyCounts(long formed, int usual, Map<Long, Integer> damaged) {
  /** For a group that has been forgotten. */
  public static final CopyCounts NONE = new CopyCounts(0, 0, Map.of());

  public int of(long block) {
    return damaged.getOrDefault(block, usual);
  }

  int fewest() {
    return damaged.values().stream().reduce(usual, Math::min);
  }

  /** Whether a worker outside the group must keep its copy of the block. */
  public boolean isScarce(long block, long resumedIndex) {
    return of(block) < enough(resumedIndex);
  }

  boolean isAnyScarce(long resumedIndex) {
    return fewest() < enough(resumedIndex);
  }

  /** A worker that missed a resume may be a real holder, and then its copy is no spare one. */
  private int enough(long resumedIndex) {
    return formed < resumedIndex ? Frames.COPIES : 1;
  }
}
