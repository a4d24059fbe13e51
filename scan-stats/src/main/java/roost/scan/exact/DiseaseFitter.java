package roost.scan.exact;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import roost.scan.stats.Exponential;
import roost.scan.stats.LogisticFit;
import roost.scan.stats.LogisticFit.Fitted;
import roost.scan.support.Indexes;

/** Fits one disease on all of its samples: in floats, or if those won't do in doubles. */
public final class DiseaseFitter {
  private final Tiles tiles;
  private final double[] outcomes;
  private final IntToDoubleFunction offsets;
  private final int rank;
  private final Runnable progress;

  /**
   * @param outcomes by slot: 1 for a case, 0 for a control, and otherwise NaN
   * @param offsets by slot: what is added to the log odds
   * @param rank the most columns that are not redundant
   */
  public DiseaseFitter(
      Tiles tiles, double[] outcomes, IntToDoubleFunction offsets, int rank, Runnable progress) {
    this.tiles = tiles;
    this.outcomes = outcomes;
    this.offsets = offsets;
    this.rank = rank;
    this.progress = progress;
  }

  public WholeFit fit() {
    return (tiles.areUsable() ? inFloats() : Optional.<WholeFit>empty()).orElseGet(this::inDoubles);
  }

  private Optional<WholeFit> inFloats() {
    FitSamples samples = new FitSamples(tiles);
    Sweeper sweeper = new Sweeper(tiles, progress);
    samples.take(outcomes, offsets);
    Census census = new Census(samples);
    Climb climb = DiseaseClimb.fromMeans(samples, sweeper);
    if (climb == null) {
      samples = new FitSamples(tiles);
      samples.take(outcomes, offsets);
      census = new Census(samples);
      climb = new DiseaseClimb(samples);
      climb.startLevel();
    }
    return finish(climb, census, sweeper);
  }

  private Optional<WholeFit> finish(Climb climb, Census census, Sweeper sweeper) {
    FitSamples samples = climb.pass.samples;
    Climb.runTogether(List.of(climb), sweeper);
    if (!climb.hasArrived() || climb.weight < FloatRow.LEAST_WEIGHT) {
      return Optional.empty();
    }
    boolean hasCertain = !census.silenced.isEmpty();
    int kept = climb.equations.keptSlopes();
    int most = Math.min(census.mostSlopes, rank - census.levels);
    if (kept < Math.min(most, census.mostVaryingSlopes) && kept < slopesAmong(samples::varies)) {
      return Optional.empty();
    }
    Pass last = climb.pass;
    Arrays.fill(last.regression, 0);
    last.sumsMatrix = false;
    last.keepsSpreads = true;
    climb.useLeverages();
    sweeper.run(List.of(last));
    float[] spreads = Arrays.copyOf(samples.adjusted, outcomes.length);
    float[] odds = samples.odds();
    WholeFit.Deep deep = WholeFit.Deep.among(samples.deepSlots(), slot -> samples.logOdds[slot]);
    census.silenced.reversed().forEach(groups -> share(groups, climb.coefficients, odds));
    int slopes = hasCertain && kept < most ? slopesWithCertain(samples, sweeper, most) : kept;
    return Optional.of(
        new WholeFit(odds, spreads, deep, hasCertain, slopes, kept, climb.coefficients));
  }

  /** Gives each member of some groups its share of the weight that they lose without end. */
  private void share(Census.Silenced silenced, double[] coefficients, float[] odds) {
    char[] groups = silenced.factor().groupOfSlot();
    int[] members =
        Indexes.below(groups.length, slot -> silenced.groups()[groups[slot]] && isUsable(slot));
    double[] weights = new double[members.length];
    double[] totals = new double[silenced.groups().length];
    for (int i = 0; i < members.length; i++) {
      int slot = members[i];
      double logOdds = tiles.design.predict(slot, coefficients) + offsets.applyAsDouble(slot);
      weights[i] = Exponential.of(outcomes[slot] > 0 ? -logOdds : logOdds);
      totals[groups[slot]] += weights[i];
    }
    for (int i = 0; i < members.length; i++) {
      int slot = members[i];
      odds[slot] = Odds.ofCertain(outcomes[slot] > 0, weights[i] / totals[groups[slot]]);
    }
  }

  /** A matrix with even weights mostly shows that it is as many as can be. */
  private int slopesWithCertain(FitSamples samples, Sweeper sweeper, int most) {
    samples.restart(_ -> 0);
    return DiseaseClimb.slopesAt(samples, sweeper) == most ? most : slopesAmong(this::isUsable);
  }

  private boolean isUsable(int slot) {
    return !Double.isNaN(outcomes[slot]);
  }

  private int slopesAmong(IntPredicate chosen) {
    return tiles.raw.slopesAmong(Indexes.below(outcomes.length, chosen), progress);
  }

  private WholeFit inDoubles() {
    int[] slots = Indexes.below(outcomes.length, this::isUsable);
    Fitted fit = LogisticFit.fitPhenotype(tiles.raw, slots, rank, outcomes, offsets, progress);
    float[] odds = new float[outcomes.length];
    float[] spreads = new float[outcomes.length];
    double[] logOdds = new double[outcomes.length];
    for (int i = 0; i < slots.length; i++) {
      int slot = slots[i];
      boolean isCase = outcomes[slot] > 0;
      spreads[slot] = (float) fit.spreads()[i];
      logOdds[slot] = fit.certain().get(i) ? 0 : fit.logOdds()[i];
      odds[slot] =
          fit.certain().get(i)
              ? Odds.ofCertain(isCase, fit.leverage(i))
              : Odds.of(isCase, logOdds[slot]);
    }
    boolean hasCertain = !fit.certain().isEmpty();
    int slopes = fit.slopes();
    return new WholeFit(
        odds,
        spreads,
        WholeFit.Deep.among(slots, slot -> logOdds[slot]),
        hasCertain,
        slopes,
        hasCertain ? slopesAmong(slot -> Odds.varies(odds[slot])) : slopes,
        null);
  }
}
