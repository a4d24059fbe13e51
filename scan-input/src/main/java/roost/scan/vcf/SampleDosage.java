package roost.scan.vcf;

import java.util.Arrays;
import roost.scan.text.Decimals;
import roost.scan.text.Names;

/** One sample's dosage, of any ploidy and from any of DS, HDS and GP, parsed in place. */
final class SampleDosage {
  /** The sample has no dosage, so its GT counts. */
  private static final double NONE = Double.NaN;

  /** The sample's dosage says that it was not called, whatever its GT. */
  static final double UNCALLED = Double.NEGATIVE_INFINITY;

  private static final int UNKNOWN_PLOIDY = 0;

  /** Imputation programs round, so a value may lie this far outside its range. */
  private static final double SLACK = 0.01;

  private final SampleFields fields;
  private final FormatKeys keys;
  private final Call call = new Call();

  /** The last GP, by the copies of one allele. */
  private final double[] byCopies = new double[3];

  private byte[] text = {};
  private int column;
  private boolean haploid;
  private int alts;
  private boolean mayBeHaploid;

  /** The list of values that was last located. */
  private int from;

  private int end;

  SampleDosage(SampleFields fields, FormatKeys keys) {
    this.fields = fields;
    this.keys = keys;
  }

  /** Starts on a record. */
  void start(int alts, boolean mayBeHaploid) {
    this.alts = alts;
    this.mayBeHaploid = mayBeHaploid;
    text = fields.text();
  }

  /** Whether each of HDS and GP that the record has is as long as a diploid sample's. */
  boolean listsBothCopies(int column) {
    this.column = column;
    return (keys.hds == FormatKeys.ABSENT || numbers(keys.hds) == 2)
        && (keys.gp == FormatKeys.ABSENT || numbers(keys.gp) == genotypes(alts, 2));
  }

  /**
   * The copies of an ALT, from 0 to 2 with a haploid sample's doubled; or NaN if it has none; or
   * {@link #UNCALLED}.
   */
  double parse(int column, int alt) throws MalformedLine {
    this.column = column;
    locate(keys.gt);
    call.parse(text, from, end, alts);
    if (call.isPolyploid()) {
      return NONE;
    }
    int stated = ploidy();
    int ploidy = stated == UNKNOWN_PLOIDY ? 2 : stated;
    haploid = ploidy == 1;
    double copies = locate(keys.ds) == alts ? fromDs(alt, ploidy) : NONE;
    if (!Double.isNaN(copies) && stated == UNKNOWN_PLOIDY && mayBeHaploid) {
      throw new MalformedLine(
          "nothing says whether DS runs to 1 or to 2, and on X, Y and MT it may do either. Add GT");
    }
    if (Double.isNaN(copies) && alts == 1 && locate(keys.hds) == ploidy) {
      copies = fromHds(ploidy);
    }
    if (Double.isNaN(copies) && locate(keys.gp) == genotypes(alts, ploidy)) {
      copies = fromGp(alt, ploidy);
    }
    return copies * 2 / ploidy;
  }

  /** Whether the last dosage that was parsed was doubled. */
  boolean wasHaploid() {
    return haploid;
  }

  /** Where nothing else tells, a lone dot on X, Y or MT is haploid, as PLINK 2 writes it. */
  private int ploidy() throws MalformedLine {
    if (call.isHaploid() || call.isDiploid()) {
      int ploidy = call.isHaploid() ? 1 : 2;
      if (isListed(3 - ploidy) && !mayListFewerAlts(3 - ploidy) && !isManCalledHeterozygous()) {
        throw DosageCheck.fault(
            "GT is %s, but HDS or GP is %s, so a tool such as bcftools +fixploidy seems to have changed the ploidy of GT"
                .formatted(
                    ploidy == 1 ? "haploid" : "diploid", ploidy == 1 ? "diploid" : "haploid"));
      }
      return ploidy;
    }
    for (int ploidy = 1; ploidy <= 2; ploidy++) {
      if (isListed(ploidy)) {
        return mayListFewerAlts(ploidy) && locate(keys.gp) == genotypes(alts, 2) ? 2 : ploidy;
      }
    }
    return call.isSingle() && mayBeHaploid ? 1 : UNKNOWN_PLOIDY;
  }

  /** PLINK 2 exports a man whose one copy is near a half as 0/1, with twice his HDS as DS. */
  private boolean isManCalledHeterozygous() throws MalformedLine {
    if (call.first() == call.second() || locate(keys.ds) != 1) {
      return false;
    }
    double copies = next("DS", 2);
    return locate(keys.hds) == 1 && Math.abs(copies - 2 * next("HDS", 1)) <= SLACK;
  }

  /** Whether HDS or GP has the values of a ploidy. Tools pad absent ones with dots. */
  private boolean isListed(int ploidy) {
    return (alts == 1 && numbers(keys.hds) == ploidy)
        || numbers(keys.gp) == genotypes(alts, ploidy);
  }

