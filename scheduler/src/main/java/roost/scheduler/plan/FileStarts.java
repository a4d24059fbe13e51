package roost.scheduler.plan;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import roost.wire.EmptyFiles;
import roost.wire.Frames;

/**
 * Roughly where one task's files start, so that a file can be found without reading every task: a
 * span of blocks in each group, and one of ranks for the empty files.
 */
final class FileStarts {
  /** An empty file has no address. It goes by this block, with its rank as the offset. */
  static final long EMPTY_FILES = EmptyFiles.BLOCK;

  private record Span(long first, long last) {
    Span with(Span other) {
      return new Span(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  private final Map<Integer, Span> byGroup = new HashMap<>(2);

  void add(long block, long offset) {
    long key = key(block, offset);
    byGroup.merge(Frames.group(block), new Span(key, key), Span::with);
  }

  Set<Integer> groups() {
    return byGroup.keySet();
  }

  boolean mayInclude(long block, long offset) {
    Span span = byGroup.get(Frames.group(block));
    return span != null && span.first <= key(block, offset) && key(block, offset) <= span.last;
  }

  private static long key(long block, long offset) {
    return block == EMPTY_FILES ? offset : block;
  }
}
