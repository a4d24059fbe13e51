package roost.shuffle.source;

import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.shuffle.records.Batch;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;

/** Walks the slices in some pages of a segment, in as few reads as it can. For one thread. */
final class SliceCursor {
  /** Reading through a gap of this size costs a disk well under a seek. */
  private static final int GAP_BYTES = 512 << 10;

  final Segment segment;

  private final BitSet pages;
  private final SeekableBytes source;
  private final int bufferBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;
  private int page = -1;
  private SliceHeader header = new SliceHeader(0, 0, 0, 0);
  private long position;

  SliceCursor(Segment segment, BitSet pages, SeekableBytes source, int bufferBytes) {
    this.segment = segment;
    this.pages = pages;
    this.source = source;
    this.bufferBytes = bufferBytes;
  }

  /** Not to be called again once it is false. */
  boolean next() throws RoostException {
    long start = position + header.length();
    if (start == segment.startOf(page + 1)) {
      page = pages.nextSetBit(page + 1);
      if (page < 0) {
        return false;
      }
      start = segment.startOf(page);
    }
    header = SliceHeader.decode(read(start, SliceHeader.BYTES), segment.file.id(), start);
    position = start + SliceHeader.BYTES;
    return true;
  }

  SliceHeader header() {
    return header;
  }

  /** Where the slice's bytes start. */
  long position() {
    return position;
  }

  /** A copy of the slice, not yet verified. */
  byte[] bytes() throws RoostException {
    byte[] bytes = new byte[header.length()];
    for (int at = 0; at < bytes.length; at += bufferBytes) {
      int length = Math.min(bufferBytes, bytes.length - at);
      read(position + at, length).get(bytes, at, length);
    }
    return bytes;
  }

  /**
   * The slice as a batch. Null if its output has been dropped, as it is if the slice is damaged.
   */
  @Nullable Batch verified() throws RoostException {
    HeldBatch owner = segment.batches.get(header.serial());
    if (owner == null) {
      return null;
    }
    BatchIndex index = header.addTo(BatchIndex.newBuilder()).build();
    try {
      Batch slice = new Batch(owner.output.id(), owner.number, index, bytes());
      slice.verify();
      return slice;
    } catch (RoostException e) {
      owner.output.condemn(e);
      return null;
    }
  }

  private ByteBuffer read(long start, int length) throws RoostException {
    if (start + length > windowStart + window.limit()) {
      window = source.read(start, (int) Math.max(length, reach(start) - start));
      windowStart = start;
    }
    return window.slice((int) (start - windowStart), length);
  }

  /** The end of the last wanted page that one read from here should take in. */
  private long reach(long start) {
    long end = start;
    for (int next = page;
        next >= 0
            && segment.startOf(next) - end <= GAP_BYTES
            && segment.startOf(next + 1) - start <= bufferBytes;
        next = pages.nextSetBit(next + 1)) {
      end = segment.startOf(next + 1);
    }
    return end;
  }
}
