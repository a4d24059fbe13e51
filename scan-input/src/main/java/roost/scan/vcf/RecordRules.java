package roost.scan.vcf;

import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.scan.genome.Genome;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Units;
import roost.scan.text.Counts;

/**
 * What is done with a record of any format: it is filtered, counted, and passed on as a variant for
 * each ALT. One thread uses it for record after record, and it makes no object for a usual one.
 */
public final class RecordRules {
  private final DecodeOptions options;
  private final Counts<ReadCount> counts = new Counts<>(ReadCount.class);
  private final Set<Sighting> sightings = EnumSet.noneOf(Sighting.class);
  private final CallKinds kinds = new CallKinds(counts);
  private final RuledOutCalls ruledOut = new RuledOutCalls();
  private final Site site = new Site();
  private final Genotypes formerRef = new Genotypes();
  private final Chances chances = new Chances();
  private @Nullable RefCheck refCheck;
  private VcfHeader header = VcfHeader.EMPTY;

  public RecordRules(DecodeOptions options) {
    this.options = options;
  }

  public DecodeOptions options() {
    return options;
  }

  /** From now on. */
  public void holdAgainst(Genome genome) {
    refCheck = new RefCheck(genome, counts);
  }

  public void startSplit() {
    counts.clear();
    sightings.clear();
  }

  /** Those of this split. */
  public Counts<ReadCount> counts() {
    return counts;
  }

  /** Those of this split. */
  public Set<Sighting> sightings() {
    return sightings;
  }

  /** Those of this record. */
  public RuledOutCalls ruledOut() {
    return ruledOut;
  }

  /** Starts on the record whose first eight columns are at an index. */
  public Site start(byte[] text, int at, VcfHeader header) throws MalformedLine {
    this.header = header;
    ruledOut.clear();
    site.parse(text, at, header);
    return site;
  }

  /** Ends the record. */
  public void passOn(RecordCalls calls, VcfReader.Sink sink) throws IOException {
    if (site.isReferenceBlock()) {
      throw MalformedLine.referenceBlock();
    }
    counts.add(ReadCount.RECORDS, 1);
    if (refCheck != null) {
      refCheck.check(site);
    }
    if (isLeftOut()) {
      counts.add(ReadCount.FAILED_RECORDS, 1);
      for (int alt = 1; alt <= site.alts(); alt++) {
        sink.failed(header, nextAlt());
      }
    } else {
      passOnEachAlt(calls, sink);
    }
  }

  public boolean isLeftOut() {
    return options.passOnly() && !site.passesFilter();
  }

  private void passOnEachAlt(RecordCalls calls, VcfReader.Sink sink) throws IOException {
    Genotypes allAlts = null;
    for (int alt = 1; alt <= site.alts(); alt++) {
      Variant variant = nextAlt();
      Genotypes genotypes = copiesOf(alt, calls);
      kinds.look(genotypes, alt, site.alts());
      if (alt == 1) {
        counts.add(ReadCount.PROVISIONAL_RECORDS, variant.isProvisional() ? 1 : 0);
        ruledOut.count(genotypes, counts);
        if (variant.isProvisional() && site.alts() > 1) {
          allAlts = sumOfAllAlts(calls);
          genotypes = copiesOf(alt, calls);
        }
      }
      ruledOut.apply(genotypes);
      if (variant.hasNoAlt()) {
        dropCarriers(genotypes);
      } else if (needsChances(genotypes)) {
        chances.addTo(genotypes, alt == site.refAllele() ? 0 : alt, false, calls, header);
      }
      sink.accept(header, variant, genotypes, allAlts);
      if (alt == site.alts()) {
        countCalls(calls, genotypes);
      }
    }
  }

  private Variant nextAlt() throws MalformedLine {
    Variant variant = site.nextAlt();
    if (refCheck != null) {
      refCheck.align(variant);
    }
    return variant;
  }

  /** In the place of an ALT that proved to be REF, the copies of the written REF. */
  private Genotypes copiesOf(int alt, RecordCalls calls) throws MalformedLine {
    if (alt != site.refAllele()) {
      return calls.of(alt);
    }
    formerRef.setToOppositeOf(calls.of(1));
    for (int other = 2; other <= site.alts(); other++) {
      formerRef.subtract(calls.of(other));
    }
    return formerRef;
  }

  private Genotypes sumOfAllAlts(RecordCalls calls) throws MalformedLine {
    Genotypes all = new Genotypes();
    Genotypes first = calls.of(1);
    boolean withChances = needsChances(first);
    all.resetLike(first);
    char[] sums = all.useDosages();
    for (int alt = 1; alt <= site.alts(); alt++) {
      Genotypes genotypes = copiesOf(alt, calls);
      for (int column = 0; column < sums.length; column++) {
        sums[column] = (char) Math.min(Units.BOTH_COPIES, sums[column] + genotypes.units(column));
        if (genotypes.isMissing(column)) {
          all.setMissing(column);
        }
      }
    }
    ruledOut.apply(all);
    if (withChances) {
      chances.addTo(all, site.refAllele(), true, calls, header);
    }
    return all;
  }

  private boolean needsChances(Genotypes genotypes) {
    return options.source() == DecodeOptions.Source.PROBABILITIES && genotypes.hasDosages();
  }

  private void dropCarriers(Genotypes genotypes) {
    for (int word = 0; word < genotypes.words(); word++) {
      for (long carriers = genotypes.above(word, 0); carriers != 0; carriers &= carriers - 1) {
        genotypes.takeAsMissing(word << 6 | Long.numberOfTrailingZeros(carriers));
        counts.add(ReadCount.CALLS_OF_NO_ALT, 1);
      }
    }
  }

  private void countCalls(RecordCalls calls, Genotypes genotypes) {
    counts.add(ReadCount.POLYPLOID_CALLS, calls.polyploidCalls());
    counts.add(ReadCount.HALF_CALLS, calls.halfCalls());
    int fromGt = 0;
    for (int word = 0; options.useDosages() && word < genotypes.words(); word++) {
      long without = genotypes.hasDosages() ? calls.withoutDosage(word) : -1;
      fromGt += Long.bitCount(without & genotypes.called(word));
    }
    counts.add(ReadCount.CALLS_WITHOUT_DOSAGE, fromGt);
  }
}
