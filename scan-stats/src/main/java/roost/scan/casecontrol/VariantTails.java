package roost.scan.casecontrol;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import org.jspecify.annotations.Nullable;
import roost.scan.carriers.CarrierTails;
import roost.scan.carriers.CarrierTails.Verdict;
import roost.scan.carriers.NullRow;
import roost.scan.carriers.Others;
import roost.scan.carriers.Terms;
import roost.scan.exact.Strips;
import roost.scan.exact.Tilts;
import roost.scan.stats.Lattice;
import roost.scan.stats.Result;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Dosages;
import roost.scan.sums.Listed;

/**
 * Gives the first tier's rows their tails. It lists ever more of the carriers, those with the most
 * copies first, until the error figures fit. A carrier's adjusted genotype is the best multiple of
 * b, its genotype less the mean, and the rest is in the figures. It is reused.
 */
final class VariantTails {
  /** The most carriers of each try. */
  private static final int[] MOST_LISTED = {256, 4096, 20_000, 100_000};

  /** With less V for each unit of Z⁴, the moments alone seldom do. That only saves tries. */
  private static final double LEAST_UNLISTED_VARIANCE = 2;

  /** Up to so many, each carrier's log odds take the row's step. Otherwise all move alike. */
  private static final int MOST_STEPPED = 32;

  /** Smaller dosages blur U's steps as their variance alone says. */
  private static final double SLIGHT_COPIES = 0.15;

  /** What floats may have done to a sum of squares, as a share. */
  private static final double ROUNDING = 1e-5;

  private final Samples samples;
  private final Score score;
  private final NullShift shift;
  private final double maxLog10P;
  private final CarrierLister lister = new CarrierLister();
  private final Terms terms = new Terms();
  private final Tilts tilts = new Tilts();
  private final DosagePowers dosagePowers = new DosagePowers();
  private final float[] partial = new float[Strips.STRIP];
  private final ListProducts covariates;
  private float[] products = {};

  VariantTails(Samples samples, Score score, NullShift shift, double maxLog10P) {
    this.samples = samples;
    this.score = score;
    this.shift = shift;
    this.maxLog10P = maxLog10P;
    covariates = new ListProducts(samples);
  }

  /** Takes a result that has its score. */
  Verdict finish(Row row, Leverages leverages, Result result) {
    double squared = result.statistic() * result.statistic();
    boolean hasMuch = score.variance >= LEAST_UNLISTED_VARIANCE * squared * squared;
    Genotype genotype = row.genotype();
    Verdict verdict =
        hasMuch && genotype.carriers > MOST_LISTED[0]
            ? tryWith(new Listing(row, leverages, Genotype.ABOVE_ALL), result)
            : Verdict.DOUBTED;
    boolean sumsPowers = hasMuch && genotype.dense && genotype.calls.carriers() instanceof Dosages;
    if (verdict == Verdict.DOUBTED && sumsPowers) {
      verdict = tryWith(new Listing(row, leverages, Genotype.ABOVE_ALL).withPowers(row), result);
    }
    for (int i = sumsPowers ? 2 : 0, tried = 0;
        verdict == Verdict.DOUBTED && i < MOST_LISTED.length;
        i++) {
      int cut = genotype.cutFor(MOST_LISTED[i]);
      int count = genotype.count(cut);
      if (count > 2 * tried && ((hasMuch && !sumsPowers) || cut <= UNITS_PER_COPY)) {
        tried = count;
        verdict = tryWith(new Listing(row, leverages, cut), result);
      }
    }
    return verdict;
  }

  private Verdict tryWith(Listing listing, Result result) {
    return new CarrierTails(listing, terms, tilts).finish(maxLog10P, result);
  }

  /** One try, with a term for each carrier who has so many units. */
  private final class Listing implements NullRow {
    private final Genotype genotype;
    private final Overall overall;
    private final Leverages leverages;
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
      count = genotype.count(cut);
      double below = Math.min(2, (cut - 1.0) / UNITS_PER_COPY);
      mostCopies = count == genotype.carriers ? 0 : genotype.isWhole() ? Math.floor(below) : below;
      farthest = leverages.farthest();
      terms.clear(count);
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
      if (count <= MOST_LISTED[1]) {
        float longest = 0;
        for (int i = list.from(); i < list.to(); i++) {
          longest =
              samples.squaredLengths[slots[i]] > longest
                  ? samples.squaredLengths[slots[i]]
                  : longest;
        }
        farthest = Math.min(farthest, overall.steepest * longest);
      }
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

    @Override
    public Others others() {
      double listed = scale * shrinkage * shrinkage * listedSquares;
      double left = Math.max(0, score.variance - listed);
      Unlisted unlisted =
          new Unlisted(
              left,
              listed,
              mean,
              explained,
              shift.anyQuartic(leverages),
              shift.inflation * leverages.farthest());
      if (powers != null) {
        return unlisted.withPowers(weight, powers, overall.chancesAfter(shift));
      }
      return listed > left || mostCopies == 0
          ? unlisted.within(mostCopies)
          : unlisted.withMoments(
              mostCopies,
              new Unlisted.Sums(weight, copies, squares),
              genotype.isWhole() && !genotype.dense,
              overall.chancesAfter(shift));
    }

    @Override
    public Products productsOf(Terms own) {
      double[] pulls = samples.newVector();
      double[] shares = samples.newVector();
      for (int done = 0; done < count; done += SlotSums.RUN) {
        int size = Math.min(SlotSums.RUN, count - done);
        covariates.add(list.slots(), list.from() + done, size, own.pulls, done, pulls);
        covariates.add(list.slots(), list.from() + done, size, own.shares, done, shares);
      }
      return new Products(0, 0, 0, lengthOf(pulls), lengthOf(shares));
    }

    private double lengthOf(double[] sum) {
      return Math.sqrt(shift.solver.squaredLength(sum) / (1 - shift.lost));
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
