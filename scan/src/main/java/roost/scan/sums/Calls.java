package roost.scan.sums;

import java.util.BitSet;

/**
 * One variant's genotypes, by slot and in the order of the slots.
 *
 * @param lists the sample lists that have the variant
 * @param missing their slots that have no call
 * @param units how much of the counted allele each carrier has
 * @param countsRef whether REF is counted, as the rarer allele
 */
@SuppressWarnings("ArrayRecordComponent")
public record Calls(BitSet lists, int[] missing, int[] carriers, char[] units, boolean countsRef) {
  /** The heap that it takes in a block, which also holds its lists by slot. */
  public long bytes() {
    return lists.size() / Byte.SIZE + 8L * missing.length + 10L * carriers.length;
  }
}
