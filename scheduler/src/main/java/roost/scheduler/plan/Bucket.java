package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Pieces of one group: all of them, or as many as can be sorted in memory. */
final class Bucket {
  private static final int MOST_WEIGHT = 16 << 20;

  final int group;
  private final PackedPieces buffered = new PackedPieces();
  private final List<Spool.Stored> spilled = new ArrayList<>();
  private long weight;
  private int files;
  private long bytes;

  Bucket(int group) {
    this.group = group;
  }

  /** Returns how much memory the piece took. */
  int add(Piece piece) throws IOException {
    weight += piece.weight();
    files += piece.files();
    bytes += piece.bytes();
    return buffered.add(piece);
  }

  /** The weight that it still takes. */
  long room() {
    return MOST_WEIGHT - weight;
  }

  long bytes() {
    return bytes;
  }

  long cost() {
    return Piece.costOf(bytes, files);
  }

  int fewestTasks() {
    return Math.ceilDiv(files, TaskCutter.MOST_FILES);
  }

  void spill(Spool spool) throws IOException {
    if (buffered.size() > 0) {
      spilled.add(spool.add(buffered.drain()));
    }
  }

  /** Hands over the pieces in block order, so that a task reads its disk in one direction. */
  List<Piece> drainSorted() throws IOException {
    List<Piece> all = new ArrayList<>();
    for (Spool.Stored stored : spilled) {
      all.addAll(Piece.unpack(stored.read()));
    }
    all.addAll(Piece.unpack(buffered.drain()));
    all.sort(Piece.BLOCK_ORDER);
    return all;
  }
}
