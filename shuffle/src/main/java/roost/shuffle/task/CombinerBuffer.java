package roost.shuffle.task;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.Origin;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.Slice;
import roost.shuffle.records.SortedRecords;

/**
 * Sorts what a map emits for its combiner. Its limits decide what each call of that sees, so they
 * never follow the memory.
 */
public final class CombinerBuffer {
  private static final int MOST_BYTES = 128 << 20;
  private static final int BYTES_PER_RECORD = 8;
  private static final Origin ANY = Origin.ofMap(0, 0);

  /** Takes one partition's sorted records. */
  public interface Sink {
    void accept(int partition, RecordCursor records) throws IOException;
  }

  private final Sink sink;
  private final @Nullable Slice[] slices;
  private long bytes;
  private int records;
  private boolean failed;

  public CombinerBuffer(int partitions, Sink sink) {
    this.sink = sink;
    slices = new Slice[partitions];
  }

  public void add(int partition, Bytes key, Bytes value) throws IOException {
    int size = BYTES_PER_RECORD + Slice.checkSize(key, value);
    if (records == SortedRecords.MOST_RECORDS || bytes + size > MOST_BYTES) {
      drain();
    }
    Slice slice = slices[partition];
    if (slice == null) {
      slice = new Slice();
      slices[partition] = slice;
    }
    slice.add(ANY, key, value);
    bytes += size;
    records++;
  }

  public void drain() throws IOException {
    if (failed) {
      throw new IllegalStateException("The combiner has lost records to an earlier error");
    }
    // Stays set if the sink throws, so that a mapper that swallows the error can't lose records.
    failed = true;
    for (int partition = 0; partition < slices.length; partition++) {
      Slice slice = slices[partition];
      if (slice != null) {
        for (RecordCursor sorted : SortedRecords.of(slice.stretches(0), KeyRange.ALL)) {
          sink.accept(partition, sorted);
        }
        slice.clear();
      }
    }
    failed = false;
    bytes = 0;
    records = 0;
  }
}
