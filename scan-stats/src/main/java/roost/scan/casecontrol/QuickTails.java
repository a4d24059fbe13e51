package roost.scan.casecontrol;

import java.util.Arrays;
import roost.scan.stats.FewCarriers;
import roost.scan.stats.Saddlepoint;
import roost.scan.stats.Saddlepoint.Tails;

/** The exact or saddlepoint P at a fit without the genotype, with its error figure. */
record QuickTails(RowSums sums, RowDraw draw, Estimate estimate, Genotype genotype) {
  private static final double LN_10 = StrictMath.log(10);

  Tails of(double score) {
    FewCarriers few = new FewCarriers();
    if (!draw.listsAllCarriers()
        || sums.copies() > 2 * FewCarriers.MOST_WITH_FEW_CASES
        || draw.sumOverListed((terms, i) -> add(terms, i, few) ? 0 : 1) > 0
        || !few.giveP(estimate.variance)) {
      return new Saddlepoint(
              new DrawnCumulants(draw, estimate, sums.filler, genotype.isWhole()),
              estimate.variance)
          .tails(score);
    }
    // A far tail that starts at an outcome gains or loses it with the least change.
    double shift = estimate.scoreError + Math.abs(few.score() - score);
    double ofEdge = Math.abs(few.log10P(-shift) - few.log10P(shift));
    double ofChances =
        estimate.errorOfLogOdds(QuickTails::listedResiduals, 0)
            + shift * Math.abs(score) / estimate.variance;
    return new Tails(few.log10P(0), ofEdge + ofChances / LN_10);
  }

  private static boolean add(Terms terms, int i, FewCarriers few) {
    boolean isCase = terms.members.odds[i] > 0;
    double less = terms.chance[i];
    double more = less < 0.5 ? 1 - less : terms.weight[i] / less;
    double odds = terms.members.sign[i] > 0 ? less / more : more / less;
    double ifCertain = isCase ? 1e30 : 0;
    return few.add(terms.genotype[i], isCase, terms.called[i] > 0 ? odds : ifCertain);
  }

  private static float[] listedResiduals(Terms terms) {
    Members members = terms.members;
    Arrays.fill(terms.first, 0);
    for (int i = 0; terms.role == Terms.Role.LISTED && i < members.people.count; i++) {
      float seen = members.odds[i] * members.sign[i] > 0 ? 1 : 0;
      terms.first[i] = terms.called[i] * members.sign[i] * (seen - terms.chance[i]);
    }
    return terms.first;
  }
}
