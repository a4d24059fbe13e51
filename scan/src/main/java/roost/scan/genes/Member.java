package roost.scan.genes;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.rows.WholeCalls.Joined;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * One variant of one set, as it is shuffled.
 *
 * @param leftOut why it is in no row, if the first stage knows that
 * @param calls without their carriers if it is in no row, and only shows who was sequenced
 */
record Member(Naming naming, @Nullable GeneCount leftOut, int category, Joined calls) {
  static Member withoutCalls(Naming naming, @Nullable GeneCount reason) {
    return new Member(
        naming,
        reason,
        Masks.UNUSED,
        new Joined(new BitSet(), new int[0], new int[0], new byte[0], 0));
  }

  /** For one that is in no row. */
  GeneCount reason() {
    if (leftOut != null) {
      return leftOut;
    }
    if (category == Masks.UNUSED) {
      return GeneCount.IN_NO_MASK;
    }
    return calls.carriers().length == 0 ? GeneCount.UNCARRIED : GeneCount.TOO_COMMON;
  }

  /** Σg. */
  long copies() {
    long sum = 0;
    for (byte own : calls.copies()) {
      sum += own;
    }
    return sum;
  }

  BitSet rowsAmong(int samples, Masks masks) {
    return masks.rowsOf(category, calls.alleles() == 1, (double) copies() / (2.0 * samples));
  }

  Member withoutCarriers() {
    return new Member(
        naming,
        reason(),
        category,
        new Joined(calls.lists(), calls.missing(), new int[0], new byte[0], 0));
  }

  void write(ByteWriter out) {
    naming.write(out);
    out.putVarint(leftOut == null ? 0 : 1 + GeneCount.REASONS.indexOf(leftOut));
    out.putVarint(category).putSized(Bytes.of(calls.lists().toByteArray()));
    writeSlots(calls.missing(), out);
    writeSlots(calls.carriers(), out);
    out.putSized(Bytes.of(calls.copies())).putVarint(calls.alleles());
  }

  private static void writeSlots(int[] slots, ByteWriter out) {
    out.putVarint(slots.length);
    int last = 0;
    for (int slot : slots) {
      out.putVarint(slot - last);
      last = slot;
    }
  }

  static Member read(Bytes value) {
    ByteReader in = new ByteReader().open(value);
    Naming naming = Naming.read(in);
    int reason = in.getCount();
    return new Member(
        naming,
        reason == 0 ? null : GeneCount.REASONS.get(reason - 1),
        in.getCount(),
        new Joined(
            BitSet.valueOf(in.getSized(new Bytes()).copy()),
            readSlots(in),
            readSlots(in),
            in.getSized(new Bytes()).copy(),
            in.getCount()));
  }

  private static int[] readSlots(ByteReader in) {
    int[] slots = new int[in.getCount()];
    for (int i = 0, last = 0; i < slots.length; i++) {
      last += in.getCount();
      slots[i] = last;
    }
    return slots;
  }
}
