package roost.shuffle.home;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.MergeCursor;
import roost.shuffle.records.Origin;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.SectionWriter;
import roost.shuffle.task.SectionInput;
import roost.throttle.PlatformThreads;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.SectionPiece;
import roost.wire.proto.Traffic;

/** Merges one partition's runs and latest arrivals for a reducer. */
public final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);
  private static final int PIECE_BYTES = 256 << 10;

  /** Takes the pieces of a section. */
  public interface Sink {
    void send(SectionPiece piece, ByteBuffer bytes) throws RoostException;
  }

  private final Lot lot;
  private final Selection selection;
  private final int partition;
  private final long identity;
  private final KeyRange range;
  private final Set<Long> labels;

  PartitionReader(Lot lot, Selection selection, ReadPartition request) {
    this.lot = lot;
    this.selection = selection;
    partition = request.getPartition();
    labels = Set.copyOf(request.getLabelsList());
    identity = SectionInput.identityOf(request);
    range =
        KeyRange.of(
            request.hasFromKey() ? request.getFromKey() : null,
            request.hasToKey() ? request.getToKey() : null);
  }

  void sendTo(Sink sink) throws IOException, InterruptedException {
    boolean sent = false;
    while (!sent) {
      sent = tryToSend(sink);
    }
  }

  /** Returns false, having sent nothing, if a new run needs more memory than it has taken. */
  private boolean tryToSend(Sink sink) throws IOException, InterruptedException {
    // Each run takes a block at least, so merging ahead must not have fallen far behind.
    PlatformThreads.run(() -> Compaction.limitRuns(lot, 2));
    HomeMemory memory = lot.memory;
    long blocks = Run.blockMemory(lot.runs());
    long useful = PIECE_BYTES + Run.usefulMemory(Run.spans(lot.runs(), partition, range));
    try (HomeMemory.Lease _ = memory.leaseLargeBuffers(blocks)) {
      HomeMemory.Share share = memory.awaitMerge(Math.min(memory.mergeShare(), useful));
      try {
        memory.awaitRuns();
        return PlatformThreads.call(() -> merge(sink, share.bytes(), blocks));
      } finally {
        memory.endMerge(share);
      }
    } catch (RoostException e) {
      if (e.code() == ErrorCode.CORRUPT) {
        LOG.warn("Pulling partitions {} again: {}", lot.partitions(), e.getMessage());
        lot.discard();
      }
      throw e;
    }
  }

  private boolean merge(Sink sink, long share, long blocks) throws IOException {
    try (Lot.Snapshot held =
        lot.snapshot(selection, partition)
            .orElseThrow(
                () ->
                    new RoostException(
                        ErrorCode.UNAVAILABLE,
                        "The home has lost some of partition " + partition))) {
      if (Run.blockMemory(held.runs()) > blocks + HomeMemory.LARGE_BYTES) {
        return false;
      }
      List<Run.Span> spans = Run.spans(held.runs(), partition, range);
      Predicate<Origin> wanted = selection;
      if (!labels.isEmpty()) {
        wanted = selection.and(origin -> labels.contains(origin.label()));
        spans = Run.having(spans, wanted);
      }
      List<RecordCursor> cursors = Run.open(spans, share, Traffic.FOREGROUND);
      cursors.addAll(Lot.sort(held.arrivals(), partition, range));
      long expected =
          spans.stream().mapToLong(Run.Span::bytes).sum()
              + held.arrivals().stream().mapToLong(batch -> batch.bytesFor(partition)).sum();
      SectionPiece piece = SectionPiece.newBuilder().setExpectedBytes(expected).build();
      OutputStream out =
          new BufferedOutputStream(
              pieces(sink, piece), Math.clamp(expected, SectionWriter.BLOCK_BYTES, PIECE_BYTES));
      SectionWriter.stream(new MergeCursor(cursors, wanted, range), out, identity);
      out.flush();
      return true;
    }
  }

  private static OutputStream pieces(Sink sink, SectionPiece piece) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; done += PIECE_BYTES) {
          sink.send(
              piece, ByteBuffer.wrap(bytes, offset + done, Math.min(PIECE_BYTES, length - done)));
        }
      }
    };
  }
}
