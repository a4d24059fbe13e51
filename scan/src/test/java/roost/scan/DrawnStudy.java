package roost.scan;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A made-up study of some clinics, which differ in their phenotypes, kits and depths, and which no
 * covariate marks. Each phenotype has one true gene, and all other genes are null.
 */
final class DrawnStudy {
  enum Trait {
    NORMAL,
    LOG_NORMAL,
    COMMON_DISEASE,
    RARE_DISEASE;

    boolean isDisease() {
      return this == COMMON_DISEASE || this == RARE_DISEASE;
    }
  }

  /** Who carries a gene's variants. */
  enum Linkage {
    NONE,
    /** Five people carry most of them. */
    HAPLOTYPE,
    /** All lie among the same few people. */
    STRETCH
  }

  /**
   * @param share of the samples, beside the others' shares
   * @param sites the share of the variants that its kit has
   * @param missing the share of its calls that fail
   * @param risk what it adds to a mean or to log odds
   * @param spread that of its linear phenotypes
   */
  record Clinic(double share, double sites, double missing, double risk, double spread) {}

  /**
   * A smaller ancestry, which a covariate marks. The clinics' risks hold only for its people.
   *
   * @param share of the samples, or 0 for none
   * @param variants the share of the null variants that only its people carry
   * @param byComponent whether that covariate is a number, and no category
   */
  record Ancestry(double share, double variants, boolean byComponent) {
    static final Ancestry NONE = new Ancestry(0, 0, false);

    static Ancestry drawn(Random random) {
      return new Ancestry(
          Design.pick(random, 0.05, 0.2, 0.5), Design.pick(random, 0.5, 1.0), random.nextBoolean());
    }
  }

