package roost.scan.join;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import roost.api.Bytes;
import roost.scan.join.Locus.Listing;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/**
 * Judges the batches of one person. If each was called alone, each has sites of its own, and mostly
 * those where it has a variant. Arrays and joint calls give many people the same sites.
 */
final class LoneSamples {
  private static final int FEWEST_VARIANTS = 20;

  /** By slot, the sum of the hashes of its positions. */
  private final long[] sites = new long[Batches.SLOTS];

  private long variants;
  private long carriers;
  private long references;
  private long listed;

  /** Takes a joined variant. The first batches stand for all. */
  void add(Bytes key, List<Listing> records, Locus locus, Batches batches) {
    long hash = 0;
    for (Listing record : records) {
      if (batches.samples(record.list()) == 1
          && record.isCertain()
          && record.batch() < Batches.SLOTS) {
        if (hash == 0) {
          hash = Names.hash(Names.raw(key.array(), key.offset(), key.offset() + key.length())) | 1;
          variants++;
        }
        Frequency call = locus.frequencyOf(record);
        carriers += call.share() > 0.25 ? 1 : 0;
        references += call.share() <= 0.25 ? 1 : 0;
        sites[record.slot()] += hash;
        listed++;
      }
    }
  }

  void write(ByteWriter out) {
    out.putVarint(variants).putVarint(carriers).putVarint(references).putVarint(listed);
    int[] slots = IntStream.range(0, sites.length).filter(slot -> sites[slot] != 0).toArray();
    out.putVarint(slots.length);
    for (int slot : slots) {
      out.putVarint(slot).putLong(sites[slot]);
    }
  }

  void addWritten(ByteReader in) {
    variants += in.getVarint();
    carriers += in.getVarint();
    references += in.getVarint();
    listed += in.getVarint();
    for (int left = in.getCount(); left > 0; left--) {
      sites[in.getCount()] += in.getLong();
    }
  }

  boolean wereCalledAlone() {
    long[] people = Arrays.stream(sites).filter(sum -> sum != 0).toArray();
    return variants >= FEWEST_VARIANTS
        && listed < 0.8 * variants * people.length
        && 2 * Arrays.stream(people).distinct().count() > people.length
        && carriers > 1.5 * references;
  }
}
