package roost.scan.genes;

import java.util.Arrays;
import java.util.List;
import roost.scan.levels.LevelFit;
import roost.scan.levels.Levels;
import roost.scan.stats.Equations;
import roost.scan.stats.LinearFit;
import roost.scan.stats.Vectors;
import roost.scan.sums.Design;

/**
 * How much more a column's called samples spread than all, under a linear {@link OwnFit}.
 *
 * <p>That is Σme over the calls, for a sample's {@link CalledMeans mean} m and the excess e of her
 * squared residual. It is −Σme over the gaps, unless e goes with the covariates. Then that sum can
 * be far too large, since m is mostly noise in an ancestry without calls. The part of e that they
 * explain has the same sum with m as with the copies themselves, which gives a bound.
 */
final class CalledSpread {
  private final Gene gene;

  /** By the frame's slots: the part of e that the covariates explain. */
  private final double[] explained;

  /** For each of the set's lacks: the sums of e, and of its other part. */
  private final List<Lack.Sums> sums;

  /** Takes the design of the subject's shared model. */
  CalledSpread(Subject subject, Design design, LevelFit fit) {
    gene = subject.gene();
    int[] slots = subject.model().slotsOf(gene);
    double[] whole = excessesOf(fit, slots);
    Equations equations = subject.fit().equations;
    double[] products = equations.newVector();
    for (int i = 0; i < slots.length; i++) {
      design.addRow(slots[i], whole[i], products);
    }
    equations.whiten(products);
    double[] left = whole.clone();
    LinearFit.subtractFit(design, equations, products, slots, left);

    explained = new double[design.slots()];
    float[] excesses = new float[design.slots()];
    float[] others = new float[design.slots()];
    for (int i = 0; i < slots.length; i++) {
      int ofStudy = subject.model().frame.studySlotOf(slots[i]);
      explained[slots[i]] = whole[i] - left[i];
      excesses[ofStudy] = (float) whole[i];
      others[ofStudy] = (float) left[i];
    }
    sums = gene.kits().lacks().stream().map(lack -> lack.sums(excesses, others)).toList();
  }

  private static double[] excessesOf(LevelFit fit, int[] slots) {
    Levels levels = fit.levels();
    double[] residuals = fit.residuals();
    double variance = Vectors.dot(residuals, residuals) / (levels.samples() - levels.count());
    return Arrays.stream(slots)
        .map(fit::sampleOf)
        .mapToDouble(
            i ->
                i >= 0 && variance > 0
                    ? residuals[i] * residuals[i] / variance
                        - (1 - 1.0 / levels.size(levels.levelOf(i)))
                    : 0)
        .toArray();
  }

  /** What a column's V gains, in residual variances. */
  double varianceOf(Gene.Column column) {
    double byGaps = -column.lacked().total(place -> sums.get(place).first());
    double[] bound = {-column.lacked().total(place -> sums.get(place).second())};
    gene.forCarriers(
        column, (carrier, copies) -> bound[0] += copies * explained[gene.slots()[carrier]]);
    return Math.max(0, Math.min(byGaps, bound[0]) * column.usualCopies());
  }
}
