package roost.store.cache;

import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.ReadRequest;

/** The unit of caching: a run of frames of one extent. Its bytes never change. */
record Chunk(long block, long start, long end) {
  static final int FULL_BYTES = 32 * Frames.FULL_BYTES;

  /** The chunk of the request's extent that holds this offset. */
  static Chunk at(ReadRequest request, long offset) throws RoostException {
    Extent extent = request.getExtent();
    long extentEnd = Frames.storedEnd(extent);
    if (extent.getBlock() != request.getBlock()
        || offset < extent.getOffset()
        || offset >= extentEnd) {
      throw new RoostException(
          ErrorCode.INVALID,
          "Byte %d of block %s is outside the request's extent"
              .formatted(offset, Frames.blockName(request.getBlock())));
    }
    long start = offset - (offset - extent.getOffset()) % FULL_BYTES;
    return new Chunk(request.getBlock(), start, Math.min(start + FULL_BYTES, extentEnd));
  }

  int size() {
    return (int) (end - start);
  }

  /** Ranks a worker or a rack for this chunk, the same on every machine. */
  long rank(String name) {
    return mix(mix(mix(block) + start) + name.hashCode());
  }

  private static long mix(long bits) {
    long mixed = (bits ^ bits >>> 32) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 29) * 0x9E3779B97F4A7C15L;
    return mixed ^ mixed >>> 32;
  }
}
