package roost.scan.genes;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adjusts one set for what the batches of all sets leave out: lists that overlap elsewhere but
 * cover it separately, its {@link Gaps}, and pooled batches with different sites. Each takes a new
 * fit, so the last ones are kept. Not thread-safe.
 */
final class KitAdjuster {
  /** A gap counts if the phenotype differs there by so many standard errors. */
  private static final double CLEAR = 5;

  private final GeneStudy study;
  private final Runnable progress;

  private @Nullable Strata strata;
  private @Nullable Frame start;
  private @Nullable Frame frame;

  /** In that frame, by the models that they were made from. */
  private final Map<NullFit, Model> refits = new HashMap<>();

  KitAdjuster(GeneStudy study, Runnable progress) {
    this.study = study;
    this.progress = progress;
  }

  /** Lets go of the fits. */
  void endPanel() {
    refits.clear();
  }

  /**
   * The model for a set. Null if its calls differ between groups that nearly determine the
   * phenotype.
   *
   * @param gene by the study's slots
   */
  @Nullable Model adjust(Gene gene, Subject given) {
    Kits kits = gene.kits();
    boolean isBound = study.traits().get(given.model().index).boundToBatch();
    Strata known = isBound ? given.model().frame.strata() : study.batches().strata();
    Subject subject = given;
    if (kits.pieces() != null && !isBound) {
      Strata cut = study.batches().strataOf(kits.pieces());
      Subject adjusted = refit(gene, given, cut);
      if (!isDetermined(given, adjusted)) {
        subject = adjusted;
        known = cut;
      } else if (!kits.sameSites()) {
        return null;
      }
    }
    Strata finer = known;
    for (BitSet gap : kits.gaps()) {
      if (differs(subject, gap)) {
        finer = finer.halved(slot -> gap.get(slot) ? 1 : gene.uncovered().get(slot) ? -1 : 0);
      }
    }
    // Tiny batches that list only what they carry show no kit by their gaps. A disease's stay
    // pooled, since so many intercepts bias a logistic fit.
    if (given.model().linear && !isBound && !kits.sameSites() && study.batches().poolsMany()) {
      finer = study.batches().unpooled(finer);
      if (finer.count() > Batches.MOST_STRATA) {
        return null;
      }
    }
    if (finer.count() == known.count()) {
      return subject.withoutGene();
    }
    Subject adjusted = refit(gene, given, finer);
    return isDetermined(given, adjusted) ? null : adjusted.withoutGene();
  }

  private static boolean isDetermined(Subject without, Subject with) {
    boolean linear = with.model().linear;
    return Fitted.isDetermined(without.fit().spread(linear), with.fit().spread(linear));
  }

  /** By Bernstein's bound, since a gap may hold few cases. */
  private static boolean differs(Subject subject, BitSet gap) {
    NullFit model = subject.model();
    SetFit fit = subject.fit();
    double score = 0;
    double weight = 0;
    for (int each = gap.nextSetBit(0); each >= 0; each = gap.nextSetBit(each + 1)) {
      int slot = model.frame.slotOf(each);
      double value = subject.values()[slot];
      if (!Double.isNaN(value)) {
        double move =
            fit.shift.length == 0 ? 0 : model.frame.covariates.design().predict(slot, fit.shift);
        double fitted = model.linear ? value - move : move == 0 ? value : Odds.moved(value, move);
        score += model.linear ? fitted : Odds.residual(fitted);
        weight += model.linear ? 1 : Odds.weight(fitted);
      }
    }
    double variance = weight * (1 - weight / fit.weight);
    return score * score
        > CLEAR
            * CLEAR
            * (model.linear ? variance * subject.variance() : variance + Math.abs(score) / 3);
  }

  private Subject refit(Gene gene, Subject given, Strata finer) {
    NullFit model = given.model();
    if (frame == null || !finer.equals(strata) || !model.frame.equals(start)) {
      refits.clear();
      frame = null; // It gives way to the next.
      frame = model.frame.with(finer, progress);
      strata = finer;
      start = model.frame;
    }
    Frame own = frame;
    if (own.equals(model.frame)) {
      return given;
    }
    return refits
        .computeIfAbsent(model, _ -> model.adjustedTo(own, given.values()))
        .on(gene.in(own));
  }
}
