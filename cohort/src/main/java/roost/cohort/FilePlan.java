package roost.cohort;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts each batch's variants into files. Stored sizes follow Zipf's law above a floor of 64 KiB, or
 * of most of the mean where that is less.
 */
final class FilePlan {
  private static final double SKEW = 1.1;
  private static final double FLOOR_BYTES = 64 << 10;
  private static final int SITE_COLUMNS_IN_CALLS = 8;
  private static final Encoding[] ENCODINGS = Encoding.values();

  /** A prime above any number of files, so that multiplying by it permutes them. */
  private static final long SCATTER = 2_654_435_761L;

  /** The variants in [from, to) of a batch, as its file number {@code number}. */
  record Piece(Batch batch, int number, Encoding encoding, int from, int to) {}

  /** One batch's files, in arrays, since there may be tens of millions in all. */
  private static final class Shelf {
    final Batch batch;
    int files;
    double lines;
    float[] wishedLines = new float[16];
    byte[] encodings = new byte[16];
    int[] ends = {};

    Shelf(Batch batch) {
      this.batch = batch;
    }

    @SuppressWarnings("EnumOrdinal")
    void add(Encoding encoding, float wished) {
      if (files == encodings.length) {
        wishedLines = Arrays.copyOf(wishedLines, files + files / 2);
        encodings = Arrays.copyOf(encodings, wishedLines.length);
      }
      wishedLines[files] = wished;
      encodings[files++] = (byte) encoding.ordinal();
      lines += wished;
    }

    void shuffle(Random random) {
      for (int last = files - 1; last > 0; last--) {
        int other = random.nextInt(last + 1);
        float wished = wishedLines[last];
        wishedLines[last] = wishedLines[other];
        wishedLines[other] = wished;
        byte encoding = encodings[last];
        encodings[last] = encodings[other];
        encodings[other] = encoding;
      }
    }

    /** Stretches the wished lengths to cover the variants exactly, with a line in each file. */
    void cut(int variants) {
      ends = new int[files];
      double wished = 0;
      for (int i = 0; i < files; i++) {
        int later = files - 1 - i;
        wished += wishedLines[i];
        long end = later == 0 ? variants : Math.round(variants * wished / lines);
        ends[i] = Math.clamp(end, start(i) + 1, variants - later);
      }
      wishedLines = new float[0];
    }

    Piece piece(int number, boolean scattered) {
      int i = scattered ? (int) (number * SCATTER % files) : number;
      return new Piece(batch, number, ENCODINGS[encodings[i]], start(i), ends[i]);
    }

    private int start(int file) {
      return file == 0 ? 0 : ends[file - 1];
    }
  }

  private final List<Shelf> shelves;
  private final int variants;
  private final boolean scattered;

  private FilePlan(List<Shelf> shelves, int variants, boolean scattered) {
    this.shelves = shelves;
    this.variants = variants;
    this.scattered = scattered;
  }

  int variants() {
    return variants;
  }

  /** Batch by batch, in the order of their numbers. */
  Stream<Piece> pieces() {
    return shelves.stream()
        .flatMap(shelf -> IntStream.range(0, shelf.files).mapToObj(n -> shelf.piece(n, scattered)));
  }

  static FilePlan of(Shape shape, List<Batch> batches, long seed) {
    if (shape.files() < batches.size()) {
      throw new IllegalArgumentException(
          "The cohort has " + batches.size() + " batches, and each needs a file");
    }
    List<Shelf> shelves = batches.stream().map(Shelf::new).toList();
    deal(shape, shelves);
    int mostFiles = shelves.stream().mapToInt(shelf -> shelf.files).max().orElseThrow();
    double calls = shelves.stream().mapToDouble(s -> s.lines * s.batch.samples()).sum();
    int variants = Math.max(mostFiles, Math.toIntExact(Math.round(calls / shape.samples())));
    Random random = new Random(seed);
    for (Shelf shelf : shelves) {
      shelf.shuffle(random);
      shelf.cut(variants);
    }
    return new FilePlan(shelves, variants, shape.scattered());
  }

  /** Largest file first, each to the batch with the fewest lines so far. */
  private static void deal(Shape shape, List<Shelf> shelves) {
    PriorityQueue<Shelf> shortest =
        new PriorityQueue<>(
            Comparator.comparingDouble((Shelf shelf) -> shelf.lines)
                .thenComparingInt(shelf -> shelf.batch.index()));
    shortest.addAll(shelves);
    IntToDoubleFunction weight = rank -> StrictMath.pow(rank, -SKEW);
    double weights = 0;
    for (int rank = 1; rank <= shape.files(); rank++) {
      weights += weight.applyAsDouble(rank);
    }
    double floor = Math.min(FLOOR_BYTES, 0.8 * shape.bytes() / shape.files());
    double[] stored = new double[Encoding.values().length];
    for (int rank = 1; rank <= shape.files(); rank++) {
      double size =
          floor + (shape.bytes() - floor * shape.files()) * weight.applyAsDouble(rank) / weights;
      Encoding encoding = shape.mixed() ? furthestBehind(stored, size) : Encoding.PLAIN;
      Shelf shelf = shortest.remove();
      double header = encoding == Encoding.PLAIN ? VcfText.headerBytes(shelf.batch) : 0;
      double line = encoding.storedBytesPerCall * (shelf.batch.samples() + SITE_COLUMNS_IN_CALLS);
      shelf.add(encoding, (float) Math.max(1, (size - header) / line));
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
}
