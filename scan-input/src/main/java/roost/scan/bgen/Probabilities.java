package roost.scan.bgen;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import roost.api.Bytes;
import roost.formats.LittleEndian;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Units;
import roost.scan.vcf.Chances;
import roost.scan.vcf.MalformedLine;
import roost.scan.vcf.RecordCalls;

/**
 * Turns one variant's probabilities into dosages. A sample has one for each genotype, or if phased
 * one for each allele of each haplotype. The last of each list is left out, since they add up to 1.
 */
final class Probabilities implements RecordCalls {
  private static final int PLOIDY = 0x3F;
  private static final VectorSpecies<Byte> BYTES = Units.SHAPE.withLanes(byte.class);

  private final Genotypes result = new Genotypes();
  private final UsualProbabilities fastPath = new UsualProbabilities();

  /** By ploidy: how many probabilities a sample has. */
  private final long[] valuesOf = new long[PLOIDY + 1];

  /** One diploid sample's probabilities, by the copies of one allele. */
  private final long[] byCopies = new long[3];

  private byte[] bytes = {};
  private int samples;
  private int alleles;
  private int ploidiesAt;
  private int valuesAt;
  private int bits;
  private long one;
  private boolean phased;
  private boolean allDiploid;
  private boolean firstIsAlt;
  private int polyploidCalls;

  /**
   * Starts on an unpacked block, which {@link roost.formats.BinaryRecords#PADDING} follows.
   *
   * @param firstIsAlt whether the first of two alleles is the one to count
   */
  void open(Bytes block, int samples, int alleles, boolean firstIsAlt) throws MalformedLine {
    this.samples = samples;
    this.alleles = alleles;
    this.firstIsAlt = firstIsAlt;
    bytes = block.array();
    ploidiesAt = block.offset() + 8;
    valuesAt = ploidiesAt + samples + 2;
    int valueBytes = block.offset() + block.length() - valuesAt;
    if (valueBytes < 0
        || LittleEndian.number(bytes, block.offset(), 4) != samples
        || LittleEndian.number(bytes, block.offset() + 4, 2) != alleles) {
      throw damaged();
    }
    phased = bytes[valuesAt - 2] == 1;
    bits = bytes[valuesAt - 1];
    one = (1L << bits) - 1;
    if ((bytes[valuesAt - 2] & ~1) != 0
        || bits < 1
        || bits > Integer.SIZE
        || Math.ceilDiv(countValues() * bits, Byte.SIZE) != valueBytes) {
      throw damaged();
    }
  }

  private long countValues() {
    long others = 0;
    for (int sample = 0; sample < samples; sample += BYTES.length()) {
      others |=
          ploidies(sample).and((byte) PLOIDY).compare(VectorOperators.NE, (byte) 2).toLong()
              & within(sample);
    }
    allDiploid = others == 0;
    long genotypes = 1;
    for (int ploidy = 1; ploidy <= (allDiploid ? 2 : PLOIDY); ploidy++) {
      genotypes = Math.min(genotypes * (alleles - 1 + ploidy) / ploidy, Integer.MAX_VALUE);
      valuesOf[ploidy] = phased ? ploidy * (alleles - 1L) : genotypes - 1;
    }
    polyploidCalls = 0;
    long count = allDiploid ? samples * valuesOf[2] : 0;
    for (int sample = 0; !allDiploid && sample < samples; sample++) {
      int flags = bytes[ploidiesAt + sample];
      count += valuesOf[flags & PLOIDY];
      polyploidCalls += (flags & PLOIDY) > 2 ? 1 : 0;
    }
    return count;
  }

  private ByteVector ploidies(int firstSample) {
    return ByteVector.fromArray(BYTES, bytes, ploidiesAt + firstSample);
  }

  /** A bit for each sample from one on, as far as a word goes. */
  private long within(int firstSample) {
    return -1L >>> Math.max(0, firstSample + Long.SIZE - samples);
  }

