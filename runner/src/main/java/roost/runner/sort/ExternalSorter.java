package roost.runner.sort;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;

/**
 * Sorts any number of records by partition, key, origin and order of arrival. Where it spills
 * depends only on the records and the {@link SortLimits}. Used by one thread at a time.
 */
public final class ExternalSorter implements RecordSink, Closeable {
  /** Rewrites each run after it is sorted, as a combiner does, and keeps it in order. */
  @FunctionalInterface
  public interface RunFilter {
    void filter(RecordCursor run, RecordSink out) throws IOException;
  }

  private final SortBuffer buffer;
  private final SpillSpace space;
  private final @Nullable RunFilter filter;
  private final List<SpillFile> spills = new ArrayList<>();
  private int nextSpill;
  private boolean accepting = true;

  public ExternalSorter(SortBuffer buffer, SpillSpace space, @Nullable RunFilter filter) {
    this.buffer = buffer;
    this.space = space;
    this.filter = filter;
    buffer.clear();
    buffer.from(0);
  }

  /**
   * Gives the records that follow an origin, such as the number of the map that made them. Not for
   * a sort with a filter, whose records have none.
   */
  public void from(int origin) {
    buffer.from(origin);
  }

  /** Returns the record's size, or refuses it. */
  public static int checkSize(Bytes key, Bytes value) throws BadInputException {
    long size = (long) key.length() + value.length();
    if (size > SortLimits.RECORD_BYTES) {
      throw new BadInputException(
          "A key and its value hold %,d bytes, and the shuffle takes %d MiB at most. Emit smaller records."
              .formatted(size, SortLimits.RECORD_BYTES >> 20));
    }
    return (int) size;
  }

  @Override
  public void accept(int partition, Bytes key, Bytes value) throws IOException {
    checkAccepting();
    if (!buffer.hasRoomFor(checkSize(key, value))) {
      // Stays off if the spill fails, so that a caller who swallows the error can't lose records.
      accepting = false;
      spill();
      accepting = true;
    }
    buffer.add(partition, key, value);
  }

  /** Ends the input, and passes all records on in order. */
  public void drainTo(RecordSink sink) throws IOException {
    if (filter != null && spills.isEmpty()) {
      endInput();
      filter.filter(buffer.sort(), sink);
    } else {
      sorted().drainTo(sink);
    }
  }

  /** Ends the input, and returns all records in order. */
  public RecordCursor sorted() throws IOException {
    endInput();
    if (filter != null) {
      spill();
    }
    if (spills.isEmpty()) {
      return buffer.sort();
    }
    mergeUntilSpillsFit();
    List<RecordCursor> runs = open(spills);
    runs.add(buffer.sort());
    return new MergeCursor(runs, space::failed);
  }

  private void endInput() {
    checkAccepting();
    accepting = false;
  }

  private void checkAccepting() {
    if (!accepting) {
      throw new IllegalStateException(
          "The sort has ended, or has lost records to an earlier error");
    }
  }

  private void spill() throws IOException {
    RecordCursor run = buffer.sort();
    spills.add(
        new SpillFile(
            space,
            nextSpill++,
            filter == null ? out -> out.copy(run) : out -> filter.filter(run, out)));
    buffer.clear();
  }

  /** Merges only neighbours, which keeps equal keys in order, and no more of them than it must. */
  private void mergeUntilSpillsFit() throws IOException {
    long budget = buffer.limits().mergeBytes();
    int first = 0;
    while (spills.size() > 2 && weight(spills) > budget) {
      if (first > spills.size() - 2) {
        first = 0;
      }
      long excess = weight(spills) - budget;
      int end = first + 2;
      while (end < spills.size()
          && weight(spills.subList(first, end + 1)) <= budget
          && weight(spills.subList(first + 1, end)) < excess) {
        end++;
      }
      List<SpillFile> group = spills.subList(first, end);
      RecordCursor merge = new MergeCursor(open(group), space::failed);
      SpillFile merged = new SpillFile(space, nextSpill++, out -> out.copy(merge));
      delete(group);
      spills.add(first++, merged);
    }
  }

  private static long weight(List<SpillFile> files) {
    return files.stream().mapToLong(SpillFile::weight).sum();
  }

  /** Shares the merge's spare memory out, since longer reads mean fewer seeks. */
  private List<RecordCursor> open(List<SpillFile> files) throws IOException {
    long spareBytes = (buffer.limits().mergeBytes() - weight(files)) / files.size();
    List<RecordCursor> cursors = new ArrayList<>();
    for (SpillFile file : files) {
      cursors.add(file.open(spareBytes));
    }
    return cursors;
  }

  private static void delete(List<SpillFile> files) throws IOException {
    for (SpillFile file : files) {
      file.close();
    }
    files.clear();
  }

  @Override
  public void close() throws IOException {
    accepting = false;
    delete(spills);
  }
}
