package roost.scan.genes;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.selection.Name;
import roost.scan.selection.Name.Allele;
import roost.scan.selection.Neighbourhoods;
import roost.scan.selection.Regions;
import roost.scan.selection.VariantNames;
import roost.scan.shuffle.LocusKey;
import roost.scan.table.Predictions;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/** Which variants each set lists, and their categories in it. Immutable. */
public final class Definitions {
  /** A variant's part in one set. */
  static final class Membership {
    final List<Name> listedAs = new ArrayList<>();
    final List<Name> annotatedAs = new ArrayList<>();
    int category = NameIndex.NOT_ANNOTATED;
    private boolean disputed;

    /** The one that the set's names give, or else the annotations', or else the rarer. */
    Allele allele() {
      return givenBy(listedAs).or(() -> givenBy(annotatedAs)).orElse(Allele.RARER);
    }

    private static Optional<Allele> givenBy(List<Name> names) {
      List<Allele> given =
          names.stream().map(Name::allele).filter(each -> each != Allele.RARER).distinct().toList();
      return given.size() == 1 ? Optional.of(given.getFirst()) : Optional.empty();
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Listed(int number, String name, byte[] place, int names) {}

  private static final int OUTSIDE_REGIONS = -1;

  /** A set costs about as much as so many variants, beside its own. */
  private static final int WORK_PER_SET = 20;

  /** The index may take this share of the heap. While it grows, it takes two thirds more. */
  private static final int HEAP_SHARE = 4;

  private final long heap = Runtime.getRuntime().maxMemory();
  private final GeneOptions options;
  private final Masks masks;
  private final NameIndex index = new NameIndex();
  private final Map<String, Integer> numbers = new HashMap<>();
  private final List<Listed> sets = new ArrayList<>();
  private final Map<String, Integer> categoryNumbers = new HashMap<>();
  private final BitSet categoriesSeen = new BitSet();
  private final Neighbourhoods neighbourhoods = new Neighbourhoods();
  private final byte[][] keys;
  private long names;
  private long strayAnnotations;

  /** Reads and checks the three files, once on each machine. */
  public static Definitions of(TaskContext context, GeneOptions options, List<String> regions)
      throws IOException {
    Masks masks = Masks.of(context, options);
    return context.shared(
        Definitions.class, () -> new Definitions(context, options, masks, new Regions(regions)));
  }

  private Definitions(TaskContext context, GeneOptions options, Masks masks, Regions regions)
      throws IOException {
    this.options = options;
    this.masks = masks;
    Lines setLines =
        new Lines(context, options.sets(), "SET CHROM POS VARIANT,VARIANT").endingWithList();
    setLines.read(
        words -> Lines.items(words.get(3)).stream().mapToLong(Definitions::hashOf).toArray(),
        (words, variants) -> addSet(words, variants, regions, setLines));
    if (sets.isEmpty()) {
      throw new BadInputException(
          options.sets()
              + (numbers.isEmpty()
                  ? " has no set. Give each on a line, as 'SET CHROM POS VARIANT,VARIANT'."
                  : " has no set whose CHROM and POS are in --region."));
    }
    Lines annotations = new Lines(context, options.annotations(), "VARIANT SET CATEGORY");
    annotations.read(
        words -> new long[] {hashOf(words.get(0))},
        (words, variant) -> annotate(words, variant[0], annotations));
    keys = keys();
  }

  private void addSet(List<String> words, long[] variants, Regions regions, Lines lines)
      throws BadInputException {
    String name = words.get(0);
    if (!words.get(2).matches("[0-9]{1,12}")) {
      throw lines.error(
          "'%s' is no position. Give SET, CHROM, POS and the variants, with no header"
              .formatted(Names.shown(words.get(2))));
    }
    Bytes place =
        LocusKey.encode(Names.bytes(words.get(1)), Long.parseLong(words.get(2)), new ByteWriter());
    boolean wanted = regions.contain(place);
    if (numbers.put(name, wanted ? sets.size() : OUTSIDE_REGIONS) != null) {
      throw lines.error(
          "set %s is defined again. Remove or rename one".formatted(Names.shown(name)));
    }
    if (wanted && !regions.areEverywhere()) {
      Lines.items(words.get(3)).forEach(neighbourhoods::add);
    }
    if (wanted) {
      int listed = 0;
      for (long variant : variants) {
        listed += index.list(variant, sets.size()) ? 1 : 0;
        checkRoom(lines);
      }
      names += listed;
      sets.add(new Listed(sets.size(), name, place.copy(), listed));
    }
  }

  private void annotate(List<String> words, long variant, Lines lines) throws BadInputException {
    int category = categoryNumbers.computeIfAbsent(words.get(2), masks::numberOf);
    categoriesSeen.set(category);
    Integer set = numbers.get(words.get(1));
    if (set == null) {
      strayAnnotations++;
    } else if (set != OUTSIDE_REGIONS && !index.annotate(variant, set, category)) {
      throw lines.error(
          "variant %s is annotated again for set %s. Keep only its most severe category"
              .formatted(Names.shown(words.get(0)), Names.shown(words.get(1))));
    }
    checkRoom(lines);
  }

  private static long hashOf(String name) {
    return Names.hash(VariantNames.usual(name));
  }

  private void checkRoom(Lines lines) throws BadInputException {
    if (sets.size() >= NameIndex.MOST_SETS
        || (long) NameIndex.BYTES_PER_SLOT * index.slots() * HEAP_SHARE > heap) {
      throw lines.error(
          "no more sets and variants fit in a worker's memory. Test some contigs at a time with --region, or give the workers more --memory");
    }
  }

  private byte[][] keys() {
    List<Listed> ordered = new ArrayList<>(sets);
    ordered.sort(
        Comparator.comparing(Listed::place, Arrays::compareUnsigned).thenComparing(Listed::name));
    byte[][] made = new byte[sets.size()][];
    double work = names + (double) WORK_PER_SET * sets.size();
    double before = 0;
    for (int rank = 0; rank < made.length; rank++) {
      Listed set = ordered.get(rank);
      Bytes place = Bytes.of(set.place());
      ByteWriter cells = LocusKey.print(place, '\t', new ByteWriter());
      cells.put('\t').put(Names.bytes(set.name()));
      made[set.number()] =
          SetKey.of(before / work, rank, LocusKey.place(place).chromosome(), cells.view());
      before += set.names() + WORK_PER_SET;
    }
    return made;
  }

  /** The sets that list or annotate a variant by any of its names. */
  SortedMap<Integer, Membership> setsOf(List<Name> variant) throws BadInputException {
    SortedMap<Integer, Membership> found = lookUp(variant);
    for (Map.Entry<Integer, Membership> part : found.entrySet()) {
      if (part.getValue().disputed) {
        List<Name> sure =
            variant.stream()
                .filter(name -> variant.stream().noneMatch(id -> id.overrules(name)))
                .toList();
        part.setValue(lookUp(sure).getOrDefault(part.getKey(), part.getValue()));
      }
      if (part.getValue().disputed && !part.getValue().listedAs.isEmpty()) {
        throw new BadInputException(
            "%s gives one variant two categories in set %s, as %s. Keep one of those lines."
                .formatted(
                    options.annotations(),
                    Names.shown(sets.get(part.getKey()).name()),
                    Names.shown(
                        part.getValue().annotatedAs.stream()
                            .map(Name::text)
                            .sorted()
                            .collect(joining(" and ")))));
      }
    }
    return found;
  }

  private SortedMap<Integer, Membership> lookUp(List<Name> variant) {
    SortedMap<Integer, Membership> found = new TreeMap<>();
    for (Name name : variant) {
      long hash = Names.hash(name.text());
      index.find(
          hash,
          (set, listed, category) -> {
            Membership part = found.computeIfAbsent(set, _ -> new Membership());
            if (listed) {
              part.listedAs.add(name);
            }
            if (category != NameIndex.NOT_ANNOTATED) {
              part.disputed |=
                  part.category != NameIndex.NOT_ANNOTATED && part.category != category;
              part.category = category;
              part.annotatedAs.add(name);
            }
          });
    }
    return found;
  }

  /** Where the variants of the sets that --region chose are. */
  public Neighbourhoods neighbourhoods() {
    return neighbourhoods;
  }

  IntStream contigs() {
    return sets.stream().mapToInt(set -> LocusKey.place(Bytes.of(set.place())).chromosome());
  }

  /** Refuses a set whose CHROM would get it predictions that hold its own effect. */
  public void checkContigsForPredictions() throws BadInputException {
    for (Listed set : sets) {
      Predictions.refuseIfAutosome(LocusKey.place(Bytes.of(set.place())).other());
    }
  }

  Masks masks() {
    return masks;
  }

  Bytes keyOf(int set) {
    return Bytes.of(keys[set]);
  }

  public int sets() {
    return sets.size();
  }

  /** Of all sets together. */
  public long names() {
    return names;
  }

  /** The annotations of sets that are not defined. */
  public long strayAnnotations() {
    return strayAnnotations;
  }

  /** Those that a mask names and no annotation has, which may be misspelt. */
  public List<String> categoriesWithoutVariants() {
    return masks.categories().entrySet().stream()
        .filter(each -> !categoriesSeen.get(each.getValue()))
        .map(each -> Names.shown(each.getKey()))
        .filter(name -> !name.equalsIgnoreCase(Masks.NO_CATEGORY))
        .sorted()
        .toList();
  }

  /** Whether some set lists a name. */
  boolean lists(String name) {
    boolean[] found = {false};
    index.find(Names.hash(name), (_, listed, _) -> found[0] |= listed);
    return found[0];
  }
}
