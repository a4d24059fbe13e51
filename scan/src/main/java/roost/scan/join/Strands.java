package roost.scan.join;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.FileId;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.Alleles;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Finds the batches that are on the other strand. If provisional, their A/T and C/G SNPs would pass
 * for swapped and be turned round, so the other SNPs are the evidence. Reducers count it and the
 * finisher judges the sums, so the verdict doesn't depend on how the keys are shared out.
 */
final class Strands {
  /**
   * Whose records are compared with whose. Each has its own tallies, so that two batches of one
   * array don't drown out the few SNPs that they share with a sequenced one.
   */
  private static final int AMONG_PROVISIONAL = 0;

  private static final int PROVISIONAL_WITH_CERTAIN = Batches.SLOTS;
  private static final int AMONG_CERTAIN = 2 * Batches.SLOTS;

  /** Here an odd record has another batch's alleles swapped, though both claim to know REF. */
  private static final int SWAPPED = 3 * Batches.SLOTS;

  /** Here an odd record is an A/T or C/G SNP with the others' frequency turned round. */
  private static final int PALINDROMES = 4 * Batches.SLOTS;

  /** Records without PR are never turned round, so a few can't make a row wrong. */
  private static final int FEWEST_CERTAIN = 4;

  /** A half-flipped batch agrees at so many SNPs once in a million times. */
  private static final int ENOUGH_TO_CONFIRM = 20;

  private record Example(FileId file, String variant) {
    void write(ByteWriter out) {
      out.putLong(file.block()).putLong(file.offset()).putSized(Bytes.of(variant));
    }

    static Example read(ByteReader in) {
      return new Example(
          new FileId(in.getLong(), in.getLong()), in.getSized(new Bytes()).toString());
    }
  }

  private static final class Tally {
    private long compared;
    private long odd;
    private @Nullable Example first;

    void add(boolean isOdd, Listing record, Alleles snp, Function<Alleles, String> shown) {
      compared++;
      if (isOdd && odd++ == 0) {
        first = new Example(record.file(), shown.apply(snp));
      }
    }
  }

  /** How many records have a pair of alleles, either way round. */
  private record Support(int records, boolean certain, boolean severalBatches) {}

  private final Tally[] tallies =
      Stream.generate(Tally::new).limit(5L * Batches.SLOTS).toArray(Tally[]::new);

  /** By tally, the first joined SNP that is right only if the strands agree. */
  private final Map<Integer, Example> needsEvidence = new TreeMap<>();

  /** More than the stray probes that a sound batch has: all of 2, 4 of 20, or 1% of many. */
  static boolean areMany(long odd, double compared) {
    return odd > 1 + Math.sqrt(compared) / 2 + compared / 100;
  }

  /** Takes one position's records, before they are joined. */
  void compare(Map<Alleles, List<Listing>> variants, Function<Alleles, String> shown) {
    variants.forEach(
        (snp, records) -> {
          if (snp.showsStrand()) {
            int certain = certain(records);
            compareCertain(snp, certain, variants, shown);
            if (certain < records.size()) {
              compareProvisional(snp, variants, shown);
            }
          }
        });
  }

  /**
   * Only frequencies show the strand of A/T and C/G SNPs, and only those far from a half. An array
   * has calls, so dosages are decoded only to be compared with one.
   */
  void comparePalindromes(Locus locus, Function<Alleles, String> shown) {
    Map<Alleles, List<Listing>> variants = locus.records();
    for (Alleles snp : variants.keySet()) {
      if (!snp.hidesStrand()
          || (snp.compareTo(snp.turnedRound()) > 0 && variants.containsKey(snp.turnedRound()))
          || !support(snp, variants).severalBatches()) {
        continue;
      }
      List<Listing> records = new ArrayList<>();
      for (Alleles written : List.of(snp, snp.turnedRound())) {
        records.addAll(Locus.withoutRepeats(variants.getOrDefault(written, List.of())));
      }
      if (records.stream().anyMatch(record -> !record.isCertain() && !locus.hasDosages(record))) {
        compareFrequencies(snp, records, locus, shown);
      }
    }
  }

