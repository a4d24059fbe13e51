package roost.shuffle.held;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Traffic;

/**
 * Keeps all jobs' pieces within one memory budget. Thread-safe.
 *
 * <p>When the budget is three quarters used, everything that the largest job has in memory goes to
 * one file, shelf by shelf, so that a reader finds many maps' slices side by side. Memory comes
 * back as the file is written, and whoever finds none left waits for it.
 */
public final class PieceStore {
  private static final Logger LOG = LoggerFactory.getLogger(PieceStore.class);
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int INDEX_BYTES_PER_PIECE = 48;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(500);

  private final List<Path> folders;
  private final Throttle throttle;
  private final long budgetBytes;

  /** The size of one read or write: long beside a seek, and small beside the budget. */
  private final int accessBytes;

  private final ReadMemory readMemory;
  private final List<Space> spaces = new ArrayList<>();
  private final LongAdder reads = new LongAdder();
  private long usedBytes;
  private long indexedPieces;
  private long spills;
  private boolean spilling;
  private @Nullable IOException lastFailure;

  /**
   * Spills go to the folders in turn. The index of pieces may take half as much again as {@code
   * budgetBytes}.
   */
  public PieceStore(List<Path> folders, Throttle throttle, long budgetBytes) throws IOException {
    for (Path folder : folders) {
      Files.createDirectories(folder);
    }
    this.folders = List.copyOf(folders);
    this.throttle = throttle;
    this.budgetBytes = budgetBytes;
    accessBytes = Math.clamp(budgetBytes / 32, ReadMemory.SHORTEST_ACCESS, 16 << 20);
    readMemory = new ReadMemory(accessBytes);
  }

  public long budgetBytes() {
    return budgetBytes;
  }

  public long spillReads() {
    return reads.sum();
  }

  public synchronized Space newSpace() {
    Space space = new Space();
    spaces.add(space);
    return space;
  }

  /** Returns a reader for all these pieces, numbered and read in the order given. */
  public PieceReader reader(List<OutputPieces> outputs) {
    List<HeldPiece> pieces = new ArrayList<>();
    outputs.forEach(output -> pieces.addAll(output.pieces()));
    return new PieceReader(pieces, throttle, readMemory, reads);
  }

  /** One job's share of the store. Its state is guarded by the store's lock. */
  public final class Space implements AutoCloseable {
    private final List<SpillFile> files = new ArrayList<>();
    private Unspilled unspilled = new Unspilled();
    private Unspilled beingSpilled = new Unspilled();
    private int arrivals;
    private long memoryBytes;
    private long pieces;
    private boolean closed;

    /**
     * Takes charge of a piece, once there is room for it. A shelf's pieces are spilled side by
     * side.
     *
     * @throws RoostException UNAVAILABLE if there is no room for now, or the job has ended; INVALID
     *     if the job is too large for this worker
     */
    public void hold(HeldPiece piece, int shelf) throws RoostException, InterruptedException {
      synchronized (PieceStore.this) {
        IOException earlierFailure = lastFailure;
        while (!closed && usedBytes > 0 && usedBytes + cost(piece) > budgetBytes) {
          if (lastFailure != null && !lastFailure.equals(earlierFailure)) {
            throw refusal("Cannot spill map output: " + lastFailure);
          }
          startSpill();
          PieceStore.this.wait();
        }
        if (closed) {
          throw refusal("The job has ended");
        }
        if (indexedPieces * INDEX_BYTES_PER_PIECE > budgetBytes / 2) {
          // Waiting can't help the job that has the most, and its end makes room for the others.
          boolean toBlame = spaces.stream().noneMatch(other -> other.pieces > pieces);
          throw new RoostException(
              toBlame ? ErrorCode.INVALID : ErrorCode.UNAVAILABLE,
              "This worker's memory can index no more than %d pieces of map output. Use fewer maps or reduces, or give workers more memory"
                  .formatted(indexedPieces));
        }
        piece.arrival = arrivals++;
        unspilled.add(piece, shelf);
        account(cost(piece), 1);
        if (usedBytes > budgetBytes / 4 * 3) {
          startSpill();
        }
      }
    }

    /** Gives up pieces. Space in spill files comes back only with the job's end. */
    public void release(List<HeldPiece> released) {
      synchronized (PieceStore.this) {
        if (!closed) {
          long freed = 0;
          for (HeldPiece piece : released) {
            freed += piece.bytes == null ? 0 : cost(piece);
            piece.bytes = null;
          }
          account(-freed, -released.size());
        }
      }
    }