  /**
   * @param batch the samples that are called together, but at the end of a clinic
   * @param growth how many more that is in each further clinic
   * @param onlyCarried whether a batch lists only the variants that it carries
   * @param merged whether all batches are in one file
   * @param level the size of a categorical covariate's levels, or 0 for none
   * @param crossed whether those are drawn at random, and so cut across the batches
   * @param missingInCases the share of calls that fail besides in the first phenotype's upper part
   */
  record Design(
      int samples,
      List<Clinic> clinics,
      int batch,
      int growth,
      boolean onlyCarried,
      boolean merged,
      int level,
      boolean crossed,
      double missingInCases,
      Linkage linkage,
      int variantsEach,
      int nullGenes,
      List<Trait> traits) {
    static Design drawn(Random random, int samples, int nullGenes) {
      List<Clinic> clinics = new ArrayList<>();
      for (int left = random.nextInt(1, 5); left > 0; left--) {
        clinics.add(
            new Clinic(
                pick(random, 0.03, 0.3, 1.0, 1.0),
                pick(random, 0.25, 0.7, 1.0, 1.0),
                pick(random, 0.0, 0.0, 0.02, 0.2),
                pick(random, 0.0, 0.2, 1.0, 2.0),
                pick(random, 1.0, 1.0, 1.6)));
      }
      int batch = pick(random, 2, 3, 5, 8, 30, 400, samples, samples);
      boolean onlyCarried = random.nextBoolean();
      // The manual excepts merged batches of unlike sizes that list only what they carry.
      boolean merged = random.nextBoolean() && !(onlyCarried && batch > 30);
      return new Design(
          samples,
          clinics,
          batch,
          merged && onlyCarried ? 0 : pick(random, 0, 4),
          onlyCarried,
          merged,
          pick(random, 0, 0, 0, 2, 4, 12, 300),
          random.nextBoolean(),
          pick(random, 0.0, 0.0, 0.1),
          pick(random, Linkage.NONE, Linkage.NONE, Linkage.HAPLOTYPE, Linkage.STRETCH),
          pick(random, 6, 20, 50),
          nullGenes,
          Collections.nCopies(3, Trait.values()).stream().flatMap(Arrays::stream).toList());
    }

    /** Clinics whose gaps differ much. Batches of their own list all variants. */
    static Design withGaps(Random random, int samples, int nullGenes, List<Trait> traits) {
      boolean merged = random.nextInt(4) > 0;
      List<Clinic> clinics = new ArrayList<>(List.of(new Clinic(1, 1, 0.02, 0, 1)));
      for (int left = random.nextInt(1, 3); left > 0; left--) {
        clinics.add(
            new Clinic(
                pick(random, 0.3, 1.0),
                merged ? pick(random, 0.25, 0.6, 1.0) : 1,
                pick(random, 0.0, 0.02, 0.3),
                pick(random, 1.0, 2.0),
                pick(random, 1.0, 1.6)));
      }
      return new Design(
          samples,
          clinics,
          pick(random, 400, samples),
          0,
          false,
          merged,
          pick(random, 0, 0, 12, 300),
          true,
          pick(random, 0.0, 0.0, 0.1),
          pick(random, Linkage.NONE, Linkage.NONE, Linkage.HAPLOTYPE),
          pick(random, 6, 20, 50),
          nullGenes,
          traits);
    }

    static Design merged(Random random, int samples, int nullGenes) {
      Clinic first =
          new Clinic(
              pick(random, 0.2, 1.0), 1, pick(random, 0.0, 0.02), pick(random, -1.0, 0.3, 2.0), 1);
      return new Design(
          samples,
          List.of(first, new Clinic(1, 1, 0, 0, 1)),
          pick(random, 2, 3, 8),
          pick(random, 1, 5, 20, 60),
          true,
          true,
          pick(random, 0, 0, 300),
          true,
          0,
          pick(random, Linkage.NONE, Linkage.NONE, Linkage.HAPLOTYPE, Linkage.STRETCH),
          pick(random, 1, 3, 10, 30),
          nullGenes,
          List.of(Trait.values()));
    }

    @SafeVarargs
    private static <T> T pick(Random random, T... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }

  private static final List<String> CALLS = List.of("./.", "0/0", "0/1");

  /** The check of a table is slow with more. The last level takes all other samples. */
  private static final int MOST_LEVELS = 300;

  /** A true gene's. All clinics call them but for stray failures. */
  private static final int TRUE_VARIANTS = 20;

  final Design design;
  final Ancestry ancestry;

  private final Random random;
  private final int[] clinicOf;
  private final List<int[]> batches = new ArrayList<>();
  private final double[] age;
  private final int[] levelOf;

  /** By sample: 1 in the smaller ancestry, and what its covariate is. */
  private final int[] origins;

  private final String[] marks;
  private final List<double[]> phenotypes = new ArrayList<>();

  /** By variant and sample, with −1 for no call. */
  private final List<byte[]> copies = new ArrayList<>();

  private final Map<String, List<Integer>> genes = new LinkedHashMap<>();

  DrawnStudy(Design design, Ancestry ancestry, Random random) {
    this.ancestry = ancestry;
    this.design = design;
    this.random = random;
    clinicOf = new int[design.samples()];
    fillClinics();
    age = random.doubles(design.samples()).map(_ -> random.nextGaussian()).toArray();
    levelOf = new int[design.samples()];
    IntStream all = IntStream.range(0, levelOf.length);
    List<Integer> places = design.crossed() ? shuffled(all) : all.boxed().toList();
    Arrays.setAll(
        levelOf,
        i -> design.level() == 0 ? 0 : Math.min(places.get(i) / design.level(), MOST_LEVELS - 1));
    origins = new int[design.samples()];
    Arrays.setAll(origins, _ -> happens(ancestry.share()) ? 1 : 0);
    marks = new String[origins.length];
    Arrays.setAll(
        marks,
        i ->
            ancestry.byComponent()
                ? Float.toString((float) (20 * origins[i] + random.nextGaussian()))
                : "A" + origins[i]);
    design.traits().forEach(trait -> phenotypes.add(phenotype(trait)));
    for (int gene = 0; gene < design.nullGenes(); gene++) {
      addNullGene("NULL" + gene);
    }
    for (int index = 0; index < phenotypes.size(); index++) {
      addTrueGene(index);
    }
  }

  private boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }

