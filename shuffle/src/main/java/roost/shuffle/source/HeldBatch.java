package roost.shuffle.source;

import org.jspecify.annotations.Nullable;
import roost.shuffle.records.Batch;

/** A batch at its source: in memory, then in a segment, and at last nowhere. Thread-safe. */
final class HeldBatch {
  final Output output;
  final int number;

  /** Rises in the order in which batches came to this worker. */
  final long serial;

  final int bytes;
  final Shelf shelf;

  // Changed under the shelf's lock. A reader looks at the content first.
  volatile @Nullable Batch content;
  volatile @Nullable Segment segment;

  HeldBatch(Output output, int number, long serial, int bytes, Shelf shelf) {
    this.output = output;
    this.number = number;
    this.serial = serial;
    this.bytes = bytes;
    this.shelf = shelf;
  }

  boolean inMemory() {
    return content != null;
  }

  /** It had no slices, or has been let go of. */
  boolean isEmpty() {
    return content == null && segment == null;
  }
}
