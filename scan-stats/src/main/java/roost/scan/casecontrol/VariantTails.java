package roost.scan.casecontrol;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import roost.scan.carriers.CarrierTails;
import roost.scan.carriers.CarrierTails.Verdict;
import roost.scan.carriers.NullRow;
import roost.scan.carriers.Others;
import roost.scan.carriers.Terms;
import roost.scan.exact.Strips;
import roost.scan.exact.Tilts;
import roost.scan.stats.Lattice;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Shortcuts;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Dosages;
import roost.scan.sums.Listed;

/**
 * Gives the first tier's rows their tails. It lists ever more of the carriers, those with the most
 * copies first, until the error figures fit. A carrier's adjusted genotype is first the best
 * multiple of b, its genotype less the mean, and the rest is in the figures. If that won't do, a
 * {@link MeasuredRow} fetches the carriers' covariates. It is reused.
 */
final class VariantTails {
  /** The most carriers of each try. */
  private static final int[] MOST_LISTED = {256, 4096, 20_000};

  /** The second tier is quicker than measuring more, unless it must first sum a dense variant. */
  private static final int MOST_MEASURED = 8192;

  /** With less V for each unit of Z⁴, the moments alone seldom do. That only saves tries. */
  private static final double LEAST_UNLISTED_VARIANCE = 2;

  /** With less, a dense row's tails often need its exact products: with terms, and without. */
  private static final double DOUBTED_LISTED = 0.6;

  private static final double DOUBTED_UNLISTED = 2000;

  /**
   * What the draw of {@link DenseScores} leaves in doubt of the regression, for each unit of √V.
   */
  private static final double USUAL_DOUBT = 0.16;

  /** Up to so many, each carrier's log odds take the row's step. Otherwise all move alike. */
  private static final int MOST_STEPPED = 32;

  /** Smaller dosages blur U's steps as their variance alone says. */
  private static final double SLIGHT_COPIES = 0.15;

  /** The largest cut that leaves only those. The true carriers of an imputed allele reach it. */
  private static final int CLEAR_UNITS =
      Integer.highestOneBit((int) (SLIGHT_COPIES * UNITS_PER_COPY));

  /** A term costs as much as the powers of so many slots. */
  private static final int LISTED_FOR_POWERS = 32;

  /** What floats may have done to a sum of squares, as a share. */
  private static final double ROUNDING = 1e-5;

  private final Samples samples;
  private final double maxLog10P;
  private final CarrierLister lister = new CarrierLister();
  private final Terms terms = new Terms();
  private final Tilts tilts = new Tilts();
  private final DosagePowers dosagePowers = new DosagePowers();
  private final float[] partial = new float[Strips.STRIP];
  private final GatheredTerms gathered;
  private float[] products = {};

  /** Bounds the root of each term's spread in the disease's fit. */
  private float[] reaches = {};

  /** Those of the row in hand. */
  private Score score;

  private NullShift shift;

  VariantTails(Samples samples, FirstStep any, double maxLog10P) {
    this.samples = samples;
    score = any.score;
    shift = any.shift;
    this.maxLog10P = maxLog10P;
    gathered = new GatheredTerms(samples, terms, tilts);
  }

  /**
   * Whether a dense row with about this U and V is likely to be doubted in the tails. A hit needs
   * them too, since they spare its fit a pass. It takes the disease's Σw, and only saves time.
   */
  static boolean needsProducts(Genotype genotype, double score, double variance, double weight) {
    double squared = score * score / variance;
    if (!(variance > 0) || Reporting.isNormal(Math.sqrt(squared))) {
      return false;
    }
    // A try without terms must bound the regression, to which the baseline's slopes add.
    double regression = USUAL_DOUBT + Math.sqrt(genotype.baselineSquares() * weight / variance);
    double least =
        genotype.count(CLEAR_UNITS) <= MOST_LISTED[2]
            ? DOUBTED_LISTED
            : DOUBTED_UNLISTED * regression * regression * regression;
    return Shortcuts.seemsHit(score, variance) || variance < least * squared * squared;
  }