  private void fillClinics() {
    double total = design.clinics().stream().mapToDouble(Clinic::share).sum();
    double passed = 0;
    for (int clinic = 0, from = 0; clinic < design.clinics().size(); clinic++) {
      passed += design.clinics().get(clinic).share();
      int to = (int) Math.round(passed / total * design.samples());
      Arrays.fill(clinicOf, from, to, clinic);
      int size = design.batch() + clinic * design.growth();
      for (; from < to; from = Math.min(to, from + size)) {
        batches.add(IntStream.range(from, Math.min(to, from + size)).toArray());
      }
    }
  }

  private Clinic clinicOf(int sample) {
    return design.clinics().get(clinicOf[sample]);
  }

  private double[] phenotype(Trait trait) {
    double[] ofLevels = random.doubles(design.samples()).map(u -> u - 0.5).toArray();
    double[] values = new double[design.samples()];
    Arrays.setAll(
        values,
        i -> {
          double risk = clinicOf(i).risk() * (ancestry.share() > 0 ? origins[i] : 1);
          double mean = 0.7 * age[i] + risk + ofLevels[levelOf[i]];
          return switch (trait) {
            case NORMAL -> mean + clinicOf(i).spread() * random.nextGaussian();
            case LOG_NORMAL ->
                mean + clinicOf(i).spread() * Math.exp(Math.min(random.nextGaussian(), 4));
            case COMMON_DISEASE -> status(mean - 1.5);
            case RARE_DISEASE -> status(mean - 5);
          };
        });
    return values;
  }

  private double status(double logOdds) {
    return random.nextDouble() < 1 / (1 + Math.exp(-logOdds)) ? 1 : 0;
  }

  /** The cases, or the highest fifth. */
  private int[] upperPart(int index) {
    double[] values = phenotypes.get(index);
    double bound =
        design.traits().get(index).isDisease()
            ? 1
            : Arrays.stream(values).sorted().toArray()[values.length * 4 / 5];
    return IntStream.range(0, values.length).filter(i -> values[i] >= bound).toArray();
  }

  private void addNullGene(String name) {
    int[] linked = random.ints(design.samples() / 30, 0, design.samples()).toArray();
    int[] upper = upperPart(0);
    for (int left = design.variantsEach(); left > 0; left--) {
      byte[] g = new byte[design.samples()];
      double frequency = 0.012 * Math.pow(random.nextDouble(), 2);
      boolean isPrivate = happens(ancestry.variants());
      for (int i = 0; i < g.length && design.linkage() != Linkage.STRETCH; i++) {
        // They follow the covariate, but only in half of the samples.
        double chance = frequency * Math.exp(i % 4 < 2 ? 0.5 * age[i] : 0);
        chance *= isPrivate ? 2 * origins[i] / ancestry.share() : 1;
        g[i] = (byte) (random.nextDouble() < chance ? 1 : 0);
      }
      switch (design.linkage()) {
        case NONE -> {}
        case HAPLOTYPE -> carry(g, Arrays.copyOf(linked, 5), 0.8);
        case STRETCH -> carry(g, linked, 0.2);
      }
      boolean[] lacks = new boolean[design.clinics().size()];
      for (int clinic = 0; clinic < lacks.length; clinic++) {
        lacks[clinic] = random.nextDouble() >= design.clinics().get(clinic).sites();
      }
      IntStream.range(0, g.length).filter(i -> lacks[clinicOf[i]]).forEach(i -> g[i] = -1);
      for (int i : upper) {
        g[i] = random.nextDouble() < design.missingInCases() ? -1 : g[i];
      }
      add(name, g);
    }
  }

