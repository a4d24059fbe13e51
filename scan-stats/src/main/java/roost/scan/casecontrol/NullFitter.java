package roost.scan.casecontrol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import roost.scan.exact.DiseaseFitter;
import roost.scan.exact.Odds;
import roost.scan.exact.SoftFit;
import roost.scan.exact.WholeFit;
import roost.scan.stats.Trait;
import roost.scan.support.DoubleStore;

/** Makes null models. Thread-safe. */
final class NullFitter {
  /** About so many for each covariate that needs them. */
  private static final int WITNESSES = 32;

  private final Samples samples;
  private final DoubleStore store;
  private final Runnable progress;

  NullFitter(Samples samples, DoubleStore store, Runnable progress) {
    this.samples = samples;
    this.store = store;
    this.progress = progress;
  }

  /** Raises {@link UncheckedIOException} if it can't be stored. */
  NullModel fit(Disease disease) {
    try {
      return fitAndStore(disease);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private NullModel fitAndStore(Disease disease) throws IOException {
    IntToDoubleFunction offsets = disease.offsets().get();
    WholeFit fit =
        new DiseaseFitter(
                samples.tiles, disease.outcomes().get(), offsets, disease.rank(), progress)
            .fit();
    float[] odds = fit.odds();
    float[] weights = Odds.weights(odds);
    Overall overall = new Overall(samples, fit, weights);
    ListTotals.Source listSums = new ListTotals(samples).sumEachList(odds, overall.grid);
    Information whole = ListTotals.wholeOf(samples, listSums);
    overall.finish(whole, fit, weights);
    Draws draws = Draws.of(overall.usable, weights, fit.spreads(), samples);
    Offsets kept = Offsets.of(offsets, fit, samples.design, store);
    return new NullModel(
        kept,
        Trait.ofDisease(disease.index(), disease.name(), overall.usable, disease.rank()),
        disease.rank() == 1 && kept.equals(Offsets.NONE),
        store(odds, listSums.kept(), draws.members()),
        draws.ends(),
        draws.sound(samples, weights, whole),
        overall,
        new Ranks(fit.slopes(), fit.varyingSlopes()),
        Leverages.of(samples, fit, weights, whole, overall, store),
        new Redundancies(samples.slots),
        witnesses(fit),
        fit.deep(),
        fit.hasCertain(),
        new SoftFit());
  }

  private int[] witnesses(WholeFit fit) {
    int lost = fit.slopes() - fit.varyingSlopes();
    int[] certain = lost == 0 ? new int[0] : Odds.certainSlots(fit.odds());
    double chance = (double) WITNESSES * lost / certain.length;
    return Arrays.stream(certain).filter(slot -> samples.luck[slot] < chance).toArray();
  }

  private NullModel.Stored store(float[] odds, float[] listSums, float[] members)
      throws IOException {
    return new NullModel.Stored(store.add(odds), store.add(listSums), store.add(members));
  }
}
