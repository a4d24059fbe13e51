package roost.cohort;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntFunction;

/**
 * Cuts each batch's variants into files. Stored sizes follow Zipf's law above a floor of 64 KiB, or
 * of most of the mean where that is less.
 */
record FilePlan(int variants, List<Piece> pieces) {
  private static final double SKEW = 1.1;
  private static final double FLOOR_BYTES = 64 << 10;
  private static final int SITE_COLUMNS_IN_CALLS = 8;

  /** The variants in [from, to) of a batch, as its file number {@code number}. */
  record Piece(Batch batch, int number, Encoding encoding, int from, int to) {}

  private record Wish(Encoding encoding, float lines) {}

  private static final class Shelf {
    final Batch batch;
    final List<Wish> files = new ArrayList<>();
    double lines;

    Shelf(Batch batch) {
      this.batch = batch;
    }
  }

  static FilePlan of(Shape shape, List<Batch> batches, long seed) {
    if (shape.files() < batches.size()) {
      throw new IllegalArgumentException(
          "The cohort has " + batches.size() + " batches, and each needs a file");
    }
    List<Shelf> shelves = batches.stream().map(Shelf::new).toList();
    deal(shape, shelves);
    int mostFiles = shelves.stream().mapToInt(shelf -> shelf.files.size()).max().orElseThrow();
    double calls = shelves.stream().mapToDouble(s -> s.lines * s.batch.samples()).sum();
    int variants = Math.max(mostFiles, Math.toIntExact(Math.round(calls / shape.samples())));
    Random random = new Random(seed);
    List<Piece> pieces = new ArrayList<>();
    for (Shelf shelf : shelves) {
      Collections.shuffle(shelf.files, random);
      cut(shelf, variants, pieces);
    }
    return new FilePlan(variants, pieces);
  }

  /** Largest file first, each to the batch with the fewest lines so far. */
  private static void deal(Shape shape, List<Shelf> shelves) {
    PriorityQueue<Shelf> shortest =
        new PriorityQueue<>(
            Comparator.comparingDouble((Shelf shelf) -> shelf.lines)
                .thenComparingInt(shelf -> shelf.batch.index()));
    shortest.addAll(shelves);
    IntFunction<Double> weight = rank -> StrictMath.pow(rank, -SKEW);
    double weights = 0;
    for (int rank = 1; rank <= shape.files(); rank++) {
      weights += weight.apply(rank);
    }
    double floor = Math.min(FLOOR_BYTES, 0.8 * shape.bytes() / shape.files());
    double[] stored = new double[Encoding.values().length];
    for (int rank = 1; rank <= shape.files(); rank++) {
      double size = floor + (shape.bytes() - floor * shape.files()) * weight.apply(rank) / weights;
      Encoding encoding = shape.mixed() ? furthestBehind(stored, size) : Encoding.PLAIN;
      Shelf shelf = shortest.remove();
      double header = encoding == Encoding.PLAIN ? VcfText.headerBytes(shelf.batch) : 0;
      double line = encoding.storedBytesPerCall * (shelf.batch.samples() + SITE_COLUMNS_IN_CALLS);
      Wish wish = new Wish(encoding, (float) Math.max(1, (size - header) / line));
      shelf.files.add(wish);
      shelf.lines += wish.lines();
      shortest.add(shelf);
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private static Encoding furthestBehind(double[] stored, double size) {
    Encoding behind =
        Collections.min(
            List.of(Encoding.values()),
            Comparator.comparingDouble(e -> (stored[e.ordinal()] + size) / e.share));
    stored[behind.ordinal()] += size;
    return behind;
  }

  /** Stretches the wished lengths to cover the variants exactly, with a line in each file. */
  private static void cut(Shelf shelf, int variants, List<Piece> pieces) {
    double wished = 0;
    int from = 0;
    for (int i = 0; i < shelf.files.size(); i++) {
      Wish wish = shelf.files.get(i);
      int later = shelf.files.size() - 1 - i;
      wished += wish.lines();
      long end = later == 0 ? variants : Math.round(variants * wished / shelf.lines);
      int to = Math.clamp(end, from + 1, variants - later);
      pieces.add(new Piece(shelf.batch, i, wish.encoding(), from, to));
      from = to;
    }
  }
}
