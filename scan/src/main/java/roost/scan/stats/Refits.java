package roost.scan.stats;

import java.util.BitSet;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.Listed;
import roost.scan.sums.NarrowSums;
import roost.scan.sums.Panel;
import roost.scan.sums.SampleLists;

/**
 * Fits the null model again, for variants whose called samples are unlike the phenotype's as a
 * whole. A result is valid until the next call. Not thread-safe.
 */
final class Refits {
  private record Pattern(int phenotype, BitSet lists) {}

  /** A null model, and its sums over the samples that it was fitted on. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Fit(LogisticFit model, double[] sums) {}

  private final Design design;
  private final CarrierLister lister;
  private final SampleLists lists;
  private final NarrowSums summer;
  private final long mostPatterns;
  private final LinkedHashMap<Pattern, Fit> fits = new LinkedHashMap<>(16, 0.75f, true);
  private @Nullable Panel panel;

  Refits(Design design, SampleLists lists, CarrierLister lister, long cacheBytes) {
    this.lister = lister;
    this.design = design;
    this.lists = lists;
    summer = new NarrowSums(design);
    mostPatterns = cacheBytes / (8L * design.layout().sampleSums() + lists.size() / 8 + 500);
  }

  /** The subject under the fit on its lists, which many variants share. */
  Subject onLists(int phenotype, Subject subject) {
    Calls calls = subject.calls();
    Pattern pattern = new Pattern(phenotype, calls.lists());
    Fit fit = fits.get(pattern);
    if (fit == null) {
      fit = fit(subject, usable(subject, lists.slotsOf(calls.lists())));
      fits.put(pattern, fit);
      if (fits.size() > mostPatterns) {
        fits.pollFirstEntry();
      }
    }
    setResiduals(fit, subject, design.farSlots());
    setResiduals(fit, subject, calls.missing());
    setResiduals(fit, subject, lister.of(calls.carriers()));
    double[] samples = Layout.allocate(design.layout().sampleSums());
    summer.sumSamples(panel(), calls.missing(), samples);
    for (int i = 0; i < samples.length; i++) {
      samples[i] = fit.sums()[i] - samples[i];
    }
    return withCarriers(calls, samples);
  }

  /** The usable samples that have a call. */
  int[] called(Subject subject) {
    BitSet slots = lists.slotsOf(subject.calls().lists());
    for (int slot : subject.calls().missing().toArray()) {
      slots.clear(slot);
    }
    return usable(subject, slots);
  }

  /** The subject under the fit on its {@link #called} samples, all of which get their residuals. */
  Subject onCalled(Subject subject, int[] called) {
    Fit fit = fit(subject, called);
    setResiduals(fit, subject, lister.of(subject.calls().carriers()));
    return withCarriers(subject.calls(), fit.sums());
  }

  private static int[] usable(Subject subject, BitSet slots) {
    return slots.stream().filter(slot -> subject.residual(slot) != 0).toArray();
  }

  private Fit fit(Subject subject, int[] slots) {
    double[] residuals = panel().residuals();
    for (int slot : slots) {
      residuals[slot] = subject.residual(slot);
    }
    LogisticFit model = LogisticFit.fit(design, slots, residuals);
    double[] sums = Layout.allocate(design.layout().sampleSums());
    summer.sumSamples(panel(), Listed.of(slots), sums);
    return new Fit(model, sums);
  }

  private void setResiduals(Fit fit, Subject subject, Listed slots) {
    double[] residuals = panel().residuals();
    for (int slot : slots.toArray()) {
      double outcome = subject.residual(slot);
      residuals[slot] = outcome == 0 ? 0 : fit.model().residual(slot, outcome);
    }
  }

  private Subject withCarriers(Calls calls, double[] samples) {
    double[] carriers = Layout.allocate(design.layout().carrierSums());
    Listed listed = lister.of(calls.carriers());
    summer.addCarriers(panel(), listed, listed.from(), listed.to(), carriers, 0);
    return new Subject(calls, panel(), 0, samples, carriers);
  }

  private Panel panel() {
    if (panel == null) {
      panel = new Panel(design, false, 1, new double[design.slots()]);
    }
    return panel;
  }
}
