package roost.scan.casecontrol;

import static java.util.Objects.requireNonNull;
import static roost.scan.casecontrol.StripProducts.DISEASES;
import static roost.scan.casecontrol.StripProducts.ROOM;
import static roost.scan.casecontrol.StripProducts.TILE;
import static roost.scan.sums.DosageStrip.VARIANTS;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.sums.Carriers;
import roost.scan.sums.DosageStrip;
import roost.scan.sums.Dosages;

/**
 * The sums of variants that many samples carry and nearly all call, such as imputed ones, as a
 * matrix product with many diseases. With g′ as g less its {@link Baseline}, U is about Σg′r and V
 * about Σwg′². A draw estimates Σwg′x, to show that little is left to explain. It is reused.
 */
final class DenseScores {
  /** A slot's chance of being drawn is its leverage times this. */
  static final int MEMBERS_PER_COLUMN = 1800;

  /** Five standard errors of the draw's Σwg′x in any direction, for each unit of √Σwg′². */
  static final double DRAW_FIGURE = 5 / Math.sqrt(MEMBERS_PER_COLUMN);

  /** A float takes so many terms, and another a tile's sums of those, before a double has them. */
  private static final int RUN = 64;

  /** The most that rounding does to a sum, as a share of the sum of its terms' sizes. */
  static final double ROUNDING = (RUN + TILE / RUN + 12) * 0x1p-24;

  /**
   * With more than one uncalled slot in so many, the draw is too rough for the step that follows.
   */
  private static final int FEW_UNCALLED = 8192;

  private static final int SLOTS_PER_REPORT = 32 * TILE;

  private static final int[] IN_ORDER = IntStream.range(0, TILE).toArray();

  /** One row's. */
  static final class Sums {
    /** Σg′r and Σwg′². */
    double score;

    double squares;

    /** Σg in units, and that of the cases. */
    long units;

    long caseUnits;

    /** The draw's Σwg′x. */
    final double[] drawnProducts;

    Sums(Samples samples) {
      drawnProducts = samples.newVector();
    }
  }

  /** A strip's sums. Each has a row of variants for each disease. */
  private final class OfStrip {
    private final double[] scores = newRows();
    private final double[] squares = newRows();
    private final double[] lackingUnits = newRows();
    private final double[] caseUnits = newRows();
    private final double[] allUnits = new double[VARIANTS];

    /** By disease: a row for each covariate and level. */
    private final float[][] drawn = new float[diseases][drawnRows() * VARIANTS];

    private final float[] negated = new float[samples.newVector().length * VARIANTS];
    private final List<Genotype> variants;
    private final int[][] uncalled;
    private final int[] passed;

    OfStrip(List<Genotype> own) {
      variants = own;
      uncalled = own.stream().map(Genotype::uncalledSlots).toArray(int[][]::new);
      passed = new int[own.size()];
      for (int lane = 0; lane < own.size(); lane++) {
        double[] baseline = requireNonNull(own.get(lane).baseline);
        for (int i = 0; i < baseline.length; i++) {
          negated[i * VARIANTS + lane] = (float) -baseline[i];
        }
      }
    }

    private double[] newRows() {
      return new double[diseases * VARIANTS];
    }
  }

  private final Samples samples;
  private final DosageStrip strip = new DosageStrip(TILE);
  private final RunProducts products;
  private final float[] squares = new float[RUN * VARIANTS];
  private final float[] row = new float[VARIANTS];
  private final float[] runRows;

  /** The tile's Σg′r and Σwg′². */
  private float[] tileScores = {};

  private float[] tileSquares = {};
  private List<OfStrip> strips = List.of();
  private int diseases;

  DenseScores(Samples samples) {
    this.samples = samples;
    products = new RunProducts(samples);
    runRows = new float[Floats.roundUp(samples.slopes, RunProducts.COLUMNS) * VARIANTS];
  }

  /** Whether a variant is summed here. With fewer slots, the draw would have them all. */
  static boolean takes(Samples samples, int carriers, int uncalled) {
    return Dosages.areMany(carriers, samples.slots)
        && uncalled <= samples.slots / FEW_UNCALLED
        && samples.slots > (long) MEMBERS_PER_COLUMN * (samples.slopes + samples.levels);
  }

  private int drawnRows() {
    return samples.slopes + samples.levels;
  }

  /** The heap that a variant takes with so many diseases. */
  long bytesPerVariant(int width) {
    return (long) width * (4L * Double.BYTES + (long) Float.BYTES * drawnRows());
  }

