package roost.consensus.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the run of segments that a member can go on from. It must follow on from the state, and
 * hold every entry that was synced. What lies outside it was left by a torn write, or by a trim or
 * truncation that did not end.
 */
final class LogCheck {
  private LogCheck() {}

  /**
   * Deletes what lies outside the run, and returns its last index. If an entry is lacking, throws
   * and changes nothing.
   */
  static long keepWholeRun(List<Segment> segments, long applied, long synced) throws IOException {
    List<Segment> run = new ArrayList<>();
    long end = applied;
    for (Segment segment : segments) {
      Segment previous = run.isEmpty() ? null : run.getLast();
      if (previous != null && end != previous.last()) {
        break;
      }
      if (previous == null || segment.first() != end + 1) {
        boolean afterTrimmed = previous == null || segment.first() > end;
        if (!afterTrimmed || segment.first() > applied + 1) {
          break;
        }
        run.clear();
      }
      run.add(segment);
      end = segment.lastReadable();
    }
    if (end < Math.max(applied, synced)) {
      throw new IOException("entry " + (end + 1) + " is missing or damaged");
    }
    for (Segment segment : segments) {
      if (!run.contains(segment)) {
        Files.delete(segment.file());
      }
    }
    if (!run.isEmpty()) {
      run.getLast().endAt(end);
    }
    return end;
  }
}