  /** Takes a result that has its score. */
  Verdict finish(Row row, FirstStep first, Leverages leverages, Result result) {
    score = first.score;
    shift = first.shift;
    double squared = result.statistic() * result.statistic();
    boolean hasMuch = score.variance >= LEAST_UNLISTED_VARIANCE * squared * squared;
    Genotype genotype = row.genotype();
    Verdict verdict =
        hasMuch && genotype.carriers > MOST_LISTED[0]
            ? tryWith(new Listing(row, leverages, Genotype.ABOVE_ALL), result)
            : Verdict.DOUBTED;
    int clear = genotype.isWhole() ? genotype.carriers : genotype.count(CLEAR_UNITS);
    boolean sumsPowers =
        hasMuch
            && clear > samples.slots / LISTED_FOR_POWERS
            && genotype.dense
            && genotype.calls.carriers() instanceof Dosages;
    if (verdict == Verdict.DOUBTED && sumsPowers) {
      verdict = tryWith(new Listing(row, leverages, Genotype.ABOVE_ALL).withPowers(row), result);
    }
    int tried = 0;
    boolean hasMeasured = false;
    if (verdict == Verdict.DOUBTED && !genotype.isWhole() && clear > 0 && clear <= MOST_LISTED[2]) {
      Listing listing = new Listing(row, leverages, CLEAR_UNITS);
      tried = clear;
      hasMeasured = listing.listsMost();
      verdict = tryWith(listing, result);
    }
    for (int i = sumsPowers ? 2 : 0; verdict == Verdict.DOUBTED && i < MOST_LISTED.length; i++) {
      // Slight dosages blur the steps of a tiny V. They change little else.
      if (MOST_LISTED[i] <= 2 * tried || (hasMeasured && i > 1)) {
        continue;
      }
      int cut = genotype.cutFor(MOST_LISTED[i]);
      int count = genotype.count(cut);
      if (count > 2 * tried && ((hasMuch && !sumsPowers) || cut <= UNITS_PER_COPY)) {
        tried = count;
        verdict = tryWith(new Listing(row, leverages, cut), result);
      }
    }
    return verdict;
  }

  /** Each term's covariates are a miss in the caches, and their lengths mostly say enough. */
  private Verdict tryWith(Listing listing, Result result) {
    Verdict verdict = new CarrierTails(listing, terms, tilts).finish(maxLog10P, result);
    boolean isWorthMeasuring = listing.count <= MOST_MEASURED || listing.genotype.dense;
    if (verdict == Verdict.DOUBTED && listing.listsMost() && isWorthMeasuring) {
      verdict = new CarrierTails(listing.measure(), terms, tilts).finish(maxLog10P, result);
      gathered.clear();
    }
    return verdict;
  }

  /** One try, with a term for each carrier who has so many units. */
  private final class Listing implements NullRow {
    private final Genotype genotype;
    private final Overall overall;
    private final Leverages leverages;
    private final int cut;
    private final int count;
    private final Listed list;

    /** No other sample has more copies. */
    private final double mostCopies;

    /** At the disease's weights: the mean genotype, and how much of Σwb² the slopes explain. */
    private final double mean = score.weightedCopies / score.weight;

    private final double plainSquares = score.weightedSquares - mean * score.weightedCopies;
    private final double explained = Math.max(0, plainSquares - score.firstVariance);

    /** What b is multiplied by. */
    private final double shrinkage = 1 - explained / plainSquares;

    /** The same for the weights. */
    private final double scale = score.variance / score.firstVariance;

    /** The others' Σw, Σwg and Σwg² there. */
    private double weight = score.weight;

    private double copies = score.weightedCopies;
    private double squares = score.weightedSquares;

