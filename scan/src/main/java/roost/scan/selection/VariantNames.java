package roost.scan.selection;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.shuffle.LocusKey;
import roost.scan.shuffle.VariantId;
import roost.scan.text.ByteWriter;
import roost.scan.text.Contigs;
import roost.scan.text.Names;
import roost.scan.vcf.Variant;

/** A user names a variant by its ID, or as CONTIG:POS:REF:ALT. All text is {@link Names raw}. */
public final class VariantNames {
  private static final int MOST_DIGITS = 12;

  private static final Set<String> AUTOSOMES =
      IntStream.range(1, Contigs.X).mapToObj(Integer::toString).collect(Collectors.toSet());

  private VariantNames() {}

  /** The same text for all spellings of a place. Any other name is left as it is. */
  public static String usual(String name) {
    String place = placeIn(name);
    return place == null ? name : place;
  }

  /**
   * The place as a scan prints it, or null for another name. A contig's name may hold colons, and
   * so may a symbolic ALT.
   */
  public static @Nullable String placeIn(String name) {
    for (int colon = name.indexOf(':', 1); colon > 0; colon = name.indexOf(':', colon + 1)) {
      int second = endOfRun(name, colon + 1, '0', '9');
      int third = endOfRun(name, second + 1, 'A', 'z');
      if (second > colon && second - colon - 1 <= MOST_DIGITS && third > 0) {
        if (isPlainSnp(name, colon, second)) {
          return name.startsWith("chr") ? name.substring("chr".length()) : name;
        }
        Variant variant =
            Variant.shortest(
                Long.parseLong(name, colon + 1, second, 10),
                name.substring(second + 1, third).toUpperCase(Locale.ROOT),
                name.substring(third + 1).toUpperCase(Locale.ROOT));
        Bytes contig = Names.bytes(name.substring(0, colon));
        return place(
            LocusKey.encode(contig, variant.position(), new ByteWriter()),
            raw(variant.ref()),
            raw(variant.alt()));
      }
    }
    return null;
  }

  /** Whether only a "chr" may keep it from being as a scan prints it. Most of millions are so. */
  private static boolean isPlainSnp(String name, int colon, int second) {
    int start = name.startsWith("chr") ? "chr".length() : 0;
    return name.length() == second + ":A:C".length()
        && AUTOSOMES.contains(name.substring(start, colon))
        && name.charAt(colon + 1) != '0'
        && Character.isUpperCase(name.charAt(second + 1))
        && Character.isUpperCase(name.charAt(second + 3));
  }

  /** Those of a variant's {@link #of names} that spell another position, as after a liftover. */
  public static List<String> misplaced(List<String> names) {
    return names.stream()
        .skip(1)
        .filter(id -> placeIn(id) != null && !positionOf(id).equals(positionOf(names.getFirst())))
        .toList();
  }

  private static String positionOf(String place) {
    return place.replaceFirst("(:[0-9]+):[A-Z]+:.*", "$1");
  }

  /** Where a colon ends some characters of a range and more follows, or else −1. */
  private static int endOfRun(String text, int from, char least, char most) {
    int at = from;
    while (at < text.length() && text.charAt(at) >= least && text.charAt(at) <= most) {
      at++;
    }
    return at > from && at + 1 < text.length() && text.charAt(at) == ':' ? at : -1;
  }

  static String place(Bytes key, String ref, String alt) {
    return place(raw(LocusKey.print(key, ':', new ByteWriter()).view()), ref, alt);
  }

  private static String place(String position, String ref, String alt) {
    return position + ":" + ref.toUpperCase(Locale.ROOT) + ":" + alt.toUpperCase(Locale.ROOT);
  }

  /**
   * The {@link #usual} names of a variant, its place first.
   *
   * @param site its printed cells from CHROM to ALT, or further
   */
  public static List<String> of(Bytes site) {
    String[] cells = raw(site).split("\t", -1);
    List<String> names = new ArrayList<>();
    names.add(place(cells[0] + ":" + cells[1], cells[3], cells[4]));
    String id = cells[2];
    if (!id.equals(VariantId.NONE)) {
      addOnce(usual(id), names);
    }
    if (id.contains(";") || id.contains(",")) {
      VariantId.names(id).forEach(name -> addOnce(usual(name), names));
    }
    return names;
  }

  private static void addOnce(String name, List<String> names) {
    if (!names.contains(name)) {
      names.add(name);
    }
  }

  private static String raw(Bytes bytes) {
    return Names.raw(bytes.array(), bytes.offset(), bytes.offset() + bytes.length());
  }
}
