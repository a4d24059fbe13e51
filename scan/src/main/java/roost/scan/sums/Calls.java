package roost.scan.sums;

import java.util.BitSet;

/**
 * One variant's genotypes.
 *
 * @param lists the sample lists that have the variant
 * @param missing their slots that have no call
 * @param countsRef whether the carriers are those of REF, as the rarer allele
 */
public record Calls(BitSet lists, Listed missing, Carriers carriers, boolean countsRef) {
  public BitSet calledSlots(SampleLists all) {
    BitSet called = all.slotsOf(lists);
    for (int i = missing.from(); i < missing.to(); i++) {
      called.clear(missing.slots()[i]);
    }
    return called;
  }

  /** The heap that it takes in a block, whose sums copy the uncalled slots. */
  public long bytes() {
    return lists.size() / Byte.SIZE + 2 * missing.bytes() + carriers.bytes();
  }
}