    /** The terms' Σwb² there. */
    private double listedSquares;

    private DosagePowers.@Nullable Sums powers;

    /** No term has a larger spread in the disease's fit. */
    private double farthest;

    Listing(Row row, Leverages leverages, int cut) {
      genotype = row.genotype();
      overall = row.model().overall();
      this.leverages = leverages;
      this.cut = cut;
      count = genotype.count(cut);
      double below = Math.min(2, (cut - 1.0) / UNITS_PER_COPY);
      mostCopies = count == genotype.carriers ? 0 : genotype.isWhole() ? Math.floor(below) : below;
      farthest = leverages.farthest();
      terms.clear(count);
      reaches = reaches.length < terms.length() ? new float[terms.length()] : reaches;
      products = products.length < terms.length() ? new float[terms.length()] : products;
      list = count > 0 ? genotype.exactly(cut, lister) : Listed.of(new int[0]);
      if (count > 0) {
        addTerms(row.lane().odds);
      }
    }

    /** For dosages without a term. Their third and fourth moments are then known. */
    Listing withPowers(Row row) {
      if (genotype.calls.carriers() instanceof Dosages(char[] units, _)) {
        powers = dosagePowers.of(units, row.lane().odds, samples.slots, mean);
      }
      return this;
    }

    private void addTerms(float[] oddsBySlot) {
      float[] odds = terms.outcomes;
      int[] slots = list.slots();
      // In so short a loop, many are fetched at once.
      for (int i = 0; i < count; i++) {
        odds[i] = oddsBySlot[slots[list.from() + i]];
      }
      Strips.toLogOdds(odds, 0, terms.length(), terms.logOdds);
      addSums();
      addReaches();
      float[] logOdds = terms.logOdds;
      if (stepsEach()) {
        float[] moves = count == genotype.carriers ? score.carrierMoves : null;
        for (int i = 0; i < count; i++) {
          logOdds[i] +=
              moves != null
                  ? moves[i]
                  : (float) samples.predict(slots[list.from() + i], score.shift);
        }
        return;
      }
      float move = (float) StrictMath.log(scale);
      for (int i = 0; i < count; i++) {
        logOdds[i] -= move * Math.signum(logOdds[i]);
      }
    }

    private void addReaches() {
      int[] slots = list.slots();
      for (int i = 0; i < count; i++) {
        reaches[i] = samples.squaredLengths[slots[list.from() + i]];
      }
      Arrays.fill(reaches, count, terms.length(), 0);
      double longest = Floats.largest(reaches, reaches, terms.length());
      farthest = Math.min(farthest, overall.steepest * Math.sqrt(longest) * (1 + ROUNDING));
      float steepest = (float) overall.steepest;
      float most = (float) farthest;
      for (int i = 0; i < count; i++) {
        reaches[i] = (float) Math.sqrt(Math.min(most, steepest * reaches[i]));
      }
    }

    private boolean stepsEach() {
      return count <= MOST_STEPPED || score.carrierMoves != null;
    }

    private void addSums() {
      float[] odds = terms.outcomes;
      for (int i = 0; i < count; i++) {
        float size = Math.abs(odds[i]);
        terms.weights[i] = size / (1 + size) / (1 + size);
      }
      Floats.convert(list.units(), list.from(), count, terms.copies);
      for (int i = 0; i < count; i++) {
        terms.copies[i] = terms.copies[i] / UNITS_PER_COPY * Math.signum(terms.weights[i]);
      }
      float times = (float) shrinkage;
      float less = (float) mean;
      for (int i = 0; i < count; i++) {
        terms.adjusted[i] = times * (terms.copies[i] - less);
      }
      double ownWeight = Strips.sum(terms.weights, 0, count, partial);
      double ownCopies = dot(terms.weights, terms.copies, products);
      double ownSquares = dot(products, terms.copies, products);
      weight -= ownWeight;
      copies -= ownCopies;
      squares -= ownSquares;
      listedSquares = ownSquares - mean * (2 * ownCopies - mean * ownWeight);
    }

