package roost.scan.genotype;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import roost.scan.text.ByteWriter;

/**
 * Codes one record's genotypes as a piece, which {@link Piece} reads. Pieces are kept on disk, so a
 * change to their form needs a new version of the scan's kept pipeline. Not thread-safe.
 *
 * <p>A piece is the set of missing calls and the set of carriers, each after its size. Then, for
 * calls, comes the set of those carriers who have two copies. For dosages it is each carrier's
 * number of steps, in as few bits as the largest needs. Last comes the set of haploid samples, if
 * any.
 */
public final class GenotypeEncoder {
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

  private final SetCoder sets = new SetCoder();
  private final BitString carriers = new BitString();
  private final BitString copies = new BitString();

  /** Lists the carriers, whose units then take their places. */
  private final IndexList units = new IndexList();

  public void encode(Genotypes genotypes, ByteWriter out) {
    int missing = SetCoder.count(genotypes.missing(), genotypes.samples());
    double[] dosages = genotypes.dosages();
    long[] haploids = genotypes.haploids();
    out.putVarint(
        (long) missing << Piece.FLAG_BITS
            | (dosages == null ? 0 : Piece.DOSAGES)
            | (haploids == null ? 0 : Piece.HAPLOIDS));
    sets.write(genotypes.missing(), missing, genotypes.samples(), out);
    if (dosages == null) {
      encodeCalls(genotypes, out);
    } else {
      encodeDosages(genotypes, dosages, out);
    }
    if (haploids != null) {
      writeSet(haploids, genotypes.samples(), out);
    }
  }

  private int writeSet(long[] set, int universe, ByteWriter out) {
    int count = SetCoder.count(set, universe);
    sets.write(set, count, universe, out.putVarint(count));
    return count;
  }

  private void encodeCalls(Genotypes genotypes, ByteWriter out) {
    int count = writeSet(genotypes.carriers(), genotypes.samples(), out);
    if (count > 0) {
      writeSet(homozygousAmongCarriers(genotypes, count), count, out);
    }
  }

  private long[] homozygousAmongCarriers(Genotypes genotypes, int count) {
    long[] carriers = genotypes.carriers();
    long[] homozygous = genotypes.homozygous();
    long[] result = copies.reserve(count);
    long filling = 0;
    for (int word = 0, at = 0; at < count; word++) {
      long bits = Long.compress(homozygous[word], carriers[word]);
      int next = at + Long.bitCount(carriers[word]);
      filling |= bits << at;
      result[at >>> 6] = filling;
      filling = (filling & ((next >>> 6) - (at >>> 6) - 1)) | bits >>> 1 >>> ~at;
      result[next >>> 6] = filling;
      at = next;
    }
    return result;
  }

  private void encodeDosages(Genotypes genotypes, double[] dosages, ByteWriter out) {
    long[] carrying = carriers.reserve(genotypes.samples());
    for (int word = 0; word < genotypes.words(); word++) {
      carrying[word] = aboveZero(dosages, word, genotypes.samples()) & ~genotypes.missing()[word];
    }
    int count = writeSet(carrying, genotypes.samples(), out);
    if (count > 0) {
      units.setTo(carrying, genotypes.words());
      int[] values = units.indexes();
      for (int i = 0; i < count; i++) {
        values[i] = (int) (dosages[values[i]] * Piece.UNITS_PER_COPY + 0.5);
      }
      writeSteps(values, count, out);
    }
  }

  /** One word of the columns whose dosage rounds to a unit or more. */
  private static long aboveZero(double[] dosages, int word, int samples) {
    int from = word * Long.SIZE;
    int columns = Math.min(Long.SIZE, samples - from);
    long bits = 0;
    int i = 0;
    for (; i < DOUBLES.loopBound(columns); i += DOUBLES.length()) {
      DoubleVector copies = DoubleVector.fromArray(DOUBLES, dosages, from + i);
      bits |=
          copies.mul(Piece.UNITS_PER_COPY).add(0.5).compare(VectorOperators.GE, 1).toLong() << i;
    }
    for (; i < columns; i++) {
      bits |= dosages[from + i] * Piece.UNITS_PER_COPY + 0.5 >= 1 ? 1L << i : 0;
    }
    return bits;
  }

  /** Most files give two or three decimals, which need fewer bits than units would. */
  private void writeSteps(int[] units, int count, ByteWriter out) {
    int pastHundredths = 0;
    int pastThousandths = 0;
    int largest = 0;
    for (int i = 0; i < count; i++) {
      pastHundredths |= units[i] % (Piece.UNITS_PER_COPY / 100);
      pastThousandths |= units[i] % (Piece.UNITS_PER_COPY / 1000);
      largest = Math.max(largest, units[i]);
    }
    int step =
        pastHundredths == 0
            ? Piece.UNITS_PER_COPY / 100
            : pastThousandths == 0 ? Piece.UNITS_PER_COPY / 1000 : 1;
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(largest / step);
    long inverse = (1L << Integer.SIZE) / step + 1;
    for (int i = 0; i < count; i++) {
      units[i] = (int) ((units[i] * inverse) >>> Integer.SIZE);
    }
    copies.clear(Math.multiplyExact(count, width)).pack(units, count, width);
    BitString.write(copies.words(), count * width, out.putVarint(step).put(width));
  }
}
