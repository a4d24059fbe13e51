package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.NamedFile;

/** Planning's first pass: deals the input's files out by group, in bounded memory. */
final class Buckets {
  private final boolean splittable;
  private final Spool spool;
  private final long memoryBytes;
  private final List<Bucket> all = new ArrayList<>();
  private final Map<Integer, Bucket> openByGroup = new HashMap<>();
  private long bufferedBytes;
  private long fileIndex;
  private Extent lastPlace = Extent.getDefaultInstance();

  Buckets(boolean splittable, Spool spool, long memoryBytes) {
    this.splittable = splittable;
    this.spool = spool;
    this.memoryBytes = memoryBytes;
  }

  void add(NamedFile file) {
    try {
      deal(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void deal(NamedFile file) throws IOException {
    ByteString packed = file.toByteString();
    List<Extent> extents = file.getData().getExtentsList();
    if (extents.isEmpty()) {
      // An empty file has no group, so it rides along with its neighbour in the walk.
      addPiece(lastPlace, 0, 0, packed);
    } else if (splittable || extents.size() == 1) {
      addRuns(extents, packed);
    } else {
      addPiece(firstOfMainGroup(extents), 0, file.getData().getSize(), packed);
    }
    fileIndex++;
  }

  /** Adds a piece for each run of extents in one group. */
  private void addRuns(List<Extent> extents, ByteString file) throws IOException {
    Extent first = extents.getFirst();
    long start = 0;
    long end = 0;
    for (Extent extent : extents) {
      if (groupOf(extent) != groupOf(first)) {
        addPiece(first, start, end, file);
        first = extent;
        start = end;
      }
      end += extent.getLength();
    }
    addPiece(first, start, end, file);
  }

  private static Extent firstOfMainGroup(List<Extent> extents) {
    Map<Integer, Long> bytesByGroup = new HashMap<>();
    extents.forEach(extent -> bytesByGroup.merge(groupOf(extent), extent.getLength(), Long::sum));
    Extent best = extents.getFirst();
    long bestBytes = 0;
    for (Extent extent : extents) {
      long bytes = bytesByGroup.getOrDefault(groupOf(extent), 0L);
      if (bytes > bestBytes) {
        best = extent;
        bestBytes = bytes;
      }
    }
    return best;
  }

  private void addPiece(Extent place, long start, long end, ByteString file) throws IOException {
    lastPlace = place;
    int group = groupOf(place);
    Bucket bucket = openByGroup.get(group);
    if (bucket == null || bucket.full()) {
      bucket = new Bucket(group);
      openByGroup.put(group, bucket);
      all.add(bucket);
    }
    bufferedBytes +=
        bucket.add(new Piece(place.getBlock(), place.getOffset(), fileIndex, start, end, file));
    if (bufferedBytes > memoryBytes) {
      for (Bucket each : all) {
        each.spill(spool);
      }
      spool.flush();
      bufferedBytes = 0;
    }
  }

  /** In the order of their first files. */
  List<Bucket> all() {
    return all;
  }

  int groups() {
    return openByGroup.size();
  }

  private static int groupOf(Extent extent) {
    return Frames.group(extent.getBlock());
  }
}
