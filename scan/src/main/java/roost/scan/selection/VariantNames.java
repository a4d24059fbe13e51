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
import roost.scan.shuffle.SpeltPlace;
import roost.scan.shuffle.VariantId;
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

  /** Those of a variant's {@link #of names} that spell another position, as after a liftover. */
  public static List<String> misplaced(List<String> names) {
    return names.stream()
        .skip(1)
        .filter(id -> spellsAnotherPosition(id, names.getFirst()))
        .toList();
  }

  private static boolean spellsAnotherPosition(String id, String place) {
    SpeltPlace spelt = SpeltPlace.in(id);
    SpeltPlace own = SpeltPlace.in(place);
    return spelt != null && (own == null || !spelt.isAt(own));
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
