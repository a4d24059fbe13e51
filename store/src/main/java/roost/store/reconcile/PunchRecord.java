package roost.store.reconcile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Notes in a file's extended attribute which of its bytes were punched, since less than a page
 * leaves no hole. It only says where to check, so it may name too much, or be lost.
 */
final class PunchRecord {
  private static final String ATTRIBUTE = "user:roost.punched";
  private static final int RANGE_BYTES = 2 * Long.BYTES;

  /** On ext4, an attribute must fit in a page. */
  private static final int MOST_RANGES = 200;

  private PunchRecord() {}

  /** Takes all that has been punched so far, in order. */
  static void write(Path file, List<Range> holes) {
    List<Range> noted =
        holes.size() <= MOST_RANGES
            ? holes
            : List.of(new Range(holes.getFirst().start(), holes.getLast().end()));
    ByteBuffer value = ByteBuffer.allocate(noted.size() * RANGE_BYTES);
    noted.forEach(range -> value.putLong(range.start()).putLong(range.end()));
    try {
      Files.setAttribute(file, ATTRIBUTE, value.array());
    } catch (IOException fullOrUnsupported) {
      // The worker's next process punches again.
    }
  }

  /** An offset in each part of these ranges that may have been punched. */
  static List<Long> findIn(Path file, List<Range> ranges) {
    List<Range> noted = new ArrayList<>();
    try {
      ByteBuffer value = ByteBuffer.wrap((byte[]) Files.getAttribute(file, ATTRIBUTE));
      while (value.remaining() >= RANGE_BYTES) {
        noted.add(new Range(value.getLong(), value.getLong()));
      }
    } catch (IOException hasNone) {
      return List.of();
    }
    return Range.common(noted, ranges).stream().map(Range::start).toList();
  }
}