  @Override
  public Genotypes of(int alt) throws MalformedLine {
    result.reset(samples);
    char[] units = result.useDosages();
    for (int sample = 0; sample < samples; sample += BYTES.length()) {
      long missing = ploidies(sample).lt((byte) 0).toLong() & within(sample);
      result.missing()[sample >>> 6] |= missing << sample;
    }
    boolean usual =
        allDiploid && alleles == 2 && !firstIsAlt && (bits == Byte.SIZE || bits == Short.SIZE);
    if (!(usual && fastPath.read(bytes, valuesAt, bits, phased, samples, units))) {
      readAny(firstIsAlt ? 0 : alt, units);
    }
    return result;
  }

  private void readAny(int allele, char[] units) throws MalformedLine {
    long next = 0;
    for (int sample = 0; sample < samples; sample++) {
      int ploidy = bytes[ploidiesAt + sample] & PLOIDY;
      if (ploidy == 0 || ploidy > 2) {
        result.setMissing(sample);
      } else if (!result.isMissing(sample)) {
        units[sample] = Units.of(copies(next, allele, ploidy) * (1.0 / one));
      }
      if (ploidy == 1) {
        result.setHaploid(sample);
      }
      next += valuesOf[ploidy];
    }
  }

  /** In steps of the smallest probability, with a haploid sample's doubled. */
  private long copies(long from, int allele, int ploidy) throws MalformedLine {
    if (ploidy == 1) {
      return 2 * inHaplotype(from, allele);
    }
    if (phased) {
      return inHaplotype(from, allele) + inHaplotype(from + alleles - 1, allele);
    }
    sumGenotypes(from, allele);
    return byCopies[1] + 2 * byCopies[2];
  }

  private void sumGenotypes(long from, int allele) throws MalformedLine {
    if (alleles == 2 && allele == 1) {
      byCopies[0] = value(from);
      byCopies[1] = value(from + 1);
      byCopies[2] = rest(one - byCopies[0] - byCopies[1]);
      return;
    }
    Arrays.fill(byCopies, 0);
    long left = one;
    long next = from;
    for (int second = 0; second < alleles; second++) {
      for (int first = 0; first <= second; first++) {
        long chance = first == alleles - 1 ? rest(left) : value(next++);
        left -= chance;
        byCopies[(first == allele ? 1 : 0) + (second == allele ? 1 : 0)] += chance;
      }
    }
  }

  @Override
  public void giveChances(int ofRecord, Genotypes dosages, Chances into) throws MalformedLine {
    int allele = firstIsAlt ? 1 - ofRecord : ofRecord;
    long next = 0;
    int passed = 0;
    for (int word = 0; word < dosages.words(); word++) {
      for (long left = Chances.undecided(dosages, word); left != 0; left &= left - 1) {
        int sample = word << 6 | Long.numberOfTrailingZeros(left);
        for (; !allDiploid && passed < sample; passed++) {
          next += valuesOf[bytes[ploidiesAt + passed] & PLOIDY];
        }
        giveChances(sample, allDiploid ? sample * valuesOf[2] : next, allele, into);
      }
    }
  }

  private void giveChances(int sample, long from, int allele, Chances into) throws MalformedLine {
    if (phased) {
      into.setHaplotypes(
          sample,
          (double) inHaplotype(from, allele) / one,
          (double) inHaplotype(from + alleles - 1, allele) / one);
    } else {
      sumGenotypes(from, allele);
      into.setGenotypes(sample, (double) byCopies[0], (double) byCopies[1], (double) byCopies[2]);
    }
  }

  private long inHaplotype(long from, int allele) throws MalformedLine {
    long left = one;
    for (int other = 0; other < alleles - 1; other++) {
      left -= value(from + other);
    }
    long last = rest(left);
    return allele < alleles - 1 ? value(from + allele) : allele < alleles ? last : 0;
  }

  private long value(long index) {
    return LittleEndian.bits(bytes, valuesAt, index * bits, bits);
  }

  private static long rest(long left) throws MalformedLine {
    if (left < 0) {
      throw new MalformedLine("a sample's probabilities add up to more than 1, so it is damaged");
    }
    return left;
  }

  @Override
  public int polyploidCalls() {
    return polyploidCalls;
  }

  static MalformedLine damaged() {
    return new MalformedLine("the probabilities of this variant are damaged");
  }
}
