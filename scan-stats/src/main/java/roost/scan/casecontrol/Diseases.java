package roost.scan.casecontrol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import roost.scan.exact.DiseaseFit;
import roost.scan.stats.Trait;
import roost.scan.sums.Calls;
import roost.scan.support.DoubleStore;

/** The null models of a study's case/control phenotypes, which a machine's reducers share. */
public final class Diseases {
  final Samples samples;
  final List<NullModel> models;

  Diseases(Samples samples, List<NullModel> models) {
    this.samples = samples;
    this.models = models;
  }

  /** Fits them in parallel. */
  public static Diseases fit(
      List<Disease> diseases, Samples samples, DoubleStore store, Runnable progress)
      throws IOException {
    NullFitter fitter = new NullFitter(samples, store, progress);
    try {
      return new Diseases(samples, diseases.parallelStream().map(fitter::fit).toList());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** One of them, by its place in {@link #traits}. Valid until the buffer's next use. */
  public DiseaseFit fetch(int place, DoubleStore.Buffer buffer) {
    return models.get(place).fetch(buffer);
  }

  /** Whether its sums take no more than {@link DiseaseTester#bytesPerVariant}. */
  public boolean isRare(Calls calls) {
    return Genotype.isSurelyRare(samples, calls.carriers().size());
  }

  public List<Trait> traits() {
    return models.stream().map(model -> model.trait()).toList();
  }
}
