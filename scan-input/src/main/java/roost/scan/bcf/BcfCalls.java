package roost.scan.bcf;

import java.util.Map;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Piece;
import roost.scan.genotype.Units;
import roost.scan.vcf.Call;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.DosageCheck;
import roost.scan.vcf.HardCalls;
import roost.scan.vcf.MalformedLine;
import roost.scan.vcf.ReadCount;
import roost.scan.vcf.RecordCalls;
import roost.scan.vcf.RecordRules;
import roost.scan.vcf.Sighting;
import roost.scan.vcf.Site;

/**
 * The fast path, for usual records: GT, whole numbers in DP and GQ, and a diploid DS for each
 * called sample. It declines all others, which are then read as VCF text.
 */
final class BcfCalls implements RecordCalls {
  private static final VectorSpecies<Byte> BYTES = Units.SHAPE.withLanes(byte.class);
  private static final int BITS_OF_TWO = Float.floatToRawIntBits(2);

  /** A call of two bytes without its marks of phase. Each allele is twice its number, plus 2. */
  private static final short UNPHASED = (short) 0xFEFE;

  private final RecordRules rules;
  private final HardCalls calls;
  private final Call call = new Call();
  private final Genotypes dosages = new Genotypes();
  private final DosageCheck check = new DosageCheck();
  private final float[] copies = new float[Long.SIZE];
  private int samples;
  private boolean allDiploid;

  BcfCalls(RecordRules rules) {
    this.rules = rules;
    calls = new HardCalls(rules.options().halfCall());
  }

  /** The number of an allele of GT, or {@link Call#DOT}. */
  static int alleleOf(int code) throws MalformedLine {
    TypedValues.require(code >= 0 || code == TypedValues.MISSING);
    return code < 0 ? Call.DOT : (code >> 1) - 1;
  }

  /** Returns null to decline. */
  @Nullable RecordCalls decode(Map<String, TypedValues> fields, Site site, int samples)
      throws MalformedLine {
    this.samples = samples;
    TypedValues gt = fields.get("GT");
    TypedValues ds = fields.get("DS");
    boolean otherDosages = fields.containsKey("HDS") || fields.containsKey("GP");
    if (fields.containsKey("FT")
        || fields.containsKey("LEN")
        || !judge(fields.get("DP"), fields.get("GQ"))
        || (gt != null && !decodeCalls(gt, site.alts()))) {
      return null;
    }
    if (ds == null) {
      return gt == null || otherDosages ? null : calls;
    }
    boolean diploid = gt == null ? !site.mayBeHaploid() && !otherDosages : allDiploid;
    if (!diploid
        || (otherDosages && rules.options().source() == DecodeOptions.Source.PROBABILITIES)
        || site.alts() > 1
        || site.hasNoAlt()
        || !listsBothCopies(fields.get("HDS"), 2)
        || !listsBothCopies(fields.get("GP"), 3)
        || (gt != null && calls.halfCalls() > 0)
        || !decodeDosages(ds)) {
      return null;
    }
    for (int word = 0; word < dosages.words(); word++) {
      long haveMore = otherDosages ? -1 : gt == null ? 0 : calls.of(1).called(word);
      if ((dosages.missing()[word] & haveMore) != 0) {
        return null;
      }
    }
    if (gt != null && !rules.isLeftOut()) {
      dosages.keepCalls(calls.of(1));
      check.refuse(calls.of(1), dosages, this, site.mayBeHaploid() || fields.containsKey("GP"));
    }
    return this;
  }

  /** Whether each sample that has the field has so many values, as a diploid one has. */
  private boolean listsBothCopies(@Nullable TypedValues field, int values) {
    if (field == null) {
      return true;
    }
    boolean all = field.is(TypedValues.FLOAT, values);
    for (int at = 0; all && at < samples * values; at += values) {
      all = field.isFloat(at + values - 1) || !field.isFloat(at);
    }
    return all;
  }

