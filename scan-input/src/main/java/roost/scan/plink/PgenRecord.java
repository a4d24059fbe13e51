package roost.scan.plink;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.UGT;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;
import roost.formats.LittleEndian;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Units;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.DecodeOptions.Source;
import roost.scan.vcf.HardCalls;
import roost.scan.vcf.MalformedLine;
import roost.scan.vcf.RecordCalls;
import roost.scan.vcf.Site;

/** Decodes the tracks of one record of a .pgen or a .bed. It is reused. */
final class PgenRecord implements RecordCalls {
  // The bits of a record's type that say which tracks follow the main one.
  static final int ALL_DOSAGES = 0x40;
  static final int PHASED_DOSAGES = 0x80;
  private static final int LATER_ALTS = 0x08;
  private static final int PHASES = 0x10;
  private static final int LISTED_DOSAGES = 0x20;
  private static final int DOSAGES = LISTED_DOSAGES | ALL_DOSAGES;

  private static final int STEPS_PER_COPY = 1 << 14;
  private static final int NO_DOSAGE = 0xFFFF;
  private static final VectorSpecies<Byte> BYTES = Units.SHAPE.withLanes(byte.class);

  private final Source source;
  private final MainTrack main = new MainTrack();
  private final HardCalls calls;
  private long[] withDosage = {};

  PgenRecord(DecodeOptions options) {
    source = options.useDosages() ? Source.DOSAGES : options.source();
    calls = new HardCalls(options.halfCall());
  }

  /** Decodes only what later records may refer to. */
  void decodeBase(RecordBytes in, int type, int samples) throws MalformedLine {
    main.decode(in, type, calls.reset(samples));
  }

  /**
   * @param leftOut whether its FILTER leaves it out, so that no dosage can be lost
   */
  void decode(RecordBytes in, int type, Site site, int samples, boolean leftOut)
      throws MalformedLine {
    decodeBase(in, type, samples);
    Genotypes first = calls.of(1);

    int heterozygous = 0;
    for (int word = 0; (type & PHASES) != 0 && word < first.words(); word++) {
      heterozygous += Long.bitCount(first.carriers()[word] ^ first.homozygous()[word]);
    }
    if ((type & LATER_ALTS) != 0) {
      heterozygous += LaterAlts.decode(in, site.alts(), calls);
    }
    if ((type & PHASES) != 0) {
      skipPhases(in, heterozygous);
    }
    Source wanted = leftOut || site.hasNoAlt() ? Source.HARD_CALLS : source;
    if ((type & DOSAGES) != 0 && site.alts() > 1) {
      // The specification has yet to define the tracks that would follow.
      boolean lacksCalls = Arrays.stream(first.missing(), 0, first.words()).anyMatch(w -> w != 0);
      if (wanted == Source.DOSAGES || (wanted == Source.CALLS && lacksCalls)) {
        throw new MalformedLine(
            "dosages of several ALTs are not read from a .pgen; split the variant, or give --hard-calls in place of --dosage DS");
      }
      return;
    }
    if ((type & DOSAGES) != 0) {
      decodeDosages(in, type, first, wanted);
    }
    RecordBytes.require(in.isAtEnd());
  }

  /** The first bit says whether the next ones tell which calls are phased, or are the phases. */
  private static void skipPhases(RecordBytes in, int heterozygous) throws MalformedLine {
    int from = in.takeBits(1L + heterozygous);
    if (in.element(from, 0, 1) == 1) {
      in.takeBits(in.countBits(from, 1 + heterozygous) - 1L);
    }
  }

  private void decodeDosages(RecordBytes in, int type, Genotypes first, Source wanted)
      throws MalformedLine {
    int count = findDosages(in, type & DOSAGES, first.samples());
    int from = in.take((long) Character.BYTES * count);
    if ((type & PHASED_DOSAGES) != 0) {
      int phased =
          (type & DOSAGES) == ALL_DOSAGES ? count : in.countBits(in.takeBits(count), count);
      in.take((long) Character.BYTES * phased);
    }
    if (wanted == Source.DOSAGES) {
      readDosages(in, from, first);
    } else if (wanted == Source.CALLS) {
      refuseLostDosages(in, from, first);
    }
  }

