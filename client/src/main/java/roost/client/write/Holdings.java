package roost.client.write;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.ReadTicket;
import roost.wire.proto.StrayCopy;
import roost.wire.proto.WriteReceipt;

/**
 * Where a batch's synced bytes lie, and where those went that had to be written again. Files keep
 * their first addresses until a commit looks the copies up. Does no I/O. Thread-safe.
 */
final class Holdings {
  /** Consecutive frames of one file in one block. No extent of the file ends inside it. */
  static final class Piece {
    private final Draft file;
    private final long block;
    private final long offset;
    private long length;
    private boolean grows = true;

    private Piece(Draft file, long block, long offset) {
      this.file = file;
      this.block = block;
      this.offset = offset;
    }

    private Extent extent() {
      return Extent.newBuilder().setBlock(block).setOffset(offset).setLength(length).build();
    }
  }

  /** A piece's first place, and its copy. */
  record Move(Extent from, FileData to) {}

  /** A piece, and where tries to move it have left some of its bytes. */
  record Litter(Extent of, List<StrayCopy> copies) {}

  /** By block and offset. */
  private final Map<Long, NavigableMap<Long, Piece>> unmoved = new HashMap<>();

  /** By block and start. A later receipt covers an earlier one with the same start. */
  private final Map<Long, NavigableMap<Long, WriteReceipt>> receipts = new HashMap<>();

  private final List<Move> moves = new ArrayList<>();
  private final List<Litter> litter = new ArrayList<>();

  /**
   * Adds a synced frame.
   *
   * @param last the piece that this returned for the lane's frame before
   */
  synchronized Piece add(@Nullable Piece last, Draft file, long block, long offset, int length) {
    Piece piece = last;
    if (piece == null
        || !piece.grows
        || !piece.file.equals(file)
        || piece.block != block
        || piece.offset + Frames.storedLength(piece.length) != offset) {
      piece = new Piece(file, block, offset);
      unmoved.computeIfAbsent(block, unused -> new TreeMap<>()).put(offset, piece);
    }
    piece.length += length;
    return piece;
  }

  synchronized void keep(WriteReceipt receipt) {
    receipts
        .computeIfAbsent(receipt.getBlock(), unused -> new TreeMap<>())
        .put(receipt.getStart(), receipt);
  }

  /** What lets the writer read a piece back. Neighbours get equal tickets. */
  synchronized ReadTicket ticket(Extent piece) {
    NavigableMap<Long, WriteReceipt> ofBlock =
        Objects.requireNonNull(receipts.get(piece.getBlock()));
    NavigableMap<Long, WriteReceipt> covering =
        ofBlock.subMap(ofBlock.floorKey(piece.getOffset()), true, Frames.storedEnd(piece), false);
    return ReadTicket.newBuilder()
        .setBlock(piece.getBlock())
        .setStart(covering.firstKey())
        .setEnd(covering.lastEntry().getValue().getEnd())
        .addAllReceipts(covering.values())
        .build();
  }

  /** The blocks that have bytes of which there is no newer copy. */
  synchronized Set<Long> blocks() {
    return Set.copyOf(unmoved.keySet());
  }

  synchronized boolean holdsPartOf(Extent extent) {
    NavigableMap<Long, Piece> pieces = unmoved.get(extent.getBlock());
    return pieces != null && !pieces.subMap(extent.getOffset(), Frames.storedEnd(extent)).isEmpty();
  }

  /** The block's pieces, in order. Later frames start new ones. */
  synchronized List<Extent> toMove(long block) {
    Collection<Piece> pieces = unmoved.getOrDefault(block, new TreeMap<>()).values();
    pieces.forEach(piece -> piece.grows = false);
    return pieces.stream().map(Piece::extent).toList();
  }

  synchronized void moved(Extent from, FileData to) {
    moves.add(new Move(from, to));
    NavigableMap<Long, Piece> pieces = Objects.requireNonNull(unmoved.get(from.getBlock()));
    pieces.remove(from.getOffset());
    if (pieces.isEmpty()) {
      unmoved.remove(from.getBlock());
    }
  }

  synchronized void failedToMove(Extent piece, FileData partial) {
    List<StrayCopy> copies = new ArrayList<>(partial.getStraysList());
    partial.getExtentsList().forEach(extent -> copies.add(Draft.stray(extent)));
    if (!copies.isEmpty()) {
      litter.add(new Litter(piece, copies));
    }
  }

  synchronized List<Litter> litter() {
    return List.copyOf(litter);
  }

  synchronized List<Move> moves() {
    return List.copyOf(moves);
  }

  /** Forgets the bytes of files that will never be committed. */
  synchronized void discard(Set<Draft> files) {
    unmoved
        .values()
        .forEach(pieces -> pieces.values().removeIf(piece -> files.contains(piece.file)));
    unmoved.values().removeIf(Map::isEmpty);
  }
}
