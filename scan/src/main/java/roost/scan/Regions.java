package roost.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.api.Bytes;
import roost.scan.shuffle.LocusKey;
import roost.scan.text.ByteWriter;

/** The positions that --region asks for. It is asked about keys in their order. */
final class Regions {
  /** A contig's own name may have colons, as HLA-A*01:01 does. */
  private static final Pattern STRETCH =
      Pattern.compile("(.+):(\\d[\\d,]{0,16})-(\\d[\\d,]{0,16})");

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
    Matcher stretch = STRETCH.matcher(text);
    if (stretch.matches()) {
      long from = Long.parseLong(stretch.group(2).replace(",", ""));
      long to = Math.min(Long.parseLong(stretch.group(3).replace(",", "")), LocusKey.MAX_POSITION);
      if (from <= to) {
        return new Range(stretch.group(1), from, to);
      }
    } else if (!text.isEmpty() && !text.contains(",") && !isHumanContigAndMore(text)) {
      return new Range(text, 0, LocusKey.MAX_POSITION);
    }
    throw new IllegalArgumentException(
        "--region '%s' is not CONTIG or CONTIG:FROM-TO, with FROM at most TO. For several, repeat the option."
            .formatted(text));
  }

  private static boolean isHumanContigAndMore(String text) {
    return text.contains(":") && LocusKey.isHumanContig(text.substring(0, text.indexOf(':')));
  }

  boolean contain(Bytes key) {
    while (passed < ranges.size() && LocusKey.compare(key, ranges.get(passed).last) > 0) {
      passed++;
    }
    return ranges.isEmpty()
        || (passed < ranges.size() && LocusKey.compare(key, ranges.get(passed).first) >= 0);
  }
}
