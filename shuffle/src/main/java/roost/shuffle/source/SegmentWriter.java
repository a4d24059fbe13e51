package roost.shuffle.source;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.Batch;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.SegmentIndex;
import roost.wire.proto.Traffic;

/** Writes one {@link Segment}. Unless that is finished, closing removes its file. */
final class SegmentWriter implements AutoCloseable {
  /** A reader may have to take this much on each side of what it wants. The index is 1/2,700. */
  static final int PAGE_BYTES = 64 << 10;

  // A small segment has smaller pages, or every reader would read most of it.
  private static final int FEWEST_PAGES = 64;
  private static final int LEAST_PAGE_BYTES = 4 << 10;

  private final int pageBytes;
  private final ShuffleFile file;
  private final OutputStream out;
  private final SegmentIndex.Builder index = SegmentIndex.newBuilder();
  private final Set<Long> serials = new TreeSet<>();
  private long position;
  private long pageStart;
  private long lastKey;
  private boolean finished;

  SegmentWriter(ShuffleFolder folder, long expectedBytes, Traffic traffic) throws IOException {
    pageBytes = Math.clamp(expectedBytes / FEWEST_PAGES, LEAST_PAGE_BYTES, PAGE_BYTES);
    file = folder.create();
    out = file.appender(Math.clamp(expectedBytes, 1, ShuffleFile.REQUEST_BYTES), traffic);
  }

  /** What a batch takes of a segment. */
  static long bytesFor(BatchIndex batch) {
    return Batch.bytesOf(batch) + (long) SliceHeader.BYTES * batch.getEndsCount();
  }

  /** In rising order of partitions, and then of serials. */
  void add(Batch batch, int slice, long serial) throws IOException {
    SliceHeader header = SliceHeader.of(batch.index(), slice, serial);
    long end = position + SliceHeader.BYTES + header.length();
    if (end - pageStart > pageBytes) {
      endPage();
    }
    if (position == pageStart) {
      index.addFirstKeys(header.key());
    }
    out.write(header.encode(file.id(), position));
    out.write(batch.bytes(), Batch.startOf(batch.index(), slice), header.length());
    serials.add(serial);
    lastKey = header.key();
    position = end;
  }

  private void endPage() {
    if (position > pageStart) {
      index.addLastKeys(lastKey).addEnds(position);
      pageStart = position;
    }
  }

  /** Empty if it was given no slice. */
  Optional<Segment> finish() throws IOException {
    endPage();
    index.addAllSerials(serials);
    out.flush();
    finished = position > 0;
    return finished ? Optional.of(new Segment(file, index.build())) : Optional.empty();
  }

  @Override
  public void close() {
    if (!finished) {
      file.delete();
    }
  }
}
