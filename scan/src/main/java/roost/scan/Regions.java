package roost.scan;

import java.util.Arrays;
import java.util.List;
import roost.api.Bytes;
import roost.api.KeyRange;
import roost.scan.shuffle.LocusKey;
import roost.scan.text.ByteWriter;
import roost.scan.text.RegionText;

/** The keys that --region asks for. */
final class Regions {
  private Regions() {}

  static List<KeyRange<Bytes>> parse(List<String> texts) {
    return texts.stream().map(RegionText::parse).map(Regions::keysOf).toList();
  }

  private static KeyRange<Bytes> keysOf(RegionText.Region region) {
    byte[] last = key(region.contig(), region.to());
    byte[] justAfter = Arrays.copyOf(last, last.length + 1);
    return new KeyRange<>(Bytes.of(key(region.contig(), region.from())), Bytes.of(justAfter));
  }

  private static byte[] key(String contig, long position) {
    return LocusKey.encode(
            Bytes.of(contig), Math.min(position, LocusKey.MAX_POSITION), new ByteWriter())
        .copy();
  }
}
