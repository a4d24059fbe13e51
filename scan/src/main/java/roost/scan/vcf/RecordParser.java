package roost.scan.vcf;

import java.io.IOException;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.scan.genotype.Genotypes;
import roost.scan.text.Counts;

/** Turns one line into a variant and its genotypes for each ALT, and makes no object to do so. */
final class RecordParser {
  private final DecodeOptions options;
  private final Counts<ReadCount> counts;
  private final Set<Sighting> sightings;
  private final CallKinds kinds;
  private final Site site = new Site();
  private final FormatKeys keys = new FormatKeys();
  private final SampleFields fields = new SampleFields();
  private final CallParser calls;
  private final CallFilter filter;
  private final Dosages dosages;
  private VcfHeader header = VcfHeader.EMPTY;

  RecordParser(DecodeOptions options, Counts<ReadCount> counts, Set<Sighting> sightings) {
    this.options = options;
    this.counts = counts;
    this.sightings = sightings;
    kinds = new CallKinds(sightings);
    calls = new CallParser(options.halfCall(), fields, keys);
    filter = new CallFilter(options, fields, keys);
    dosages = new Dosages(fields, keys, calls);
  }

  /**
   * Returns the index after the line.
   *
   * @param unterminated whether the file ends in this line, with no newline of its own
   */
  int parse(byte[] text, int start, VcfHeader header, boolean unterminated, VcfReader.Sink sink)
      throws IOException {
    this.header = header;
    site.parse(text, start, header);
    calls.reset(header, site.alts(), unterminated);
    int next = parseCalls(text);
    if (site.isReferenceBlock()) {
      throw MalformedLine.referenceBlock();
    }
    filter.refuseBlocks(header);
    filter.lookForFields(header, sightings);
    counts.add(ReadCount.RECORDS, 1);
    if (header.samples() > 0 && keys.gt == FormatKeys.ABSENT && !keys.hasDosages()) {
      counts.add(ReadCount.RECORDS_WITHOUT_CALLS, 1);
    }
    if (options.passOnly() && !site.passesFilter()) {
      counts.add(ReadCount.FAILED_RECORDS, 1);
      for (int alt = 1; alt <= site.alts(); alt++) {
        sink.failed(header, site.nextAlt());
      }
    } else {
      filter.judge(header);
      passOn(sink);
    }
    return next;
  }

  private int parseCalls(byte[] text) throws MalformedLine {
    int infoEnd = site.infoEnd();
    int formatEnd = text[infoEnd] == '\n' ? infoEnd : Fields.end(text, infoEnd + 1);
    if ((text[formatEnd] == '\n') != (header.samples() == 0)) {
      throw site.wrongColumnCount(header);
    }
    if (header.samples() == 0) {
      return formatEnd + 1;
    }
    keys.parse(text, infoEnd + 1, formatEnd);
    if (keys.gt == FormatKeys.ABSENT && keys.hasDosages() && !options.useDosages()) {
      throw new MalformedLine("it has dosages and no GT, and they are read only with --dosage DS");
    }
    if (keys.gt == 0 && keys.count == 1) {
      int next = calls.parseEvenlySpaced(text, formatEnd + 1);
      if (next >= 0) {
        return next;
      }
    }
    if (!fields.index(text, formatEnd, header.samples(), keys.gt)) {
      throw site.wrongColumnCount(header);
    }
    if (header.endingTabs() > 0 && fields.endsEarly(header.samples(), header.endingTabs())) {
      throw new MalformedLine("it lacks a column, since the tabs that end each line hold no call");
    }
    calls.parseIndexed();
    return fields.nextLine();
  }

  private void passOn(VcfReader.Sink sink) throws IOException {
    Genotypes allAlts = null;
    for (int alt = 1; alt <= site.alts(); alt++) {
      Variant variant = site.nextAlt();
      Genotypes genotypes = unfiltered(alt);
      kinds.look(genotypes, alt, site.alts());
      if (alt == 1) {
        filter.count(genotypes, counts);
        if (variant.isProvisional() && site.alts() > 1) {
          allAlts = sumOfAllAlts();
          genotypes = unfiltered(alt);
        }
      }
      filter.apply(genotypes);
      if (variant.hasNoAlt()) {
        dropCarriers(genotypes);
      }
      sink.accept(header, variant, genotypes, allAlts);
      if (alt == site.alts()) {
        countCalls(genotypes);
      }
    }
  }

  private Genotypes unfiltered(int alt) throws MalformedLine {
    return readsDosages() ? dosages.of(header, alt, site) : calls.calls(alt);
  }

  /** With no ALT there is nothing for a dosage to count, so GT says who was called. */
  private boolean readsDosages() {
    return options.useDosages()
        && keys.hasDosages()
        && header.samples() > 0
        && !(site.hasNoAlt() && keys.gt != FormatKeys.ABSENT);
  }

  private Genotypes sumOfAllAlts() throws MalformedLine {
    Genotypes all = new Genotypes();
    all.resetLike(unfiltered(1));
    double[] sums = new double[header.samples()];
    all.setDosages(sums);
    for (int alt = 1; alt <= site.alts(); alt++) {
      Genotypes genotypes = unfiltered(alt);
      for (int column = 0; column < sums.length; column++) {
        sums[column] = Math.min(2, sums[column] + copies(genotypes, column));
        if (genotypes.isMissing(column)) {
          all.setMissing(column);
        }
      }
    }
    filter.apply(all);
    return all;
  }

  private static double copies(Genotypes genotypes, int column) {
    double @Nullable [] values = genotypes.dosages();
    return values == null ? genotypes.copies(column) : values[column];
  }

  private void dropCarriers(Genotypes genotypes) {
    for (int word = 0; word < genotypes.words(); word++) {
      long suspects =
          genotypes.dosages() == null
              ? genotypes.carriers()[word]
              : CallParser.columnsIn(word, header.samples()) & ~genotypes.missing()[word];
      for (; suspects != 0; suspects &= suspects - 1) {
        int column = word << 6 | Long.numberOfTrailingZeros(suspects);
        if (copies(genotypes, column) > 0) {
          CallFilter.takeAsMissing(genotypes, column);
          counts.add(ReadCount.CALLS_OF_NO_ALT, 1);
        }
      }
    }
  }

  private void countCalls(Genotypes genotypes) {
    counts.add(ReadCount.POLYPLOID_CALLS, calls.polyploidCalls());
    if (readsDosages()) {
      BitSet without = dosages.without();
      calls.halfCalls().and(without);
      for (int at = without.nextSetBit(0); at >= 0; at = without.nextSetBit(at + 1)) {
        counts.add(ReadCount.CALLS_WITHOUT_DOSAGE, genotypes.isMissing(at) ? 0 : 1);
      }
    } else if (options.useDosages()) {
      int called = header.samples();
      for (int word = 0; word < genotypes.words(); word++) {
        called -= Long.bitCount(genotypes.missing()[word]);
      }
      counts.add(ReadCount.CALLS_WITHOUT_DOSAGE, called);
    }
    counts.add(ReadCount.HALF_CALLS, calls.halfCalls().cardinality());
  }
}
