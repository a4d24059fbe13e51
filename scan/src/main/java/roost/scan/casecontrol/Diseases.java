package roost.scan.casecontrol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.IntFunction;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Trait;
import roost.scan.text.DoubleStore;

/** The null models of a study's case/control phenotypes, which a machine's reducers share. */
public final class Diseases {
  final Samples samples;
  final List<NullModel> models;

  private Diseases(Samples samples, List<NullModel> models) {
    this.samples = samples;
    this.models = models;
  }

  /**
   * Fits them in parallel.
   *
   * @param names of the samples, by slot. They decide the draws, so that no order of files does
   */
  public static Diseases fit(
      List<Disease> diseases,
      RawCovariates covariates,
      IntFunction<String> names,
      DoubleStore store,
      Runnable progress)
      throws IOException {
    Samples samples = new Samples(covariates);
    NullFitter fitter = new NullFitter(samples, names, store, progress);
    try {
      return new Diseases(samples, diseases.parallelStream().map(fitter::fit).toList());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public List<Trait> traits() {
    return models.stream().map(model -> model.trait()).toList();
  }
}