  /** PLINK calls only nearly whole dosages, so most samples of imputed data may have no call. */
  private void refuseLostDosages(RecordBytes in, int from, Genotypes calls) throws MalformedLine {
    for (int word = 0, before = 0; word < calls.words(); word++) {
      for (long left = withDosage[word] & calls.missing()[word]; left != 0; left &= left - 1) {
        int index = before + Long.bitCount(withDosage[word] & (Long.lowestOneBit(left) - 1));
        if ((char) LittleEndian.word(in.array(), from + Character.BYTES * index) != NO_DOSAGE) {
          throw new MalformedLine(
              "some samples have a dosage and no call; give --dosage DS to use the dosages, or --hard-calls to take those samples as missing");
        }
      }
      before += Long.bitCount(withDosage[word]);
    }
  }

  /** Marks the samples that have one, and returns their number. */
  private int findDosages(RecordBytes in, int form, int samples) throws MalformedLine {
    int words = Genotypes.wordsFor(samples);
    withDosage = withDosage.length < words ? new long[words] : withDosage;
    if (form == ALL_DOSAGES) {
      Arrays.fill(withDosage, 0, words, -1);
      withDosage[words - 1] >>>= -samples;
      return samples;
    }
    if (form == LISTED_DOSAGES) {
      Arrays.fill(withDosage, 0, words, 0);
      int count = in.readList(false);
      for (int i = 0; i < count; i++) {
        withDosage[in.listed()[i] >>> 6] |= 1L << in.listed()[i];
      }
      return count;
    }
    int from = in.takeBits(samples);
    for (int word = 0; word < words; word++) {
      withDosage[word] = in.word(from, word, samples);
    }
    return in.countBits(from, samples);
  }

  private void readDosages(RecordBytes in, int from, Genotypes first) throws MalformedLine {
    first.keepCalls(first);
    char[] units = first.useDosages();
    Arrays.fill(units, 0, first.samples(), (char) 0);
    byte[] bytes = in.array();
    for (int word = 0, next = from; word < first.words(); word++) {
      if (withDosage[word] == -1 && readWholeWord(bytes, next, units, word << 6)) {
        next += Character.BYTES * Long.SIZE;
        first.missing()[word] = 0;
        continue;
      }
      for (long left = withDosage[word]; left != 0; left &= left - 1) {
        int steps = (char) LittleEndian.word(bytes, next);
        next += Character.BYTES;
        if (steps <= 2 * STEPS_PER_COPY) {
          units[word << 6 | Long.numberOfTrailingZeros(left)] =
              (char) ((steps * UNITS_PER_COPY + STEPS_PER_COPY / 2) / STEPS_PER_COPY);
        } else {
          RecordBytes.require(steps == NO_DOSAGE);
          withDosage[word] ^= Long.lowestOneBit(left);
        }
      }
      for (long left = first.carriers()[word] & ~withDosage[word]; left != 0; left &= left - 1) {
        int sample = word << 6 | Long.numberOfTrailingZeros(left);
        units[sample] = (char) (first.copies(sample) * UNITS_PER_COPY);
      }
      first.missing()[word] &= ~withDosage[word];
    }
  }

  /** Returns false unless all 64 are dosages. */
  static boolean readWholeWord(byte[] bytes, int from, char[] units, int first) {
    for (int i = 0; i < Long.SIZE; i += Units.SHORTS.length()) {
      ShortVector steps =
          ByteVector.fromArray(BYTES, bytes, from + Character.BYTES * i).reinterpretAsShorts();
      if (steps.compare(UGT, (short) (2 * STEPS_PER_COPY)).anyTrue()) {
        return false;
      }
      // Four times the units' numerator has the units in its upper half.
      IntVector pairs = steps.reinterpretAsInts();
      IntVector low =
          pairs.and(Character.MAX_VALUE).mul(4 * UNITS_PER_COPY).add(2 * STEPS_PER_COPY);
      IntVector high =
          pairs.lanewise(LSHR, Character.SIZE).mul(4 * UNITS_PER_COPY).add(2 * STEPS_PER_COPY);
      high.and(~Character.MAX_VALUE)
          .or(low.lanewise(LSHR, Character.SIZE))
          .reinterpretAsShorts()
          .intoCharArray(units, first + i);
    }
    return true;
  }

  @Override
  public Genotypes of(int alt) {
    return calls.of(alt);
  }

  @Override
  public long withoutDosage(int word) {
    return ~withDosage[word];
  }
}
