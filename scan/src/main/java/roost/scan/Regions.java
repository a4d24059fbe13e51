package roost.scan;

import java.util.ArrayList;
import java.util.List;
import roost.api.Bytes;
import roost.scan.shuffle.LocusKey;
import roost.scan.text.ByteWriter;
import roost.scan.text.RegionText;

/** The positions that --region asks for. It is asked about keys in their order. */
final class Regions {
  private static final class Range {
    private final byte[] first;
    private final byte[] last;

    Range(String contig, long from, long to) {
      first = LocusKey.encode(Bytes.of(contig), from, new ByteWriter()).copy();
      last = LocusKey.encode(Bytes.of(contig), to, new ByteWriter()).copy();
    }
  }

  private final List<Range> ranges = new ArrayList<>();
  private int passed;

  private Regions() {}

  static Regions parse(List<String> texts) {
    Regions regions = new Regions();
    texts.forEach(text -> regions.ranges.add(range(text)));
    regions.ranges.sort((a, b) -> LocusKey.compare(Bytes.of(a.first), b.first));
    return regions;
  }

  private static Range range(String text) {
    RegionText.Region region = RegionText.parse(text);
    return new Range(
        region.contig(),
        Math.min(region.from(), LocusKey.MAX_POSITION),
        Math.min(region.to(), LocusKey.MAX_POSITION));
  }

  boolean contain(Bytes key) {
    while (passed < ranges.size() && LocusKey.compare(key, ranges.get(passed).last) > 0) {
      passed++;
    }
    return ranges.isEmpty()
        || (passed < ranges.size() && LocusKey.compare(key, ranges.get(passed).first) >= 0);
  }
}
