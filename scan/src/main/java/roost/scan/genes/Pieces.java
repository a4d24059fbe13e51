package roost.scan.genes;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives a set the model of its own batches, where lists that overlap elsewhere cover it separately.
 * Neighbouring sets mostly have the same, so the last fits are kept. Not thread-safe.
 */
final class Pieces {
  private final GeneStudy study;
  private final Runnable progress;

  private @Nullable Strata strata;
  private @Nullable Frame frame;

  /** In that frame, by the models that they were made from. */
  private final Map<NullFit, Model> refits = new HashMap<>();

  Pieces(GeneStudy study, Runnable progress) {
    this.study = study;
    this.progress = progress;
  }

  /** Lets go of the fits. */
  void endPanel() {
    refits.clear();
  }

  /**
   * Null if its batches list different sites, and nearly determine the phenotype.
   *
   * @param gene by the study's slots
   */
  @Nullable Model modelOf(Gene gene, Subject usual) {
    int[] pieces = gene.kits().pieces();
    if (pieces == null || study.traits().get(usual.model().index).boundToBatch()) {
      return usual.withoutGene();
    }
    Subject own = refit(gene, usual, study.batches().strataOf(pieces));
    boolean linear = usual.model().linear;
    if (!Fitted.isDetermined(usual.fit().spread(linear), own.fit().spread(linear))) {
      return own.withoutGene();
    }
    return gene.kits().sameSites() ? usual.withoutGene() : null;
  }

  private Subject refit(Gene gene, Subject usual, Strata finer) {
    NullFit model = usual.model();
    if (frame == null || !finer.equals(strata)) {
      refits.clear();
      frame = null; // It gives way to the next.
      frame = model.frame.with(finer, progress);
      strata = finer;
    }
    Frame own = frame;
    if (own.equals(model.frame)) {
      return usual;
    }
    return refits
        .computeIfAbsent(model, _ -> model.adjustedTo(own, usual.values()))
        .on(gene.in(own));
  }
}
