package roost.shuffle.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.records.Batch;
import roost.wire.Checksums;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.SavedBatch;
import roost.wire.proto.Traffic;

/** A batch at its source: in memory, or in a log. Immutable. */
@SuppressWarnings("ArrayRecordComponent")
record HeldBatch(SavedBatch described, byte @Nullable [] bytes, @Nullable ShuffleFile log) {
  static final HeldBatch EMPTY =
      new HeldBatch(
          SavedBatch.newBuilder().setIndex(BatchIndex.getDefaultInstance()).build(), null, null);

  static HeldBatch of(Batch batch) {
    SavedBatch.Builder described =
        SavedBatch.newBuilder().setIndex(batch.index()).setBytes(batch.bytes().length);
    return new HeldBatch(described.build(), batch.bytes(), null);
  }

  /** Appends it to a log, and its index too unless the memory has room for that. */
  HeldBatch movedTo(ShuffleFile file, IndexMemory indexes, Traffic traffic) throws IOException {
    byte[] content = Objects.requireNonNull(bytes);
    SavedBatch.Builder logged =
        described.toBuilder().setPosition(file.append(content, 0, content.length, traffic));
    if (!indexes.tryTake(described.getIndex())) {
      byte[] index = described.getIndex().toByteArray();
      file.append(index, 0, index.length, traffic);
      logged.setIndexBytes(index.length).setIndexChecksum(Checksums.of(index, 0, index.length));
    }
    return new HeldBatch(logged.build(), null, file);
  }

  void release(IndexMemory indexes) {
    if (log != null) {
      indexes.giveBack(described.getIndex());
    }
  }

  BatchIndex index(Traffic traffic) throws IOException {
    if (described.hasIndex()) {
      return described.getIndex();
    }
    ByteBuffer index = read(described.getBytes(), described.getIndexBytes(), traffic);
    if (Checksums.of(index.array(), index.arrayOffset(), index.limit())
        != described.getIndexChecksum()) {
      throw new RoostException(ErrorCode.CORRUPT, "The index of a batch fails its checksum");
    }
    return BatchIndex.parseFrom(index);
  }

  /** A view if it is in memory. */
  ByteBuffer read(int from, int length, Traffic traffic) throws RoostException {
    if (bytes != null) {
      return ByteBuffer.wrap(bytes).slice(from, length);
    }
    byte[] into = new byte[length];
    Objects.requireNonNull(log).read(described.getPosition() + from, into, 0, length, traffic);
    return ByteBuffer.wrap(into);
  }
}