  private boolean judge(@Nullable TypedValues depths, @Nullable TypedValues qualities) {
    if (!isWholeNumber(depths) || !isWholeNumber(qualities)) {
      return false;
    }
    boolean anyDepth = false;
    boolean anyQuality = false;
    for (int sample = 0; (depths != null || qualities != null) && sample < samples; sample++) {
      int depth = depths == null ? TypedValues.MISSING : depths.integer(sample);
      int quality = qualities == null ? TypedValues.MISSING : qualities.integer(sample);
      anyDepth |= depth > TypedValues.END;
      anyQuality |= quality > TypedValues.END;
      if (depth > TypedValues.END && depth < rules.options().minDepth()) {
        rules.ruledOut().add(sample, ReadCount.SHALLOW_CALLS);
      } else if (quality > TypedValues.END && quality < rules.options().minQuality()) {
        rules.ruledOut().add(sample, ReadCount.UNSURE_CALLS);
      }
    }
    if (anyDepth) {
      rules.sightings().add(Sighting.DP);
    }
    if (anyQuality) {
      rules.sightings().add(Sighting.GQ);
    }
    return true;
  }

  private static boolean isWholeNumber(@Nullable TypedValues field) {
    return field == null || (field.isInteger() && field.width() == 1);
  }

  private boolean decodeCalls(TypedValues gt, int alts) throws MalformedLine {
    Genotypes firstAlt = calls.reset(samples);
    firstAlt.reset(samples);
    allDiploid = true;
    boolean inPairs = gt.is(TypedValues.INT8, 2);
    for (int word = 0; word < firstAlt.words(); word++) {
      long left = inPairs ? decodeCommon(gt, firstAlt, word) : firstAlt.called(word);
      for (; left != 0; left &= left - 1) {
        if (!decodeCall(gt, word << 6 | Long.numberOfTrailingZeros(left), alts)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Decodes one word's 0/0, 0/1, 1/0, 1/1 and ./., and returns the other columns. */
  private static long decodeCommon(TypedValues gt, Genotypes into, int word) {
    long reference = 0;
    long heterozygous = 0;
    long homozygous = 0;
    long missing = 0;
    for (int column = 0; column < Long.SIZE; column += BYTES.length() / 2) {
      int at = gt.from() + 2 * (word * Long.SIZE + column);
      ShortVector pairs =
          ByteVector.fromArray(BYTES, gt.array(), at).reinterpretAsShorts().and(UNPHASED);
      reference |= pairs.eq((short) 0x0202).toLong() << column;
      heterozygous |= pairs.eq((short) 0x0402).or(pairs.eq((short) 0x0204)).toLong() << column;
      homozygous |= pairs.eq((short) 0x0404).toLong() << column;
      missing |= pairs.eq((short) 0).toLong() << column;
    }
    long columns = into.called(word);
    into.carriers()[word] = (heterozygous | homozygous) & columns;
    into.homozygous()[word] = homozygous & columns;
    into.missing()[word] = missing & columns;
    return columns & ~(reference | heterozygous | homozygous | missing);
  }

  private boolean decodeCall(TypedValues gt, int sample, int alts) throws MalformedLine {
    call.clear();
    int end = (sample + 1) * gt.width();
    for (int at = end - gt.width(); at < end && gt.integer(at) != TypedValues.END; at++) {
      int allele = alleleOf(gt.integer(at));
      if (allele > alts) {
        return false;
      }
      call.add(allele);
    }
    allDiploid &= call.isDiploid();
    calls.set(sample, call);
    return true;
  }

  private boolean decodeDosages(TypedValues ds) {
    if (!ds.is(TypedValues.FLOAT, 1)) {
      return false;
    }
    dosages.reset(samples);
    char[] units = dosages.useDosages();
    long unusual = 0;
    for (int word = 0; word < dosages.words(); word++) {
      unusual |= decodeDosages(ds, units, word);
    }
    return unusual == 0;
  }

  /** Decodes one word, and returns the columns that are neither missing nor from 0 to 2. */
  private long decodeDosages(TypedValues ds, char[] units, int word) {
    long missing = 0;
    long outside = 0;
    for (int i = 0; i < Long.SIZE; i += Units.FLOATS.length()) {
      int column = word * Long.SIZE + i;
      IntVector bits =
          ByteVector.fromArray(BYTES, ds.array(), ds.from() + Float.BYTES * column)
              .reinterpretAsInts();
      missing |= bits.eq(TypedValues.MISSING_FLOAT).toLong() << i;
      outside |= bits.compare(VectorOperators.UGT, BITS_OF_TWO).toLong() << i;
      bits.reinterpretAsFloats().intoArray(copies, i);
    }
    Units.store(copies, Piece.UNITS_PER_COPY, units, word * Long.SIZE);
    dosages.missing()[word] = missing & dosages.called(word);
    return outside & dosages.called(word);
  }

  @Override
  public Genotypes of(int alt) {
    return dosages;
  }
}
