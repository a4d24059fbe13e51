package roost.client.write;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongPredicate;
import roost.client.FileRange;
import roost.client.RangeScan;
import roost.client.ReadMeter;
import roost.client.cluster.Pause;
import roost.client.read.BlockReader;
import roost.client.read.ReadScope;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;

/** Reads one batch's bytes back from blocks that take no commit, and writes them again. */
final class Mover {
  private final Batch batch;
  private final BlockReader reader;
  private final ReentrantLock moving = new ReentrantLock();

  Mover(Batch batch, BlockReader reader) {
    this.batch = batch;
    this.reader = reader;
  }

  /** Moves block after block, each if it is still {@code due} by then. Thread-safe. */
  void move(Collection<Long> blocks, LongPredicate due) throws IOException {
    try {
      moving.lockInterruptibly();
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
    try (Lane lane = batch.lane(null)) {
      for (long block : blocks) {
        if (due.test(block) && !batch.isClosed()) {
          copy(batch.holdings.toMove(block), lane);
        }
      }
    } finally {
      moving.unlock();
    }
  }

  private void copy(List<Extent> pieces, Lane lane) throws IOException {
    List<FileRange> ranges = pieces.stream().map(this::alone).toList();
    List<Draft> copies = new ArrayList<>();
    try (RangeScan scan = new ReadScope(reader, List.of(), new ReadMeter()).scan(ranges)) {
      for (int i = 0; i < ranges.size(); i++) {
        try {
          scan.reader(i).transferTo(0, ranges.get(i).end(), lane);
        } finally {
          copies.add(lane.endFile());
        }
      }
      lane.sync();
    } catch (IOException | RuntimeException e) {
      // Closing makes the copies note what was sent and not yet synced.
      lane.close();
      batch.holdings.discard(Set.copyOf(copies));
      for (int i = 0; i < copies.size(); i++) {
        batch.holdings.failedToMove(pieces.get(i), copies.get(i).build());
      }
      throw e;
    }
    for (int i = 0; i < pieces.size(); i++) {
      batch.holdings.moved(pieces.get(i), copies.get(i).build());
    }
  }

  private FileRange alone(Extent piece) {
    return FileRange.whole(
        FileData.newBuilder()
            .setSize(piece.getLength())
            .addExtents(piece)
            .addTickets(batch.holdings.ticket(piece))
            .build());
  }
}
