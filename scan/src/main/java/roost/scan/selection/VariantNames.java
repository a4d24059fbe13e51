package roost.scan.selection;

import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.shuffle.LocusKey;
import roost.scan.shuffle.SpeltPlace;
import roost.scan.text.ByteWriter;
import roost.scan.text.Contigs;
import roost.scan.text.Names;
import roost.scan.vcf.Variant;

/** A user names a variant by its ID, or as CONTIG:POS:REF:ALT. All text is {@link Names raw}. */
public final class VariantNames {

  private static final Set<String> AUTOSOMES =
      IntStream.range(1, Contigs.X).mapToObj(Integer::toString).collect(Collectors.toSet());

  private VariantNames() {}

  /** The same text for all spellings of a place. Any other name is left as it is. */
  public static String usual(String name) {
    String place = placeIn(name);
    return place == null ? name : place;
  }

  /** The place as a scan prints it, or null for another name. */
  public static @Nullable String placeIn(String name) {
    SpeltPlace spelt = SpeltPlace.in(name);
    if (spelt == null) {
      return null;
    }
    int start = name.startsWith("chr") ? "chr".length() : 0;
    if (isPlainSnp(name, spelt, start)) {
      return name.substring(start);
    }
    return shortest(spelt).toString();
  }

  static SpeltPlace shortest(SpeltPlace spelt) {
    Variant variant =
        Variant.shortest(
            spelt.position(),
            spelt.ref().toUpperCase(Locale.ROOT),
            spelt.alt().toUpperCase(Locale.ROOT));
    return place(
        LocusKey.encode(Names.bytes(spelt.contig()), variant.position(), new ByteWriter()),
        raw(variant.ref()),
        raw(variant.alt()));
  }

  /** Whether it is as a scan prints it, past any "chr". Most of millions are so. */
  private static boolean isPlainSnp(String name, SpeltPlace spelt, int start) {
    return spelt.ref().length() + spelt.alt().length() == 2
        && AUTOSOMES.contains(spelt.contig().substring(start))
        && name.charAt(spelt.contig().length() + 1) != '0'
        && Character.isUpperCase(spelt.ref().charAt(0))
        && Character.isUpperCase(spelt.alt().charAt(0));
  }

  /** Such a variant has no carrier, so it makes no name ambiguous. */
  public static boolean hasNoAlt(String place) {
    return place.endsWith(":.");
  }

  static SpeltPlace place(Bytes key, String ref, String alt) {
    String position = raw(LocusKey.print(key, ':', new ByteWriter()).view());
    int colon = position.lastIndexOf(':');
    return new SpeltPlace(
        position.substring(0, colon),
        Long.parseLong(position.substring(colon + 1)),
        ref.toUpperCase(Locale.ROOT),
        alt.toUpperCase(Locale.ROOT));
  }

  private static String raw(Bytes bytes) {
    return Names.raw(bytes.array(), bytes.offset(), bytes.offset() + bytes.length());
  }
}
