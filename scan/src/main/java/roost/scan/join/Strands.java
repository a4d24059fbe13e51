package roost.scan.join;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.FileId;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.Alleles;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Finds the provisional batches that are on the other strand. Their A/T and C/G SNPs would pass for
 * swapped and be turned round, so the other SNPs are the evidence. Reducers count it and the
 * finisher judges the sums, so the verdict doesn't depend on how the keys are shared out.
 */
public final class Strands {
  /** Batches share this many tallies by their hash, which bounds a reducer's note. */
  private static final int BATCH_SLOTS = 512;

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
    private long complements;
    private @Nullable Example first;

    /** More than the stray probes that a sound batch has: all of 2, 4 of 20, or 1% of many. */
    boolean isMany() {
      return complements > 1 + Math.sqrt((double) compared) / 2 + compared / 100.0;
    }
  }

  /** How many records have a pair of alleles, either way round. */
  private record Support(int records, boolean certain, boolean severalBatches) {}

  /**
   * Each slot has one tally against records without PR and one against those with it, so that two
   * batches of one array don't drown out the few SNPs that they share with a sequenced one.
   */
  private final Map<Integer, Tally> tallies = new TreeMap<>();

  /** By tally, the first joined SNP that is right only if the strands agree. */
  private final Map<Integer, Example> needsEvidence = new TreeMap<>();

  /** Takes one position's records, before they are joined. */
  void compare(Map<Alleles, List<Listing>> variants, Function<Alleles, String> shown) {
    variants.forEach(
        (snp, records) -> {
          if (!snp.showsStrand()) {
            return;
          }
          Support same = support(snp, variants);
          Support other = support(snp.complement(), variants);
          if (other.records() == 0 && !same.severalBatches()) {
            return;
          }
          boolean byCertain = same.certain() || other.certain();
          boolean outvoted = byCertain ? !same.certain() : other.records() >= same.records();
          for (Listing record : records) {
            if (!record.isCertain()) {
              Tally tally = tally(tallyNumber(record, byCertain));
              tally.compared++;
              if (outvoted && !lists(record.batch(), snp.complement(), variants)) {
                tally.complements++;
                if (tally.first == null) {
                  tally.first = new Example(record.file(), shown.apply(snp));
                }
              }
            }
          }
        });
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
                      tallyNumber(record, same.certain()),
                      _ -> new Example(record.file(), shown.apply(snp))));
    }
  }

  private static int tallyNumber(Listing record, boolean byCertain) {
    return 2 * Math.floorMod(record.batch(), BATCH_SLOTS) + (byCertain ? 1 : 0);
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

  private Tally tally(int number) {
    return tallies.computeIfAbsent(number, _ -> new Tally());
  }

  public void write(ByteWriter out) {
    out.putVarint(tallies.size());
    tallies.forEach(
        (number, tally) -> {
          out.putVarint(number).putVarint(tally.compared).putVarint(tally.complements);
          if (tally.first != null) {
            tally.first.write(out);
          }
        });
    out.putVarint(needsEvidence.size());
    needsEvidence.forEach((number, snp) -> snp.write(out.putVarint(number)));
  }

  public void addWritten(ByteReader in) {
    for (int left = in.getCount(); left > 0; left--) {
      Tally tally = tally(in.getCount());
      tally.compared += in.getVarint();
      long complements = in.getVarint();
      tally.complements += complements;
      if (complements > 0) {
        Example example = Example.read(in);
        tally.first = tally.first == null ? example : tally.first;
      }
    }
    for (int left = in.getCount(); left > 0; left--) {
      needsEvidence.putIfAbsent(in.getCount(), Example.read(in));
    }
  }

  /** Names a file and a SNP of each batch whose strand matters, and which no majority confirms. */
  public void findUnconfirmed(BiConsumer<FileId, String> findings) {
    needsEvidence.forEach(
        (number, snp) -> {
          Tally tally = tally(number);
          if (tally.compared <= 2 * tally.complements) {
            findings.accept(snp.file(), "Variant " + snp.variant());
          }
        });
  }

  /** Names a file of each batch that is on the other strand, with the evidence. */
  public void judge(BiConsumer<FileId, String> findings) {
    for (Tally tally : tallies.values()) {
      Example first = tally.first;
      if (first != null && tally.isMany()) {
        findings.accept(
            first.file(),
            "%d of %d SNPs are the complements of another batch's, such as %s"
                .formatted(tally.complements, tally.compared, first.variant()));
      }
    }
  }
}
