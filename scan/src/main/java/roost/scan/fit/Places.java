package roost.scan.fit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static roost.scan.fit.Ridge.FOLDS;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.table.Table;

/**
 * Numbers some of the table's samples by fold, and then by IID. Each fold is filled up to whole
 * tiles with places that nobody has. Immutable.
 */
public final class Places {
  /** So many places' values are handled together. */
  static final int STRIP = Kernels.FLOAT_WIDTH;

  /** So many are summed as floats, and shuffled as one value. */
  static final int TILE = 512;

  /** So many places' calls lie together. */
  static final int CHUNK = 16 * TILE;

  /** Some whole tiles of one fold. */
  record Chunk(int fold, int from, int length) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Sample(int row, int fold, byte[] iid) {}

  private final int[] rows;
  private final int[] places;
  private final int[] foldSizes;
  private final int[] foldStarts = new int[FOLDS + 1];
  private final List<Chunk> chunks = new ArrayList<>();

  /**
   * @param rows may be empty, for a caller that has no table
   */
  Places(int[] rows, int[] foldSizes) {
    this.rows = rows;
    this.foldSizes = foldSizes;
    IntStream.Builder taken = IntStream.builder();
    for (int fold = 0; fold < FOLDS; fold++) {
      int start = foldStarts[fold];
      int end = start + Kernels.roundUp(foldSizes[fold], TILE);
      foldStarts[fold + 1] = end;
      IntStream.range(start, start + foldSizes[fold]).forEach(taken);
      for (int from = start; from < end; from += CHUNK) {
        chunks.add(new Chunk(fold, from, Math.min(CHUNK, end - from)));
      }
    }
    places = taken.build().toArray();
  }

  public static Places of(Table table, BitSet chosen) {
    MessageDigest sha = sha256();
    List<Sample> samples =
        chosen.stream()
            .mapToObj(row -> sample(row, table, sha))
            .sorted(
                Comparator.comparingInt(Sample::fold)
                    .thenComparing(Sample::iid, Arrays::compareUnsigned)
                    .thenComparing(sample -> table.fullId(sample.row())))
            .toList();
    int[] foldSizes = new int[FOLDS];
    samples.forEach(sample -> foldSizes[sample.fold()]++);
    return new Places(samples.stream().mapToInt(Sample::row).toArray(), foldSizes);
  }

  private static Sample sample(int row, Table table, MessageDigest sha) {
    return new Sample(row, foldOfId(table.uniqueId(row), sha), table.iid(row).getBytes(UTF_8));
  }

  static int foldOfId(String id, MessageDigest sha) {
    byte[] hash = sha.digest(id.getBytes(UTF_8));
    return Integer.remainderUnsigned(ByteBuffer.wrap(hash).getInt(), FOLDS);
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public int samples() {
    return places.length;
  }

  /** All places, the empty ones too. */
  int size() {
    return foldStarts[FOLDS];
  }

  /** Each sample's row of the table. Not to be changed. */
  int[] rows() {
    return rows;
  }

  int placeOf(int sample) {
    return places[sample];
  }

  /** Puts a value for each sample in its place. */
  double[] spread(double[] bySample, double elsewhere) {
    double[] byPlace = new double[size()];
    Arrays.fill(byPlace, elsewhere);
    for (int sample = 0; sample < places.length; sample++) {
      byPlace[places[sample]] = bySample[sample];
    }
    return byPlace;
  }

  int foldSize(int fold) {
    return foldSizes[fold];
  }

  /** Also takes the number of folds, and gives the end. */
  int foldStart(int fold) {
    return foldStarts[fold];
  }

  int foldOf(int place) {
    int fold = 0;
    while (place >= foldStarts[fold + 1]) {
      fold++;
    }
    return fold;
  }

  List<Chunk> chunks() {
    return chunks;
  }
}
