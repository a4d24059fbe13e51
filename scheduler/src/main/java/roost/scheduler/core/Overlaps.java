package roost.scheduler.core;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import roost.wire.Layout;

/** Which partitions each reduce reads, and about how much of each. Immutable. */
final class Overlaps {
  static final Overlaps NONE = new Overlaps(List.of(), List.of());

  /** Weights compare only within one reduce. */
  record Overlap(int partition, double weight) {}

  private final List<List<Overlap>> byReduce;
  private final List<List<Integer>> readers;

  private Overlaps(List<List<Overlap>> byReduce, List<List<Integer>> readers) {
    this.byReduce = byReduce;
    this.readers = readers;
  }

  static Overlaps of(Layout layout, int reduces) {
    List<List<Overlap>> byReduce = new ArrayList<>();
    List<List<Integer>> readers = new ArrayList<>();
    IntStream.range(0, layout.notices()).forEach(_ -> readers.add(new ArrayList<>(1)));
    for (int reduce = 0; reduce < reduces; reduce++) {
      byReduce.add(weigh(layout, reduce));
      for (Overlap overlap : byReduce.getLast()) {
        readers.get(overlap.partition).add(reduce);
      }
    }
    return new Overlaps(byReduce, readers);
  }

  List<Overlap> of(int reduce) {
    return byReduce.get(reduce);
  }

  /** The reduces that read a partition other than the notices'. */
  List<Integer> readersOf(int partition) {
    return readers.get(partition);
  }

  /** Supposes that keys are spread evenly over the reduce's range. */
  private static List<Overlap> weigh(Layout layout, int reduce) {
    List<Integer> partitions = layout.partitionsOf(reduce);
    if (partitions.isEmpty()) {
      return List.of();
    }
    ByteString from = Objects.requireNonNullElse(layout.from(reduce), ByteString.EMPTY);
    ByteString to = layout.to(reduce);
    int shared =
        to == null ? 0 : Math.max(0, Arrays.mismatch(from.toByteArray(), to.toByteArray()));
    List<Overlap> overlaps = new ArrayList<>();
    double start = position(from, shared);
    for (int partition : partitions) {
      ByteString next =
          partition == partitions.getLast() ? to : layout.partitionKeys().get(partition);
      double end = next == null ? 1 : position(next, shared);
      overlaps.add(new Overlap(partition, end - start));
      start = end;
    }
    return overlaps;
  }

  /** A key's bytes after the first {@code shared}, as a fraction from 0 to 1. */
  private static double position(ByteString key, int shared) {
    double position = 0;
    for (int at = key.size() - 1; at >= shared; at--) {
      position = (position + Byte.toUnsignedInt(key.byteAt(at))) / 256;
    }
    return position;
  }
}
