package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.genotype.Piece;
import roost.scan.ploidy.Ploidy;
import roost.scan.ploidy.Zone;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;
import roost.scan.text.ByteReader;

/**
 * The one account of how many copies each slot has at a variant. It draws on the place, the side
 * files' sexes, and how the records write their calls. See journal/sex-and-ploidy.md. It is reused.
 */
final class Ploidies {
  /** Fewer haploid calls than one in so many are strays, such as those within a deletion. */
  private static final int MOST_CALLS_PER_MAN = 20;

  /** A haploid man's dosage is seldom this near one copy. */
  private static final int SURELY_HETEROZYGOUS = UNITS_PER_COPY / 50;

  private final SampleLists lists;
  private final CarrierLister lister = new CarrierLister();

  // Sets of slots.
  private final long[] written;
  private final long[] men;
  private final long[] women;

  /** Those of records whose haploid calls show who the men are. */
  private final long[] toldApart;

  private Ploidy ploidy = Ploidy.AUTOSOMAL;
  private boolean namedPseudoautosomal;
  private boolean anyWritten;
  private boolean anySexes;
  private long @Nullable [] withoutY;

  Ploidies(SampleLists lists) {
    this.lists = lists;
    written = new long[Haploids.wordsFor(lists.slots())];
    men = new long[written.length];
    women = new long[written.length];
    toldApart = new long[written.length];
  }

  /** For the variants that follow. */
  void set(Ploidy ploidy) {
    this.ploidy = ploidy;
  }

  /**
   * Takes a piece whose carriers have been read.
   *
   * @param called how many of its columns have a call
   */
  void add(int place, Piece piece, ByteReader in, int called) {
    int list = lists.numberOf(place);
    namedPseudoautosomal |= piece.isPseudoautosomal();
    if (piece.hasHaploids()) {
      anyWritten = true;
      long[] columns = piece.haploidBits(in);
      mark(list, columns, written);
      long count =
          Arrays.stream(columns, 0, lists.slottedColumns(list).length).map(Long::bitCount).sum();
      if (count * MOST_CALLS_PER_MAN >= called) {
        mark(list, lists.slottedColumns(list), toldApart);
      }
    }
    if (ploidy.zone().isOnX() && ploidy.sexes().areKnown()) {
      anySexes = true;
      mark(list, ploidy.sexes().of(place).men(), men);
      mark(list, ploidy.sexes().of(place).women(), women);
    }
  }

  private void mark(int list, long[] columns, long[] slots) {
    var _ = lists.markSlots(list, columns, slots);
  }

  Zone zone() {
    return namedPseudoautosomal ? Zone.PSEUDOAUTOSOMAL : ploidy.zone();
  }

  /** Whether {@link #haploids} can find any. */
  boolean mayHaveHaploids() {
    return anyWritten || anySexes;
  }

  /**
   * The called slots that have one copy, but on Y and MT, where all have.
   *
   * @param minor the carriers of the rarer allele
   */
  Haploids haploids(BitSet called, Carriers minor) {
    boolean menToo =
        zone() == Zone.X || (zone() == Zone.EDGE_OF_X && !menSeemDiploid(called, minor));
    long[] slots = Arrays.copyOf(called.toLongArray(), written.length);
    Arrays.setAll(slots, word -> slots[word] & (written[word] | (menToo ? men[word] : 0)));
    return new Haploids(slots);
  }

  /**
   * With two copies, most carriers of the rarer allele are heterozygous. With one, none is, but a
   * poorly imputed man may look so. His dosage is then spread twice as wide as a woman's.
   */
  private boolean menSeemDiploid(BitSet called, Carriers minor) {
    Listed carriers = lister.of(minor);
    int heterozygous = 0;
    int homozygous = 0;
    int vague = 0;
    for (int i = carriers.from(); i < carriers.to(); i++) {
      int excess = carriers.units()[i] - UNITS_PER_COPY;
      if (!has(men, carriers.slots()[i])) {
        continue;
      }
      if (Math.abs(excess) <= SURELY_HETEROZYGOUS) {
        heterozygous++;
      } else if (2 * excess > UNITS_PER_COPY) {
        homozygous++;
      } else if (2 * excess >= -UNITS_PER_COPY) {
        vague++;
      }
    }
    return heterozygous > homozygous
        && !(vague > heterozygous
            && spread(men, called, carriers) > Math.sqrt(2) * spread(women, called, carriers));
  }

  /** The variance of some slots' dosages over their mean. It is NaN if they have no carrier. */
  private static double spread(long[] slots, BitSet called, Listed carriers) {
    double sum = 0;
    double squares = 0;
    for (int i = carriers.from(); i < carriers.to(); i++) {
      double units = has(slots, carriers.slots()[i]) ? carriers.units()[i] : 0;
      sum += units;
      squares += units * units;
    }
    BitSet counted = BitSet.valueOf(slots);
    counted.and(called);
    return squares / sum - sum / counted.cardinality();
  }

  private static boolean has(long[] slots, int slot) {
    return (slots[slot >>> 6] >>> slot & 1) != 0;
  }

  /** One word of the slots that are taken to have two copies, whatever their genotypes. */
  long surelyDiploid(int word) {
    long slots =
        switch (zone()) {
          case AUTOSOME -> -1;
          // PLINK exports homozygous men as haploid here too, which leaves the heterozygous ones.
          case PSEUDOAUTOSOMAL -> anyWritten ? ~men[word] : -1;
          case X, EDGE_OF_X -> (women[word] | toldApart[word]) & ~men[word];
          case Y, MT -> 0;
        };
    return slots & ~written[word];
  }

  /** Null unless men may have one copy here. */
  @Nullable SexesOnX sexes(BitSet called) {
    if (zone() != Zone.X && zone() != Zone.EDGE_OF_X) {
      return null;
    }
    BitSet male = BitSet.valueOf(men);
    male.or(BitSet.valueOf(written));
    male.and(called);
    BitSet unknown = (BitSet) called.clone();
    unknown.andNot(male);
    unknown.andNot(
        BitSet.valueOf(IntStream.range(0, men.length).mapToLong(this::surelyDiploid).toArray()));
    return new SexesOnX(male, unknown, called.cardinality());
  }

  /** One word of the slots whose calls are written as haploid. */
  long written(int word) {
    return written[word];
  }

  /** One word of the slots that may be men whose calls are diploid only for being heterozygous. */
  long mayBeHeterozygousMen(int word) {
    return anyWritten ? surelyDiploid(word) & ~women[word] : 0;
  }

  /** The slots of people who lack the next variant's contig, or null if there can be none. */
  long @Nullable [] lacking() {
    if (ploidy.zone() != Zone.Y || !ploidy.sexes().areKnown()) {
      return null;
    }
    if (withoutY == null) {
      long[] allWomen = new long[written.length];
      long[] allMen = new long[written.length];
      for (int place = 0; place < lists.size(); place++) {
        mark(lists.numberOf(place), ploidy.sexes().of(place).women(), allWomen);
        mark(lists.numberOf(place), ploidy.sexes().of(place).men(), allMen);
      }
      Arrays.setAll(allWomen, word -> allWomen[word] & ~allMen[word]);
      withoutY = allWomen;
    }
    return withoutY;
  }

  /** Forgets the pieces. */
  void clear() {
    if (mayHaveHaploids()) {
      List.of(written, men, women, toldApart).forEach(set -> Arrays.fill(set, 0));
    }
    namedPseudoautosomal = false;
    anyWritten = false;
    anySexes = false;
  }
}
