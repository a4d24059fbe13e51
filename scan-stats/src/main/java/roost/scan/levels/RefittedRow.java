package roost.scan.levels;

import java.util.BitSet;
import roost.scan.levels.LevelFit.Genotype;
import roost.scan.levels.LevelFit.Score;
import roost.scan.stats.LinearRow;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Vectors;
import roost.scan.sums.Carriers;

/** A variant's linear row under a {@link LevelFit}. */
public final class RefittedRow implements LinearRow {
  /** A fit is perfect if it leaves less than this share of the squares. */
  private static final double PERFECT = 1e-12;

  private final LevelFit fit;
  private final Carriers carriers;
  private final Genotype genotype;
  private final Score score;
  private final double squares;
  private final int freedom;

  public RefittedRow(LevelFit fit, Carriers carriers) {
    this.fit = fit;
    this.carriers = carriers;
    genotype = Genotype.of(carriers);
    score = fit.scoreOf(genotype);
    squares = Vectors.dot(fit.residuals, fit.residuals);
    freedom = fit.levels.samples() - fit.rank();
  }

  /** Least squares. Takes a residual of 1 on the phenotype's own scale. */
  public Outcome test(double unit, Result result) {
    if (freedom < 2) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    if (!score.varies()) {
      return Outcome.MONOMORPHIC;
    }
    double left = squares - score.z() * score.z();
    if (!(left > PERFECT * squares)) {
      return Outcome.PERFECT_FIT;
    }
    double error = Math.sqrt(left / (freedom - 1) / score.variance());
    result.setStudents(unit * score.score() / score.variance(), unit * error, freedom - 1);
    return Outcome.TESTED;
  }

  @Override
  public Sums sums() {
    return new Sums(
        score.score(), score.variance(), squares / freedom, fit.levels.samples(), fit.rank(), 2);
  }

  @Override
  public BitSet calledSlots() {
    BitSet slots = new BitSet();
    for (int slot : fit.levels.slots) {
      slots.set(slot);
    }
    return slots;
  }

  @Override
  public void addCarriers(Counter counter) {
    counter.add(carriers);
  }

  @Override
  public Samples samples() {
    return fit.samplesOf(genotype, score);
  }
}