    /** Frees the job's memory and removes its spills. */
    @Override
    public void close() {
      List<SpillFile> garbage;
      synchronized (PieceStore.this) {
        account(-memoryBytes, -pieces);
        closed = true;
        // Others get this memory at once, and the job's index or a hung spill may outlast that.
        unspilled.dropBytes();
        beingSpilled.dropBytes();
        spaces.remove(this);
        garbage = List.copyOf(files);
      }
      garbage.forEach(PieceStore::delete);
    }

    private void account(long bytes, long count) {
      memoryBytes += bytes;
      usedBytes += bytes;
      pieces += count;
      indexedPieces += count;
      if (bytes <= 0) {
        PieceStore.this.notifyAll();
      }
    }
  }

  private void startSpill() {
    if (!spilling) {
      spilling = true;
      Space largest = Collections.max(spaces, Comparator.comparingLong(s -> s.memoryBytes));
      Unspilled pieces = largest.unspilled;
      largest.beingSpilled = pieces;
      largest.unspilled = new Unspilled();
      spills++;
      Path folder = folders.get((int) (spills % folders.size()));
      // Block ids are positive, so this can't be mistaken for one.
      SpillFile file = new SpillFile(folder.resolve(spills + ".spill"), -spills);
      Thread.ofPlatform().daemon().name("shuffle-spill").start(() -> spill(largest, pieces, file));
    }
  }

  private void spill(Space space, Unspilled taken, SpillFile file) {
    List<HeldPiece> pieces = taken.inSpillOrder();
    int written = 0;
    try (FileChannel channel = FileChannel.open(file.path(), CREATE_NEW, WRITE)) {
      boolean wanted = true;
      while (wanted && written < pieces.size()) {
        long offset = channel.position();
        List<HeldPiece> batch = writeSome(pieces.subList(written, pieces.size()), channel);
        throttle
            .on(file.path())
            .disk(Traffic.FOREGROUND, file.id(), offset, channel.position() - offset);
        wanted = moveToSpill(space, batch, file);
        written += batch.size();
      }
    } catch (IOException e) {
      LOG.warn("Cannot spill map output to {}: {}", file.path(), e.toString());
      LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos());
      synchronized (this) {
        lastFailure = e;
      }
    }
    if (!endSpill(space, written > 0 ? file : null)) {
      delete(file);
    }
  }

  /** Writes the first few pieces, but for those released meanwhile, and returns them. */
  private List<HeldPiece> writeSome(List<HeldPiece> pieces, FileChannel channel)
      throws IOException {
    List<ByteBuffer> buffers = new ArrayList<>();
    long start = channel.position();
    long bytes = 0;
    int count = 0;
    while (count < pieces.size() && bytes < accessBytes) {
      HeldPiece piece = pieces.get(count++);
      byte[] payload = piece.bytes;
      if (payload != null) {
        piece.offset = start + bytes;
        buffers.add(ByteBuffer.wrap(payload));
        bytes += payload.length;
      }
    }
    ByteBuffer[] gathered = buffers.toArray(ByteBuffer[]::new);
    while (bytes > 0) {
      bytes -= channel.write(gathered);
    }
    return pieces.subList(0, count);
  }

  /** Returns false if the job has ended meanwhile. */
  private synchronized boolean moveToSpill(Space space, List<HeldPiece> pieces, SpillFile file) {
    if (space.closed) {
      return false;
    }
    long freed = 0;
    for (HeldPiece piece : pieces) {
      if (piece.bytes != null) {
        piece.spill = file;
        piece.bytes = null;
        freed += cost(piece);
      }
    }
    space.account(-freed, 0);
    return true;
  }

  /** Returns whether the job keeps the file. */
  private synchronized boolean endSpill(Space space, @Nullable SpillFile file) {
    spilling = false;
    notifyAll();
    if (space.closed) {
      return false;
    }
    space.unspilled.restore(space.beingSpilled);
    space.beingSpilled = new Unspilled();
    return file != null && space.files.add(file);
  }

  private static long cost(HeldPiece piece) {
    return ARRAY_HEADER_BYTES + (long) piece.length();
  }

  private static RoostException refusal(String message) {
    return new RoostException(ErrorCode.UNAVAILABLE, message);
  }

  private static void delete(SpillFile file) {
    try {
      Files.deleteIfExists(file.path());
    } catch (IOException e) {
      LOG.warn("Cannot remove {}, which stays until the next start: {}", file.path(), e.toString());
    }
  }
}
