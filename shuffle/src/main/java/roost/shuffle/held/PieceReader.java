package roost.shuffle.held;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.throttle.Throttle;
import roost.wire.proto.Traffic;

/**
 * Reads a list of pieces in order, on one thread. It looks ahead in the list, so that pieces that
 * lie close together in a spill cost one read even where the list alternates between spills.
 */
public final class PieceReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PieceReader.class);

  /** Reading this much costs less than a seek. Gaps arise where only part of a shelf is wanted. */
  private static final int LONGEST_GAP = 256 << 10;

  private final List<HeldPiece> pieces;
  private final Throttle throttle;
  private final ReadMemory memory;
  private final LongAdder reads;
  private final Map<HeldPiece, ByteBuffer> window = new HashMap<>();
  private int windowBytes;

  PieceReader(List<HeldPiece> pieces, Throttle throttle, ReadMemory memory, LongAdder reads) {
    this.reads = reads;
    this.pieces = pieces;
    this.throttle = throttle;
    this.memory = memory;
    memory.join();
  }

  /** Returns the verified bytes of the piece at this index, or null if they are damaged or gone. */
  public @Nullable ByteBuffer read(int index) {
    HeldPiece piece = pieces.get(index);
    byte[] bytes = piece.bytes;
    if (bytes == null && !window.containsKey(piece)) {
      fillWindow(index);
    }
    ByteBuffer payload = bytes == null ? window.remove(piece) : ByteBuffer.wrap(bytes);
    return payload != null && piece.matches(payload) ? payload : null;
  }

  private void fillWindow(int from) {
    window.clear();
    windowBytes = memory.windowBytes();
    Map<SpillFile, List<HeldPiece>> bySpill = new LinkedHashMap<>();
    long bytes = 0;
    for (int i = from; i < pieces.size() && bytes < windowBytes; i++) {
      HeldPiece piece = pieces.get(i);
      if (piece.bytes == null && piece.spill != null) {
        bySpill.computeIfAbsent(piece.spill, _ -> new ArrayList<>()).add(piece);
        bytes += piece.length();
      }
    }
    bySpill.forEach(this::load);
  }

  private void load(SpillFile spill, List<HeldPiece> wanted) {
    wanted.sort(Comparator.comparingLong(piece -> piece.offset));
    try (RandomAccessFile file = new RandomAccessFile(spill.path().toFile(), "r")) {
      int first = 0;
      for (int i = 1; i <= wanted.size(); i++) {
        if (i == wanted.size() || !joins(wanted.get(first), wanted.get(i - 1), wanted.get(i))) {
          loadRun(spill, file, wanted.subList(first, i));
          first = i;
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot read map output from {}: {}", spill.path(), e.toString());
      wanted.forEach(piece -> window.putIfAbsent(piece, ByteBuffer.allocate(0)));
    }
  }

  /** Gaps don't count towards the window, so they must not make one read longer than it. */
  private boolean joins(HeldPiece first, HeldPiece last, HeldPiece next) {
    return next.offset - end(last) <= LONGEST_GAP && next.offset - first.offset < windowBytes;
  }

  private void loadRun(SpillFile spill, RandomAccessFile file, List<HeldPiece> run)
      throws IOException {
    long start = run.getFirst().offset;
    byte[] bytes = new byte[(int) (end(run.getLast()) - start)];
    throttle.on(spill.path()).disk(Traffic.FOREGROUND, spill.id(), start, bytes.length);
    reads.increment();
    file.seek(start);
    file.readFully(bytes);
    boolean hasGaps = run.stream().mapToInt(HeldPiece::length).sum() < bytes.length;
    for (HeldPiece piece : run) {
      int from = (int) (piece.offset - start);
      window.put(
          piece,
          hasGaps
              ? ByteBuffer.wrap(Arrays.copyOfRange(bytes, from, from + piece.length()))
              : ByteBuffer.wrap(bytes, from, piece.length()));
    }
  }

  @Override
  public void close() {
    memory.leave();
  }

  private static long end(HeldPiece piece) {
    return piece.offset + piece.length();
  }
}
