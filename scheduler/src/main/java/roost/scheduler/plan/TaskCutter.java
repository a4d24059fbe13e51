package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import roost.wire.proto.NamedFile;

/** Packs a run of one group's pieces into tasks, each small enough for one launch message. */
final class TaskCutter {
  static final int MOST_FILES = 50_000;
  private static final int MOST_PACKED_BYTES = 8 << 20;
  private static final int NAMED_FILES = 3;

  /** A cut costs a second read of the file's header, so it must move this part of a task. */
  private static final int SLIVERS_PER_TASK = 16;

  private final int group;
  private final Spool spool;
  private final List<PlannedTask> tasks = new ArrayList<>();
  private long endedCost;

  // The open task.
  private final PackedPieces packed = new PackedPieces();
  private final List<String> firstPaths = new ArrayList<>();
  private int files;
  private long cost;

  TaskCutter(int group, Spool spool) {
    this.group = group;
    this.spool = spool;
  }

  /** Makes about {@code count} tasks of even cost. */
  List<PlannedTask> cutEvenly(List<Piece> pieces, int count, boolean splittable)
      throws IOException {
    long totalCost = pieces.stream().mapToLong(Piece::cost).sum();
    for (Piece whole : pieces) {
      Piece piece = whole;
      while (tasks.size() < count - 1) {
        long share = (totalCost - endedCost) / (count - tasks.size());
        long room = share - cost;
        long sliver = Math.max(1, share / SLIVERS_PER_TASK);
        // Shared out in proportion, as in a small file most of the cost is the opening.
        long head = (long) ((double) piece.bytes() * room / piece.cost());
        if (splittable && head > 0 && room >= sliver && piece.cost() - room >= sliver) {
          add(piece.range(piece.start(), piece.start() + head));
          piece = piece.range(piece.start() + head, piece.end());
          totalCost += Piece.FILE_COST;
        } else if (files == 0 || piece.cost() / 2 <= room) {
          break;
        }
        endTask();
      }
      add(piece);
    }
    return finish();
  }

  /** Adds to the open task, or to a new one if that is full. */
  void add(Piece piece) throws IOException {
    if (files >= MOST_FILES || packed.size() >= MOST_PACKED_BYTES) {
      endTask();
    }
    if (files < NAMED_FILES) {
      firstPaths.add(NamedFile.parseFrom(piece.file()).getPath());
    }
    packed.add(piece);
    files++;
    cost += piece.cost();
  }

  List<PlannedTask> finish() throws IOException {
    endTask();
    return tasks;
  }

  private void endTask() throws IOException {
    if (files > 0) {
      String others = files > NAMED_FILES ? " and " + (files - NAMED_FILES) + " more" : "";
      String label = String.join(", ", firstPaths) + others;
      tasks.add(new PlannedTask(group, cost, label, spool.add(packed.drain())));
      endedCost += cost;
      firstPaths.clear();
      files = 0;
      cost = 0;
    }
  }
}
