package roost.scan.join;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static roost.scan.join.CallsByRow.HAPLOID;
import static roost.scan.join.CallsByRow.MISSING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Piece;
import roost.scan.genotype.WholePiece;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.VariantId;
import roost.scan.vcf.Unaligned;

/**
 * Unites one batch's records of an indel that it wrote at several places in a repeat. They may
 * share its carriers out or repeat them, so a sample has the most copies that any gives it.
 */
public final class Spellings {
  private Spellings() {}

  /** Takes a variant's records, and leaves them as they are. */
  public static List<Listing> united(List<Listing> records, Locus locus) {
    if (records.size() < 2 || records.stream().allMatch(record -> shiftOf(record) == 0)) {
      return records;
    }
    List<Listing> united = new ArrayList<>();
    for (List<Listing> own :
        records.stream()
            .collect(groupingBy(Listing::list, LinkedHashMap::new, toList()))
            .values()) {
      united.addAll(areSpellings(own, locus) ? List.of(unite(own, locus)) : own);
    }
    return united;
  }

  private static boolean areSpellings(List<Listing> own, Locus locus) {
    return own.size() > 1
        && own.stream().noneMatch(Listing::flipped)
        && own.stream().mapToLong(Spellings::shiftOf).distinct().count() == own.size()
        && (own.stream().allMatch(Listing::isCertain)
            || own.stream().allMatch(record -> areAlike(record, own.getFirst(), locus)));
  }

  /** A provisional record may be the opposite indel, turned round, whose frequency is another. */
  private static boolean areAlike(Listing one, Listing other, Locus locus) {
    String id = locus.idOf(one);
    return !id.equals(VariantId.NONE)
        && VariantId.shareAName(id, locus.idOf(other))
        && locus.frequencyOf(one).isLike(locus.frequencyOf(other));
  }

  private static long shiftOf(Listing record) {
    Unaligned written = record.layout().unaligned();
    return written == null ? 0 : written.shift();
  }

  private static Listing unite(List<Listing> own, Locus locus) {
    int samples = locus.samplesOf(own.getFirst());
    Genotypes united = new Genotypes();
    united.reset(samples);
    WholePiece whole = new WholePiece();
    List<int[]> spellings = new ArrayList<>();
    boolean dosages = false;
    for (Listing record :
        own.stream().sorted(Comparator.comparingLong(Spellings::shiftOf)).toList()) {
      Genotypes piece = whole.read(locus.genotypes(record), samples);
      spellings.add(CallsByRow.byColumn(piece, false));
      dosages |= piece.hasDosages();
      if (piece.isPseudoautosomal()) {
        united.markPseudoautosomal();
      }
    }
    spellings.sort(Comparator.comparingLong(Spellings::unitsIn).reversed());
    int[] calls = spellings.getFirst();
    spellings.stream().skip(1).forEach(rarer -> addTo(calls, rarer));
    write(calls, dosages, united);
    return locus.withCalls(own.getFirst(), united);
  }

  /**
   * A rarer spelling's 0/0 says little of a sample that the commoner one doesn't call, unless the
   * two are of different samples, as after a merge.
   */
  private static void addTo(int[] calls, int[] rarer) {
    boolean apart =
        IntStream.range(0, calls.length).allMatch(i -> calls[i] == MISSING || rarer[i] == MISSING);
    for (int i = 0; i < calls.length; i++) {
      if (calls[i] == MISSING ? apart : unitsOf(rarer[i]) > unitsOf(calls[i])) {
        calls[i] = rarer[i];
      }
    }
  }

  private static void write(int[] calls, boolean dosages, Genotypes into) {
    char[] chances = dosages ? into.useChancesOfOneCopy() : new char[0];
    for (int column = 0; column < calls.length; column++) {
      if (dosages) {
        into.useDosages()[column] = (char) unitsOf(calls[column]);
        chances[column] = (char) (calls[column] >>> CallsByRow.CHANCE_SHIFT);
      } else {
        into.setCopies(column, unitsOf(calls[column]) / Piece.UNITS_PER_COPY);
      }
      if (calls[column] == MISSING) {
        into.setMissing(column);
      } else if ((calls[column] & HAPLOID) != 0) {
        into.setHaploid(column);
      }
    }
  }

  private static long unitsIn(int[] calls) {
    return Arrays.stream(calls).mapToLong(Spellings::unitsOf).sum();
  }

  private static int unitsOf(int call) {
    return call == MISSING ? 0 : call & (HAPLOID - 1);
  }
}
