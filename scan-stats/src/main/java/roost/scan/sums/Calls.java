package roost.scan.sums;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One variant's genotypes. It covers the slots of its spans, or without spans those of its lists.
 *
 * @param lists the sample lists that have the variant
 * @param called how many calls those have
 * @param missing the covered slots that have no call
 * @param countsRef whether the carriers are those of REF, as the rarer allele
 */
public record Calls(
    BitSet lists,
    @Nullable Spans spans,
    int called,
    Listed missing,
    Carriers carriers,
    boolean countsRef) {
  public BitSet calledSlots(SampleLists all) {
    BitSet called = spans == null ? all.slotsOf(lists) : spans.slots();
    called.andNot(missing.toBits());
    return called;
  }

  /** The heap that it takes in a block, whose sums copy the bounds. */
  public long bytes() {
    long bounds = spans == null ? 0 : (long) Integer.BYTES * spans.bounds().length;
    return lists.size() / Byte.SIZE + missing.bytes() + 2 * bounds + carriers.bytes();
  }
}
