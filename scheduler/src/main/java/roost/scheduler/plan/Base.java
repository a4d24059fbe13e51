package roost.scheduler.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Generation;
import roost.wire.proto.GenerationSummary;

/**
 * The generation that a job starts from, and how its input differs from that one's.
 *
 * @param summary null unless the input is the same
 * @param added the files that have come, in any order that is the same each time
 */
public record Base(
    Generation generation,
    @Nullable GenerationSummary summary,
    List<Gone> gone,
    Planner.Input added) {
  /**
   * A file or a folder that has left the input.
   *
   * @param groups of a file's extents. With none, it may concern any map
   */
  public record Gone(String path, List<Integer> groups) {}
}