    private double listedVariance() {
      return scale * shrinkage * shrinkage * listedSquares;
    }

    /**
     * Whether the others hold so little of V, or so few copies, that their moments don't matter.
     */
    boolean listsMost() {
      return count > 0 && (2 * listedVariance() > score.variance || mostCopies == 0);
    }

    private Unlisted unlisted(double variance) {
      return new Unlisted(
          variance,
          listedVariance(),
          mean,
          explained,
          shift.anyQuartic(leverages),
          shift.inflation * leverages.farthest());
    }

    /** It changes the terms. */
    NullRow measure() {
      gathered.take(genotype.reaching(cut, lister), leverages, score);
      return new MeasuredRow(
          this, gathered, score, shift, overall, left -> unlisted(left).within(mostCopies));
    }

    @Override
    public Others others() {
      Unlisted unlisted = unlisted(Math.max(0, score.variance - listedVariance()));
      if (powers != null) {
        return unlisted.withPowers(weight, powers, overall.chancesAfter(shift));
      }
      return listsMost()
          ? unlisted.within(mostCopies)
          : unlisted.withMoments(
              mostCopies,
              new Unlisted.Sums(weight, copies, squares),
              genotype.isWhole() && !genotype.dense,
              overall.chancesAfter(shift));
    }

    @Override
    public Products productsOf(Terms own) {
      return new Products(0, 0, 0, boundOnLength(own.pulls), boundOnLength(own.shares));
    }

    /** As if all terms' covariates pointed the same way. */
    private double boundOnLength(float[] factors) {
      for (int i = 0; i < count; i++) {
        products[i] = Math.abs(factors[i]) * reaches[i];
      }
      double sum = Strips.sum(products, 0, count, partial) * (1 + SlotSums.ROUNDING);
      return sum * Math.sqrt(shift.inflation / (1 - shift.lost));
    }

    /** Leaves the terms of the sum in the last array. */
    private double dot(float[] left, float[] right, float[] into) {
      Floats.multiply(left, right, into, terms.length());
      return Strips.sum(into, 0, count, partial);
    }

    @Override
    public boolean addOthers(Lattice lattice) {
      boolean isKnown = mostCopies <= SLIGHT_COPIES;
      double carrying = 0;
      if (isKnown && mostCopies > 0 && copies > 0 && squares > 0) {
        double typical = Math.clamp(squares / copies, mostCopies / 16, mostCopies);
        carrying = Math.clamp(weight, 0, squares / typical / typical);
        lattice.add(typical, carrying, false);
      }
      lattice.add(0, Math.max(0, weight - carrying), false);
      return isKnown;
    }

    @Override
    public Errors errors() {
      double unexplained = score.regressionError * score.regressionError;
      return new Errors(
          score.scoreError,
          Math.max(0, score.varianceError - unexplained) / score.variance,
          Math.min(unexplained, score.varianceError) + ROUNDING * score.weightedSquares,
          !stepsEach() || mostCopies > 0 ? shift.length : shift.error,
          score.regressionError + Math.sqrt(explained),
          score.weightedSquares > 1.8 * score.weightedCopies ? 1.5 : 0.5);
    }

    @Override
    public Penalty penalty() {
      return new Penalty(
          overall.penaltyPull * (1 - 2 * overall.typicalChance) / score.weight,
          shift.inflation * overall.penaltyLength,
          _ -> 0);
    }

    @Override
    public double score() {
      return score.score;
    }

    @Override
    public double variance() {
      return score.variance;
    }

    @Override
    public boolean listsAll() {
      return mostCopies == 0;
    }

    @Override
    public boolean isWhole() {
      return genotype.isWhole();
    }

    @Override
    public double farthest() {
      return shift.inflation * farthest;
    }
  }
}
