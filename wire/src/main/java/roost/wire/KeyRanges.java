package roost.wire;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.JobSpec;

/** The keys that a job's reducers get. */
public final class KeyRanges {
  static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  /** From a key up to, but without, another; or to the end if that is null. */
  public record Range(ByteString from, @Nullable ByteString to) {
    public static final Range ALL = new Range(ByteString.EMPTY, null);

    /** The keys that are in both, if any. */
    public Optional<Range> and(Range other) {
      ByteString start = Collections.max(List.of(from, other.from), ORDER);
      ByteString end = to != null && isBefore(to, other.to) ? to : other.to;
      return isBefore(start, end) ? Optional.of(new Range(start, end)) : Optional.empty();
    }
  }

  /** Start, end, start, end. The last end may be missing. */
  private final List<ByteString> edges;

  public KeyRanges(JobSpec spec) {
    this(spec.getKeyRangesList());
  }

  /** Without edges, it has all keys. */
  public KeyRanges(List<ByteString> edges) {
    this.edges = edges.isEmpty() ? List.of(ByteString.EMPTY) : edges;
  }

  /** Whether the job reduces only some keys. It is then taken to be short, and on kept input. */
  public static boolean isFollowUp(JobSpec spec) {
    return spec.getKeyRangesCount() > 0;
  }

  /**
   * As a spec has them: start, end, start, end, in rising order. Ranges that overlap or touch
   * become one.
   */
  public static <R> List<ByteString> edgesOf(
      List<R> ranges, Function<R, byte[]> start, Function<R, byte[]> end) {
    BinaryOperator<ByteString> later = BinaryOperator.maxBy(ORDER);
    Map<ByteString, ByteString> endByStart = new TreeMap<>(ORDER);
    for (R range : ranges) {
      ByteString from = ByteString.copyFrom(start.apply(range));
      ByteString to = ByteString.copyFrom(end.apply(range));
      if (ORDER.compare(from, to) >= 0) {
        throw new IllegalArgumentException("A key range must end after its start, unlike " + range);
      }
      endByStart.merge(from, to, later);
    }
    List<ByteString> edges = new ArrayList<>();
    endByStart.forEach(
        (from, to) -> {
          int last = edges.size() - 1;
          if (last < 0 || ORDER.compare(edges.get(last), from) < 0) {
            edges.addAll(List.of(from, to));
          } else {
            edges.set(last, later.apply(edges.get(last), to));
          }
        });
    return edges;
  }

  public boolean contain(ByteString key) {
    return countBelow(edges, key, true) % 2 == 1;
  }

  /** Their parts that lie in a range, in order. */
  List<Range> within(Range outer) {
    List<Range> found = new ArrayList<>();
    for (int i = countBelow(edges, outer.from, true) / 2 * 2; i < edges.size(); i += 2) {
      ByteString from = Collections.max(List.of(outer.from, edges.get(i)), ORDER);
      if (!isBefore(from, outer.to)) {
        break;
      }
      boolean endsWithin = i + 1 < edges.size() && isBefore(edges.get(i + 1), outer.to);
      found.add(new Range(from, endsWithin ? edges.get(i + 1) : outer.to));
    }
    return found;
  }

  private static boolean isBefore(ByteString key, @Nullable ByteString end) {
    return end == null || ORDER.compare(key, end) < 0;
  }

  static int countBelow(List<ByteString> sorted, ByteString key, boolean orEqual) {
    int at = Collections.binarySearch(sorted, key, ORDER);
    return at < 0 ? -at - 1 : at + (orEqual ? 1 : 0);
  }
}
