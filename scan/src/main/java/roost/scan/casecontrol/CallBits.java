package roost.scan.casecontrol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import roost.scan.sums.Listed;

/** Who is called at each of a few variants, as a bit for each, so that one look-up serves all. */
final class CallBits {
  static final int VARIANTS = Integer.SIZE;

  private final Samples samples;
  private final int[] uncalled;
  private int[] presentByKind = {};
  private long version;

  CallBits(Samples samples) {
    this.samples = samples;
    uncalled = new int[samples.slots];
  }

  void set(List<Genotype> variants) {
    version++;
    Arrays.fill(uncalled, 0);
    BitSet[] lists = new BitSet[variants.size()];
    for (int variant = 0; variant < lists.length; variant++) {
      lists[variant] = variants.get(variant).calls.lists();
      Listed missing = variants.get(variant).calls.missing();
      int[] slots = missing.slots();
      for (int i = missing.from(); i < missing.to(); i++) {
        uncalled[slots[i]] |= 1 << variant;
      }
    }
    presentByKind = samples.presence(lists);
  }

  boolean isPresent(int slot, int bit) {
    return (presentByKind[samples.kindOfSlot[slot]] & bit) != 0;
  }

  boolean isCalled(int slot, int bit) {
    return isPresent(slot, bit) && (uncalled[slot] & bit) == 0;
  }

  void mark(Members members) {
    if (members.markedFor < 0) {
      for (int i = 0; i < members.count; i++) {
        members.kinds[i] = samples.kindOfSlot[members.slots[i]];
      }
    }
    if (members.markedFor != version) {
      members.markedFor = version;
      for (int i = 0; i < members.count; i++) {
        members.present[i] = presentByKind[members.kinds[i]];
        members.uncalled[i] = uncalled[members.slots[i]];
      }
    }
  }
}