  private void carry(byte[] g, int[] among, double chance) {
    for (int i : among) {
      g[i] = random.nextDouble() < chance ? 1 : g[i];
    }
  }

  /** Its carriers of a linear phenotype get an effect, and those of a disease are its cases. */
  private void addTrueGene(int index) {
    Trait trait = design.traits().get(index);
    int[] among = trait.isDisease() ? upperPart(index) : IntStream.range(0, age.length).toArray();
    double chance = Math.min(0.5, 0.012 * design.samples() / Math.max(1, among.length));
    for (int left = TRUE_VARIANTS; left > 0; left--) {
      byte[] g = new byte[design.samples()];
      carry(g, among, chance);
      for (int i = 0; i < g.length && !trait.isDisease(); i++) {
        phenotypes.get(index)[i] += g[i] * (trait == Trait.NORMAL ? 1.5 : 5);
      }
      add(trueGene(index), g);
    }
  }

  private void add(String gene, byte[] g) {
    for (int i = 0; i < g.length; i++) {
      g[i] = random.nextDouble() < clinicOf(i).missing() ? -1 : g[i];
    }
    for (int[] batch : batches) {
      if (design.onlyCarried() && Arrays.stream(batch).noneMatch(i -> g[i] > 0)) {
        Arrays.stream(batch).forEach(i -> g[i] = -1);
      }
    }
    copies.add(g);
    genes.computeIfAbsent(gene, _ -> new ArrayList<>()).add(copies.size());
  }

  static String name(int index) {
    return "Y" + index;
  }

  static String trueGene(int index) {
    return "TRUE" + index;
  }

  /** Variants up to this position are null. */
  int nullVariants() {
    return design.nullGenes() * design.variantsEach();
  }

  /** The cases that a disease has. */
  long cases(int index) {
    return Arrays.stream(phenotypes.get(index)).filter(value -> value == 1).count();
  }

  String covariates() {
    return (design.level() == 0 ? "AGE" : "AGE,LEVEL") + (ancestry.share() > 0 ? ",ORIGIN" : "");
  }

  private List<Integer> shuffled(IntStream samples) {
    List<Integer> order = new ArrayList<>(samples.boxed().toList());
    Collections.shuffle(order, random);
    return order;
  }

  String table() {
    IntFunction<String> row =
        i ->
            phenotypes.stream()
                .map(values -> " " + (float) values[i])
                .collect(
                    joining(
                        "",
                        "S%d %s L%d %s".formatted(i, (float) age[i], levelOf[i], marks[i]),
                        "\n"));
    String names =
        IntStream.range(0, phenotypes.size()).mapToObj(i -> " " + name(i)).collect(joining());
    return shuffled(IntStream.range(0, age.length)).stream()
        .map(row::apply)
        .collect(joining("", "IID AGE LEVEL ORIGIN" + names + "\n", ""));
  }

  String sets() {
    return genes.entrySet().stream()
        .map(
            gene ->
                gene.getValue().stream()
                    .map(position -> "v" + position)
                    .collect(joining(",", gene.getKey() + " 1 1 ", "\n")))
        .collect(joining());
  }

  List<String> files() {
    return (design.merged() ? List.of(IntStream.range(0, age.length).toArray()) : batches)
        .stream().map(batch -> file(shuffled(Arrays.stream(batch)))).toList();
  }

  private String file(List<Integer> samples) {
    List<String> records = new ArrayList<>();
    for (int variant = 0; variant < copies.size(); variant++) {
      byte[] g = copies.get(variant);
      if (samples.stream().anyMatch(i -> g[i] >= 0)) {
        String calls = samples.stream().map(i -> CALLS.get(g[i] + 1)).collect(joining(" "));
        records.add("1 " + (variant + 1) + " v" + (variant + 1) + " A C . . . GT " + calls);
      }
    }
    return ScanFixture.vcf(
        samples.stream().map(i -> "S" + i).collect(joining(" ")), records.toArray(String[]::new));
  }
}
