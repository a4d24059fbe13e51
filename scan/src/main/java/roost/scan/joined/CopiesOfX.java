package roost.scan.joined;

import static roost.scan.rows.WholeCalls.NO_CALL;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import roost.api.Bytes;
import roost.scan.genotype.Units;
import roost.scan.ploidy.Zone;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Puts a scan's account of X in the terms of a .pgen, which has no haploid calls. PLINK takes men
 * as haploid on the contig X, and not on PAR1 and PAR2. No contig may be split.
 */
final class CopiesOfX {
  /** It outweighs all that calls only suggest. */
  private static final long SURE = 1L << 32;

  /** By position near either end: how far the variants there say that men have two copies. */
  private final NavigableMap<Long, Long> votes = new TreeMap<>();

  // The slots with such a call where men have one copy.
  private final BitSet haploid = new BitSet();
  private final BitSet diploid = new BitSet();

  /** The ends of what is written as X, which are not part of it. */
  record Bounds(long lastOfFirst, long firstOfSecond) {
    String contigAt(long position) {
      return position <= lastOfFirst ? "PAR1" : position >= firstOfSecond ? "PAR2" : "X";
    }
  }

  /** Takes a variant on X, as {@link Form.Writer#write} does. */
  void add(long position, Zone zone, char[] units, int slots, BitSet haploids) {
    if (zone == Zone.X) {
      haploid.or(haploids);
      for (int slot = 0; slot < slots; slot++) {
        if (units[slot] != NO_CALL && !haploids.get(slot)) {
          diploid.set(slot);
        }
      }
    } else if (Zone.isNearAnEndOfX(position)) {
      votes.merge(position, zone == Zone.PSEUDOAUTOSOMAL ? SURE : vote(units, haploids), Long::sum);
    }
  }

  /** Men who all have one allele pass for haploid anywhere. */
  private static long vote(char[] units, BitSet haploids) {
    long kinds = haploids.stream().map(slot -> Units.nearestCopies(units[slot])).distinct().count();
    return kinds == 0 ? 1 : kinds == 1 ? 0 : -1;
  }

  boolean isAlwaysHaploid(int slot) {
    return haploid.get(slot) && !diploid.get(slot);
  }

  /**
   * Those that most variants agree with.
   *
   * @param anyMen without any, calls say nothing
   */
  Bounds bounds(boolean anyMen) {
    return new Bounds(
        best(votes.headMap(Zone.LATEST_END_OF_FIRST, true), -1, anyMen),
        best(
            votes.tailMap(Zone.LATEST_END_OF_FIRST, false).descendingMap(),
            Long.MAX_VALUE,
            anyMen));
  }

  private static long best(Map<Long, Long> inwards, long none, boolean anyMen) {
    long best = none;
    long sinceBest = 0;
    for (Map.Entry<Long, Long> vote : inwards.entrySet()) {
      sinceBest += vote.getValue();
      if (sinceBest > (anyMen ? 0 : SURE / 2)) {
        best = vote.getKey();
        sinceBest = 0;
      }
    }
    return best;
  }

  void write(ByteWriter out) {
    out.putSized(Bytes.of(haploid.toByteArray())).putSized(Bytes.of(diploid.toByteArray()));
    out.putVarint(votes.size());
    votes.forEach((position, vote) -> out.putLong(position).putLong(vote));
  }

  void addWritten(ByteReader in) {
    haploid.or(Contents.bitsIn(in));
    diploid.or(Contents.bitsIn(in));
    for (int left = in.getCount(); left > 0; left--) {
      votes.merge(in.getLong(), in.getLong(), Long::sum);
    }
  }
}