  /**
   * Whether a GP of a ploidy is as long as a diploid one of fewer ALTs. After bcftools merge, each
   * sample has the values of its own batch's ALTs only.
   */
  private boolean mayListFewerAlts(int ploidy) {
    for (int fewer = 1; fewer < alts; fewer++) {
      if (genotypes(fewer, 2) == genotypes(alts, ploidy)) {
        return true;
      }
    }
    return false;
  }

  /** How many values a key has before the dots that end its list. */
  private int numbers(int key) {
    int count = locate(key);
    for (int at = end;
        count > 0 && text[at - 1] == '.' && (at - 1 == from || text[at - 2] == ',');
        at -= 2) {
      count--;
    }
    return count;
  }

  private static long genotypes(int alts, int ploidy) {
    return ploidy == 1 ? alts + 1L : (alts + 1L) * (alts + 2) / 2;
  }

  /** Returns how many values the key has. */
  private int locate(int key) {
    from = fields.valueStart(column, key);
    end = fields.valueEnd(column, from);
    return Fields.isAbsent(text, from, end) ? 0 : Fields.parts(text, from, end, ',');
  }

  private double fromDs(int alt, int ploidy) throws MalformedLine {
    from = Fields.partStart(text, from, end, alt - 1, ',');
    return Math.clamp(next("DS", ploidy), 0, ploidy);
  }

  private double fromHds(int ploidy) throws MalformedLine {
    int listStart = from;
    double copies = next("HDS", 1) + (ploidy == 2 ? next("HDS", 1) : 0);
    // A sum of decimals that is just at the limit must not fail on its binary rounding.
    if (copies < -SLACK - 1e-9 || copies > ploidy + SLACK + 1e-9) {
      throw new MalformedLine(
          "HDS '%s' gives a dosage outside 0 to %d"
              .formatted(Names.shown(text, listStart, end), ploidy));
    }
    return Math.clamp(copies, 0, ploidy);
  }

  private double fromGp(int alt, int ploidy) throws MalformedLine {
    double copies = 0;
    double total = 0;
    Arrays.fill(byCopies, 0);
    for (int second = 0; second <= alts; second++) {
      for (int first = 0; first <= (ploidy == 2 ? second : 0); first++) {
        double chance = Math.max(0, next("GP", 1));
        int own = (first == alt ? 1 : 0) + (second == alt ? 1 : 0);
        byCopies[own] += chance;
        copies += chance * own;
        total += chance;
      }
    }
    // Files made from Oxford's formats give a missing call as zeros.
    return total == 0 ? UNCALLED : Math.min(copies / total, ploidy);
  }

  /** Of a diploid sample: from GP, or else from HDS, if it has either. */
  void giveChances(int column, int allele, Chances into) throws MalformedLine {
    this.column = column;
    if (alts == 1
        && locate(keys.ds) == 1
        && locate(keys.gp) == 3
        && (fromGp(1, 2) >= 0 || (byCopies[0] == 0 && keys.hds == FormatKeys.ABSENT))) {
      into.setBesideDs(column, allele, byCopies[0], byCopies[1], byCopies[2]);
    } else if (locate(keys.gp) == genotypes(alts, 2) && fromGp(allele, 2) >= 0) {
      into.setGenotypes(column, byCopies[0], byCopies[1], byCopies[2]);
    } else if (alts == 1 && locate(keys.hds) == 2) {
      double first = nextHaplotype(allele);
      into.setHaplotypes(column, first, nextHaplotype(allele));
    } else if (alts == 1 && locate(keys.hds) == 1) {
      double only = nextHaplotype(allele); // A man whom PLINK 2 has called heterozygous.
      into.setGenotypes(column, 1 - only, 0, only);
    }
  }

  private double nextHaplotype(int allele) throws MalformedLine {
    double ofAlt = Math.clamp(next("HDS", 1), 0, 1);
    return allele == 1 ? ofAlt : 1 - ofAlt;
  }

  /** Takes the list's next value, which is NaN for a dot. */
  private double next(String name, int most) throws MalformedLine {
    int start = from;
    int valueEnd = Fields.partEnd(text, start, end, ',');
    from = valueEnd + 1;
    if (Fields.isAbsent(text, start, valueEnd)) {
      return NONE;
    }
    double value = Decimals.parse(text, start, valueEnd);
    if (!(value >= -SLACK && value <= most + SLACK)) {
      throw new MalformedLine(
          "%s '%s' is not a number from 0 to %d%s"
              .formatted(name, Names.shown(text, start, valueEnd), most, hint(name, most, value)));
    }
    return value;
  }

  private static String hint(String name, int most, double value) {
    if (name.equals("GP") && value > most) {
      return ", and phred-scaled GP, as VCF 4.2 defines it, is not read";
    }
    return name.equals("DS") && most == 1 ? ", as a haploid call needs" : "";
  }
}
