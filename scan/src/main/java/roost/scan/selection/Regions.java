package roost.scan.selection;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import roost.api.Bytes;
import roost.api.KeyRange;
import roost.scan.shuffle.LocusKey;
import roost.scan.text.ByteWriter;
import roost.scan.text.RegionText;

/** The positions that --region asks for. It is asked about keys in their order. */
public final class Regions {
  /** Only neighbouring SNPs show that a batch's A/T or C/G SNP is on the other strand. */
  private static final long FEWEST_POSITIONS_READ = 30_000;

  private final List<RegionText.Region> regions;
  private final List<KeyRange<byte[]>> ascending;
  private int passed;

  public Regions(List<String> texts) {
    regions = texts.stream().map(RegionText::parse).toList();
    ascending =
        regions.stream()
            .map(region -> keysOf(region, 0))
            .sorted(Comparator.comparing(KeyRange::from, Arrays::compareUnsigned))
            .toList();
  }

  /** These include some around a narrow region. */
  public List<KeyRange<Bytes>> keysToRead() {
    return regions.stream()
        .map(region -> keysOf(region, FEWEST_POSITIONS_READ))
        .map(keys -> new KeyRange<>(Bytes.of(keys.from()), Bytes.of(keys.to())))
        .toList();
  }

  private static KeyRange<byte[]> keysOf(RegionText.Region region, long leastWidth) {
    long flank = Math.max(0, leastWidth - (region.to() - region.from())) / 2;
    // No flank reaches POS 0, where there may be thousands of probes.
    long from = Math.max(region.from() - flank, Math.min(region.from(), 1));
    byte[] last = key(region.contig(), region.to() + flank);
    return new KeyRange<>(key(region.contig(), from), Arrays.copyOf(last, last.length + 1));
  }

  private static byte[] key(String contig, long position) {
    return LocusKey.encode(
            Bytes.of(contig), Math.min(position, LocusKey.MAX_POSITION), new ByteWriter())
        .copy();
  }

  public boolean areEverywhere() {
    return ascending.isEmpty();
  }

  public boolean contain(Bytes key) {
    while (passed < ascending.size() && LocusKey.compare(key, ascending.get(passed).to()) >= 0) {
      passed++;
    }
    return areEverywhere()
        || (passed < ascending.size() && LocusKey.compare(key, ascending.get(passed).from()) >= 0);
  }
}