  private void compareFrequencies(
      Alleles snp, List<Listing> records, Locus locus, Function<Alleles, String> shown) {
    boolean byCertain = certain(records) > 0;
    List<Frequency> frequencies = new ArrayList<>();
    Frequency all = Frequency.NONE;
    for (Listing record : records) {
      Frequency own = locus.frequencyOf(record);
      frequencies.add(record.layout().alleles().equals(snp) ? own : own.ofOtherAllele());
      all = record.isCertain() == byCertain ? all.plus(frequencies.getLast()) : all;
    }
    for (int i = 0; i < records.size(); i++) {
      Frequency own = frequencies.get(i);
      Frequency others = byCertain ? all : all.minus(own);
      if (!records.get(i).isCertain() && own.wouldShowFlipOf(others)) {
        tallies[PALINDROMES + records.get(i).slot()].add(
            own.isFarFrom(others), records.get(i), snp, shown);
      }
    }
  }

  private void compareCertain(
      Alleles snp,
      int same,
      Map<Alleles, List<Listing>> variants,
      Function<Alleles, String> shown) {
    int other =
        variants.size() == 1 ? 0 : certain(eitherWayRound(snp.complement(), variants).toList());
    List<Listing> swapped = variants.getOrDefault(snp.turnedRound(), List.of());
    int opposed = certain(swapped);
    for (Listing record : variants.getOrDefault(snp, List.of())) {
      if (record.isCertain() && same + opposed > 1) {
        tallies[SWAPPED + record.slot()].add(
            opposed >= same && swapped.stream().noneMatch(its -> its.batch() == record.batch()),
            record,
            snp,
            shown);
      }
      if (record.isCertain() && same + other > 1) {
        tallies[AMONG_CERTAIN + record.slot()].add(
            other >= same && !lists(record.batch(), snp.complement(), variants),
            record,
            snp,
            shown);
      }
    }
  }

  private void compareProvisional(
      Alleles snp, Map<Alleles, List<Listing>> variants, Function<Alleles, String> shown) {
    Support same = support(snp, variants);
    Support other = support(snp.complement(), variants);
    if (other.records() == 0 && !same.severalBatches()) {
      return;
    }
    boolean byCertain = same.certain() || other.certain();
    boolean outvoted = byCertain ? !same.certain() : other.records() >= same.records();
    for (Listing record : variants.getOrDefault(snp, List.of())) {
      if (!record.isCertain()) {
        tallies[provisionalTally(record, byCertain)].add(
            outvoted && !lists(record.batch(), snp.complement(), variants), record, snp, shown);
      }
    }
  }

  /** Takes a position of a scan that reads too few others for silence to mean agreement. */
  void demandEvidence(Map<Alleles, List<Listing>> variants, Function<Alleles, String> shown) {
    for (Alleles snp : variants.keySet().stream().filter(Alleles::hidesStrand).toList()) {
      Support same = support(snp, variants);
      eitherWayRound(snp, variants)
          .filter(record -> same.severalBatches() && !record.isCertain())
          .forEach(
              record ->
                  needsEvidence.computeIfAbsent(
                      provisionalTally(record, same.certain()),
                      _ -> new Example(record.file(), shown.apply(snp))));
    }
  }

  private static int provisionalTally(Listing record, boolean byCertain) {
    return (byCertain ? PROVISIONAL_WITH_CERTAIN : AMONG_PROVISIONAL) + record.slot();
  }

  private static int certain(List<Listing> records) {
    int count = 0;
    for (Listing record : records) {
      count += record.isCertain() ? 1 : 0;
    }
    return count;
  }

  private static Support support(Alleles snp, Map<Alleles, List<Listing>> variants) {
    List<Listing> records = eitherWayRound(snp, variants).toList();
    return new Support(
        records.size(),
        records.stream().anyMatch(Listing::isCertain),
        records.stream().anyMatch(record -> record.batch() != records.getFirst().batch()));
  }

