package roost.scan.genes;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import roost.api.Bytes;
import roost.scan.rows.WholeCalls.Joined;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/**
 * One variant of one set, as it is shuffled.
 *
 * @param listedAs the hashes of its names in the set
 * @param misplaced its IDs that spell another position
 * @param calls without their carriers if it is in no row, and only shows who was sequenced
 */
record Member(List<Long> listedAs, List<String> misplaced, int category, Joined calls) {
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
        listedAs,
        misplaced,
        category,
        new Joined(calls.lists(), calls.missing(), new int[0], new byte[0], 0));
  }

  void write(ByteWriter out) {
    out.putVarint(listedAs.size());
    listedAs.forEach(out::putLong);
    out.putVarint(misplaced.size());
    misplaced.forEach(id -> out.putSized(Names.bytes(id)));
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
    List<Long> listedAs = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      listedAs.add(in.getLong());
    }
    List<String> misplaced = new ArrayList<>();
    for (int left = in.getCount(); left > 0; left--) {
      byte[] id = in.getSized(new Bytes()).copy();
      misplaced.add(Names.raw(id, 0, id.length));
    }
    return new Member(
        listedAs,
        misplaced,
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
