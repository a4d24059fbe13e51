package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import roost.wire.KeyRanges;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;
import roost.wire.proto.PieceCost;

/**
 * Cuts a kept pipeline's keys into parts, and its parts into pieces by their cost. See
 * journal/pieces.md.
 */
public final class PartCutter {
  /** Launching a task, opening its runs, and syncing and logging its output. */
  private static final long ENGINE_START_NANOS = Duration.ofMillis(20).toNanos();

  /** A piece works at least this many times as long as it takes to start. */
  private static final int WORK_PER_START = 8;

  /** What a death should lose at most, with room for an estimate that is too low. */
  private static final long LONGEST_PIECE_NANOS = Duration.ofSeconds(30).toNanos();

  /** Cores then idle for about an eighth of the phase at its end. */
  private static final int PIECES_PER_CORE = 4;

  // Each piece adds an extent to each of its part's files, and one log entry joins them all.
  private static final int MOST_PIECES_IN_A_PART = 4096;
  private static final int MOST_EXTENTS_IN_A_PART = 250_000;

  /** A job with key ranges gets no more parts than its keys fill, unless it asks for them. */
  private static final long BYTES_PER_PART_OF_RANGES = 1 << 30;

  /** Such a job has few workers, on which shorter pieces would only wait for each other. */
  private static final long SHORTEST_PIECE_OF_RANGES_NANOS = Duration.ofSeconds(1).toNanos();

  private PartCutter() {}

  public static Boundaries cut(JobRecord job, ReduceShape shape, WeightedKeys keys) {
    Boundaries.Builder cut = job.getBoundaries().toBuilder().clearUncut();
    if (!cut.hasPieceCost()) {
      return cut.addAllKeys(keys.cut(shape.parts())).build();
    }
    long bytes = (long) keys.weight();
    int parts =
        !KeyRanges.isFollowUp(job.getSpec()) || job.getSpec().hasReduces()
            ? shape.parts()
            : Math.clamp(bytes / BYTES_PER_PART_OF_RANGES, 1, shape.parts());
    long shortest = !KeyRanges.isFollowUp(job.getSpec()) ? 0 : SHORTEST_PIECE_OF_RANGES_NANOS;
    int piecesEach = piecesInEach(parts, bytes, cut.getPieceCost(), shape.cores(), shortest);
    List<ByteString> starts = keys.cut(parts);
    List<WeightedKeys> filled = keys.splitAt(starts);
    for (int part = 0; part < filled.size(); part++) {
      if (part > 0) {
        cut.addKeys(starts.get(part - 1));
      }
      cut.addAllKeys(filled.get(part).cut(piecesEach));
      cut.addPartEnds(cut.getKeysCount() + 1);
    }
    for (int empty = 1; empty <= parts - filled.size(); empty++) {
      cut.addPartEnds(cut.getKeysCount() + 1 + empty);
    }
    return cut.setPieceBytes(bytes / (cut.getKeysCount() + 1)).build();
  }

  private static int piecesInEach(
      int parts, long bytes, PieceCost cost, int cores, long shortestNanos) {
    double work = (double) bytes * cost.getNanosPerByte();
    double start = (double) ENGINE_START_NANOS + (double) cost.getStartNanos();
    double wanted = Math.max((double) PIECES_PER_CORE * cores, work / LONGEST_PIECE_NANOS);
    double worthwhile = work / Math.max(WORK_PER_START * start, (double) shortestNanos);
    int files = Math.max(1, cost.getFiles());
    int mostInAll = Math.min(ReduceShape.MOST_REDUCES, ReduceShape.MOST_OUTPUT_FILES / files);
    int mostInAPart = Math.min(MOST_PIECES_IN_A_PART, MOST_EXTENTS_IN_A_PART / files);
    return Math.clamp(
        Math.round(Math.min(wanted, worthwhile) / parts),
        1,
        Math.max(1, Math.min(mostInAll / parts, mostInAPart)));
  }
}
