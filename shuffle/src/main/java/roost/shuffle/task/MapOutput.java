package roost.shuffle.task;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.shuffle.records.Batch;
import roost.shuffle.records.Origin;
import roost.shuffle.records.Slice;
import roost.shuffle.records.SortedRecords;
import roost.shuffle.streams.Payloads;
import roost.wire.Layout;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Empty;
import roost.wire.proto.KeptCells;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.PutPart;
import roost.wire.rpc.Exchange;

/** Cuts what a map emits into slices, and hands them to its worker in batches. For one thread. */
public final class MapOutput implements AutoCloseable {
  /** Of a {@link KeptCells}: about half a million cells. An output with more is not kept. */
  public static final int MOST_CELLS_BYTES = 16 << 20;

  private static final SecureRandom IDS = new SecureRandom();

  private final long id;
  private final Exchange worker;
  private final int batchBytes;
  private final int digested;
  private final @Nullable Slice[] slices;
  private final OriginDigests digests = new OriginDigests();
  private final BitSet filled = new BitSet();
  private int bytes;
  private int records;
  private int batches;
  private long sent;
  private boolean empty = true;

  /** Takes over an exchange that was opened with the same id. */
  public MapOutput(long id, Exchange worker, Layout layout, int batchBytes) {
    // A kept pipeline's notices come in an order that depends on what is adopted.
    digested = layout.hasCells() ? layout.notices() : layout.partitions();
    this.id = id;
    this.worker = worker;
    this.batchBytes = batchBytes;
    slices = new Slice[layout.notes() + 1];
  }

  public static long newId() {
    return IDS.nextLong();
  }

  public long id() {
    return id;
  }

  public long bytesSent() {
    return sent;
  }

  /** Returns whether it is time to {@link #flush}. */
  public boolean add(int partition, Origin origin, Bytes key, Bytes value)
      throws BadInputException {
    Slice.checkSize(key, value);
    Slice slice = slices[partition];
    if (slice == null) {
      slice = new Slice();
      slices[partition] = slice;
    }
    filled.set(partition);
    bytes += slice.add(origin, key, value);
    return ++records == SortedRecords.MOST_RECORDS || bytes >= batchBytes;
  }

  /** Waits for as long as the worker has no room. */
  public void flush() throws RoostException {
    if (records == 0) {
      return;
    }
    BatchIndex.Builder index = BatchIndex.newBuilder();
    List<ByteBuffer> contents = new ArrayList<>();
    for (int partition : filled.stream().toArray()) {
      Slice slice = Objects.requireNonNull(slices[partition]);
      Batch.describe(index, id, batches, partition, slice.records(), slice.bytes());
      contents.add(slice.bytes());
      if (partition < digested) {
        empty = false;
        slice.stretches(id).forEach(stretch -> digests.add(partition, stretch));
      }
    }
    put(PutPart.newBuilder().setBatch(index).setBytes(bytes), contents);
    for (Slice slice : slices) {
      if (slice != null) {
        slice.clear();
      }
    }
    filled.clear();
    sent += bytes;
    bytes = 0;
    records = 0;
    batches++;
  }

  /** Flushes, and hashes the records of each origin. No more of those origins' may follow. */
  public Map<Origin, Long> takeDigests() throws RoostException {
    flush();
    return digests.take();
  }

  /** The same, as one hash. */
  public long takeDigest() throws RoostException {
    return takeDigests().values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns once the worker holds the whole output. */
  public void finish(OutputEnd.Builder end, KeptCells cells) throws RoostException {
    flush();
    byte[] content =
        Stream.of(cells, cells.toBuilder().clearInventory().build())
            .filter(each -> each.getSerializedSize() <= MOST_CELLS_BYTES)
            .findFirst()
            .orElse(KeptCells.getDefaultInstance())
            .toByteArray();
    put(
        PutPart.newBuilder()
            .setEnd(end.setBatches(batches).setEmpty(empty))
            .setBytes(content.length),
        List.of(ByteBuffer.wrap(content)));
    worker.receive(Empty.parser());
    worker.finish();
  }

  private void put(PutPart.Builder part, List<ByteBuffer> contents) throws RoostException {
    worker.send(part.build());
    worker.receive(Empty.parser());
    for (ByteBuffer content : contents) {
      if (content.hasRemaining()) {
        Payloads.send(worker, Empty.getDefaultInstance(), content);
      }
    }
    worker.send(Empty.getDefaultInstance());
  }

  @Override
  public void close() {
    worker.close();
  }
}