  /** Takes models that have {@link Leverages}. */
  void sum(List<Genotype> variants, List<NullModel> models, Runnable progress) {
    diseases = models.size();
    strips = List.of();
    if (variants.isEmpty() || models.isEmpty()) {
      return;
    }
    strips =
        IntStream.range(0, DosageStrip.count(variants.size()))
            .mapToObj(
                i -> variants.subList(i * VARIANTS, Math.min(variants.size(), (i + 1) * VARIANTS)))
            .map(OfStrip::new)
            .toList();
    tileScores = new float[Floats.roundUp(diseases, DISEASES) * VARIANTS];
    tileSquares = new float[tileScores.length];
    List<Carriers> carriers = variants.stream().map(each -> each.calls.carriers()).toList();
    DiseaseTile tile = new DiseaseTile(samples, models);
    for (int from = 0, to; from < samples.slots; from = to) {
      if (from % SLOTS_PER_REPORT == 0) {
        progress.run();
      }
      to = Math.min(samples.design.endOfLevel(from), Floats.roundUp(from + 1, TILE));
      tile.load(from, to - from);
      for (int number = 0; number < strips.size(); number++) {
        OfStrip own = strips.get(number);
        strip.load(carriers, number, from, to - from);
        addUnits(own, tile, from, to - from);
        StripProducts.subtract(strip.units, from, to - from, own.negated, samples);
        clearUncalled(own, from, to);
        addScores(own, tile, to - from);
        addDrawn(own, tile, from);
      }
    }
  }

  private void addUnits(OfStrip own, DiseaseTile tile, int firstSlot, int count) {
    addUnits(0, IN_ORDER, 0, count, own.allUnits, 0);
    for (int disease = 0; disease < diseases; disease++) {
      addUnits(firstSlot, tile.lacking, disease, own.lackingUnits);
      addUnits(firstSlot, tile.cases, disease, own.caseUnits);
    }
  }

  private void addUnits(int firstSlot, DiseaseTile.Lists lists, int disease, double[] into) {
    addUnits(
        firstSlot, lists.slots, lists.starts[disease], lists.starts[disease + 1], into, disease);
  }

  private void addUnits(int firstSlot, int[] slots, int start, int end, double[] into, int place) {
    for (int from = start; from < end; from += StripProducts.EXACT_RUN) {
      int to = Math.min(end, from + StripProducts.EXACT_RUN);
      StripProducts.add(strip.units, firstSlot, slots, from, to, row);
      Floats.addWidened(into, place * VARIANTS, 1, row, 0, VARIANTS);
    }
  }

  private void clearUncalled(OfStrip own, int from, int to) {
    for (int lane = 0; lane < own.passed.length; lane++) {
      int[] slots = own.uncalled[lane];
      for (; own.passed[lane] < slots.length && slots[own.passed[lane]] < to; own.passed[lane]++) {
        strip.units[(slots[own.passed[lane]] - from) * VARIANTS + lane] = 0;
      }
    }
  }

  private void addScores(OfStrip own, DiseaseTile tile, int count) {
    Arrays.fill(tileScores, 0);
    Arrays.fill(tileSquares, 0);
    for (int done = 0; done < count; done += RUN) {
      int size = Math.min(RUN, count - done);
      StripProducts.square(strip.units, done * VARIANTS, size, squares);
      for (int disease = 0; disease < diseases; disease += DISEASES) {
        int first = disease * ROOM + done;
        int at = disease * VARIANTS;
        StripProducts.multiply(
            strip.units, done * VARIANTS, tile.residuals, first, size, tileScores, at);
        StripProducts.multiply(squares, 0, tile.weights, first, size, tileSquares, at);
      }
    }
    Floats.addWidened(own.scores, 0, 1, tileScores, 0, own.scores.length);
    Floats.addWidened(own.squares, 0, 1, tileSquares, 0, own.squares.length);
  }

  private void addDrawn(OfStrip own, DiseaseTile tile, int firstSlot) {
    int[] slots = tile.members.slots;
    int levelAt = (samples.slopes + samples.design.level(firstSlot)) * VARIANTS;
    for (int disease = 0; disease < diseases; disease++) {
      int end = tile.members.starts[disease + 1];
      for (int from = tile.members.starts[disease]; from < end; from += SlotSums.RUN) {
        int count = Math.min(SlotSums.RUN, end - from);
        StripProducts.gather(
            strip.units, firstSlot, slots, tile.scales, from, count, products.factors, row);
        products.multiply(slots, from, count, VARIANTS, runRows, 0);
        Floats.add(own.drawn[disease], 0, runRows, samples.slopes * VARIANTS);
        Floats.add(own.drawn[disease], levelAt, row, VARIANTS);
      }
    }
  }

  /** Whether a row's tails are likely to need more than the draw shows. Takes places, as below. */
  boolean needsProducts(int variant, int disease, double weight) {
    OfStrip own = strips.get(variant / VARIANTS);
    int at = disease * VARIANTS + variant % VARIANTS;
    return VariantTails.needsProducts(
        own.variants.get(variant % VARIANTS), own.scores[at], own.squares[at], weight);
  }

  /** Takes places in the lists that were summed. */
  void pick(int variant, int disease, Sums into) {
    OfStrip own = strips.get(variant / VARIANTS);
    int lane = variant % VARIANTS;
    int at = disease * VARIANTS + lane;
    into.score = own.scores[at];
    into.squares = own.squares[at];
    into.units = (long) (own.allUnits[lane] - own.lackingUnits[at]);
    into.caseUnits = (long) own.caseUnits[at];
    for (int i = 0; i < drawnRows(); i++) {
      into.drawnProducts[i < samples.slopes ? i : i + 1] = own.drawn[disease][i * VARIANTS + lane];
    }
  }
}
