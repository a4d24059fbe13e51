package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Pieces of one group: all of them, or as many as can be sorted in memory. */
final class Bucket {
  private static final int MOST_PACKED_BYTES = 16 << 20;

  final int group;
  private final PackedPieces buffered = new PackedPieces();
  private final List<Spool.Stored> spilled = new ArrayList<>();
  private long packedBytes;
  private int pieces;
  private long bytes;

  Bucket(int group) {
    this.group = group;
  }

  /** Returns how much memory the piece took. */
  int add(Piece piece) throws IOException {
    int packed = buffered.add(piece);
    packedBytes += packed;
    pieces++;
    bytes += piece.bytes();
    return packed;
  }

  boolean full() {
    return packedBytes >= MOST_PACKED_BYTES;
  }

  long bytes() {
    return bytes;
  }

  long cost() {
    return bytes + pieces * Piece.FILE_COST;
  }

  int fewestTasks() {
    return Math.ceilDiv(pieces, TaskCutter.MOST_FILES);
  }

  void spill(Spool spool) throws IOException {
    if (buffered.size() > 0) {
      spilled.add(spool.add(buffered.drain()));
    }
  }

  /** Hands over the pieces in block order, so that a task reads its disk in one direction. */
  List<Piece> drainSorted() throws IOException {
    List<Piece> all = new ArrayList<>(pieces);
    for (Spool.Stored stored : spilled) {
      all.addAll(Piece.unpack(stored.read()));
    }
    all.addAll(Piece.unpack(buffered.drain()));
    all.sort(Piece.BLOCK_ORDER);
    return all;
  }
}
