package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.MapStretch;

/** Packs a run of one group's pieces into tasks, each small enough for one launch message. */
final class TaskCutter {
  static final int MOST_FILES = 50_000;
  private static final int MOST_WEIGHT = 8 << 20;
  private static final int NAMED_FILES = 3;

  /** A cut costs a second read of the file's header, so it must move this part of a task. */
  private static final int SLIVERS_PER_TASK = 16;

  private final int group;
  private final Spool spool;
  private final List<PlannedTask> tasks = new ArrayList<>();
  private long totalCost;
  private long endedCost;

  // The open task.
  private final PackedPieces packed = new PackedPieces();
  private final List<String> firstPaths = new ArrayList<>();
  private long from;
  private @Nullable Piece last;
  private int files;
  private long weight;
  private long cost;

  TaskCutter(int group, Spool spool) {
    this.group = group;
    this.spool = spool;
  }

  /** Makes about {@code count} tasks of even cost. */
  List<PlannedTask> cutEvenly(List<Piece> pieces, int count, boolean splittable)
      throws IOException {
    totalCost = pieces.stream().mapToLong(Piece::cost).sum();
    for (Piece piece : pieces) {
      if (piece.files() == 1) {
        addOrCut(piece, count, splittable);
      } else if (takesWhole(piece, count)) {
        add(piece);
      } else {
        for (Piece single : piece.singles()) {
          addOrCut(single, count, splittable);
        }
      }
    }
    return finish();
  }

  private boolean takesWhole(Piece run, int count) {
    return files + run.files() <= MOST_FILES
        && weight + run.weight() <= MOST_WEIGHT
        && (tasks.size() >= count - 1 || cost + run.cost() <= share(count));
  }

  private long share(int count) {
    return (totalCost - endedCost) / (count - tasks.size());
  }

  private void addOrCut(Piece whole, int count, boolean splittable) throws IOException {
    Piece piece = whole;
    while (tasks.size() < count - 1) {
      long share = share(count);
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

  /** Adds to the open task, or to a new one if that is full. */
  void add(Piece piece) throws IOException {
    if (files >= MOST_FILES || weight >= MOST_WEIGHT) {
      endTask();
    }
    if (files < NAMED_FILES) {
      piece.firstFiles(NAMED_FILES - files).forEach(file -> firstPaths.add(file.getPath()));
    }
    if (files == 0) {
      from = piece.placeOf(piece.start());
    }
    last = piece;
    packed.add(piece);
    files += piece.files();
    weight += piece.weight();
    cost += piece.cost();
  }

  List<PlannedTask> finish() throws IOException {
    endTask();
    return tasks;
  }

  private void endTask() throws IOException {
    if (last != null) {
      MapStretch stretch =
          MapStretch.newBuilder()
              .setGroup(group)
              .setFrom(from)
              .setTo(last.placeOf(last.end() - 1) + 1)
              .build();
      String others = files > NAMED_FILES ? " and " + (files - NAMED_FILES) + " more" : "";
      String label = String.join(", ", firstPaths) + others;
      tasks.add(new PlannedTask(stretch, cost, label, spool.add(packed.drain())));
      endedCost += cost;
      firstPaths.clear();
      last = null;
      files = 0;
      weight = 0;
      cost = 0;
    }
  }
}
