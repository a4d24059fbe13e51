package roost.scan.stats;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Design;

/**
 * A single variant's linear row.
 *
 * @param adjusted its regressions on the covariates, or null if sums could not give them
 */
record VariantRow(
    Sums sums,
    Subject subject,
    @Nullable Adjusted adjusted,
    RawCovariates covariates,
    Runnable progress)
    implements LinearRow {
  @Override
  public BitSet calledSlots() {
    return subject.calls().calledSlots(covariates.lists);
  }

  @Override
  public void addCarriers(Counter counter) {
    counter.add(ofVariant());
  }

  @Override
  public Carriers ofVariant() {
    return subject.calls().carriers();
  }

  @Override
  public Samples samples() {
    Called called = new Called(subject, covariates.lists, new CarrierLister());
    int[] slots = called.slots;
    double[] g = called.copies;
    if (called.sign < 0) {
      Arrays.setAll(g, i -> 2 - g[i]);
    }
    double[] r = new double[slots.length];
    if (adjusted == null) {
      Trait trait = subject.trait();
      Arrays.setAll(r, i -> trait.values().applyAsDouble(slots[i]) / trait.unit());
      LinearFit.removeRawCovariates(covariates, slots, progress, g, r);
    } else {
      Arrays.setAll(r, i -> subject.residual(slots[i]));
      Design design = covariates.design;
      LinearFit.subtractFit(design, adjusted.equations, adjusted.genotype, slots, g);
      LinearFit.subtractFit(design, adjusted.equations, adjusted.residual, slots, r);
    }
    return new Samples(slots, g, r);
  }
}
