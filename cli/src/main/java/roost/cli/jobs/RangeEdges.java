package roost.cli.jobs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import roost.api.KeyRange;
import roost.api.Pipeline;

/** Puts a pipeline's key ranges in the form that its spec has. */
final class RangeEdges {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  private RangeEdges() {}

  /** Start, end, start, end, in rising order. Ranges that overlap or touch become one. */
  static <K> List<ByteString> of(Pipeline<?, K, ?> pipeline) {
    BinaryOperator<ByteString> later = BinaryOperator.maxBy(ORDER);
    Map<ByteString, ByteString> endByStart = new TreeMap<>(ORDER);
    for (KeyRange<K> range : pipeline.keyRanges()) {
      ByteString from = ByteString.copyFrom(pipeline.keys().encode(range.from()).copy());
      ByteString to = ByteString.copyFrom(pipeline.keys().encode(range.to()).copy());
      if (ORDER.compare(from, to) >= 0) {
        throw new IllegalArgumentException("A key range must end after its start, unlike " + range);
      }
      endByStart.merge(from, to, later);
    }
    List<ByteString> edges = new ArrayList<>();
    endByStart.forEach(
        (from, to) -> {
          if (edges.isEmpty() || ORDER.compare(edges.getLast(), from) < 0) {
            edges.addAll(List.of(from, to));
          } else {
            edges.add(later.apply(edges.removeLast(), to));
          }
        });
    return edges;
  }
}