  private static boolean lists(long batch, Alleles snp, Map<Alleles, List<Listing>> variants) {
    return eitherWayRound(snp, variants).anyMatch(record -> record.batch() == batch);
  }

  private static Stream<Listing> eitherWayRound(Alleles snp, Map<Alleles, List<Listing>> variants) {
    return Stream.of(snp, snp.turnedRound())
        .flatMap(alleles -> variants.getOrDefault(alleles, List.of()).stream());
  }

  void write(ByteWriter out) {
    int[] used = IntStream.range(0, tallies.length).filter(i -> tallies[i].compared > 0).toArray();
    out.putVarint(used.length);
    for (int number : used) {
      Tally tally = tallies[number];
      out.putVarint(number).putVarint(tally.compared).putVarint(tally.odd);

      if (tally.first != null) {
        tally.first.write(out);
      }
    }
    out.putVarint(needsEvidence.size());
    needsEvidence.forEach((number, snp) -> snp.write(out.putVarint(number)));
  }

  void addWritten(ByteReader in) {
    for (int left = in.getCount(); left > 0; left--) {
      Tally tally = tallies[in.getCount()];
      tally.compared += in.getVarint();
      long odd = in.getVarint();
      tally.odd += odd;
      if (odd > 0) {
        Example example = Example.read(in);
        tally.first = tally.first == null ? example : tally.first;
      }
    }
    for (int left = in.getCount(); left > 0; left--) {
      needsEvidence.putIfAbsent(in.getCount(), Example.read(in));
    }
  }

  /**
   * Names a file and a SNP of each batch whose strand matters, unless over nine in ten confirm it.
   */
  void findUnconfirmed(BiConsumer<FileId, String> findings) {
    needsEvidence.forEach(
        (number, snp) -> {
          if (tallies[number].compared <= 10 * tallies[number].odd) {
            findings.accept(snp.file(), "Variant " + snp.variant());
          }
        });
  }

  /** Names a file of each batch that is on the other strand, with the evidence. */
  void judge(BiConsumer<FileId, String> findings) {
    judge(0, SWAPPED, "are the complements of another batch's", findings);
  }

  /** The same for each batch that has another's ALT as its REF. */
  void judgeOrder(BiConsumer<FileId, String> findings) {
    judge(SWAPPED, PALINDROMES, "have another batch's alleles swapped", findings);
  }

  /** The same for each batch that seems to be on the other strand only at A/T and C/G SNPs. */
  void judgePalindromes(BiConsumer<FileId, String> findings) {
    judge(PALINDROMES, tallies.length, "have the opposite frequency in other batches", findings);
  }

  private boolean showsFault(int number) {
    Tally tally = tallies[number];
    if (number >= PALINDROMES) {
      // Between continents 3 in 100 differ so. A strand that was left to chance makes it half.
      return tally.odd > FEWEST_CERTAIN + tally.compared / 8.0;
    }
    return areMany(tally.odd, (double) tally.compared)
        && (number < AMONG_CERTAIN || tally.odd >= FEWEST_CERTAIN);
  }

  private void judge(int from, int to, String fault, BiConsumer<FileId, String> findings) {
    for (int number = from; number < to; number++) {
      Tally tally = tallies[number];
      Example first = tally.first;
      if (first != null && showsFault(number)) {
        findings.accept(
            first.file(),
            "%d of %d SNPs %s, such as %s"
                .formatted(tally.odd, tally.compared, fault, first.variant()));
      }
    }
  }

  /** Whether hardly any SNP is a complement, and enough agree wherever the strand matters. */
  boolean areConfirmed() {
    return IntStream.range(0, tallies.length)
            .allMatch(i -> (i < PALINDROMES ? 100 : 8) * tallies[i].odd <= tallies[i].compared)
        && needsEvidence.keySet().stream().allMatch(i -> tallies[i].compared >= ENOUGH_TO_CONFIRM);
  }
}
