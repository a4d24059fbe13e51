package roost.scan.casecontrol;

import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import roost.scan.exact.DiseaseFit;
import roost.scan.exact.Odds;
import roost.scan.exact.SoftFit;
import roost.scan.exact.WholeFit;
import roost.scan.stats.Trait;

/** A null model with its odds, as exact rows take it. */
@SuppressWarnings("ArrayRecordComponent")
record FetchedModel(NullModel model, float[] odds) implements DiseaseFit {
  @Override
  public Trait trait() {
    return model.trait();
  }

  @Override
  public boolean has(int slot) {
    return odds[slot] != 0;
  }

  @Override
  public boolean isCase(int slot) {
    return odds[slot] > 0;
  }

  @Override
  public double logOdds(int slot) {
    return Odds.varies(odds[slot]) && model.excess(slot) == 0
        ? Odds.logOdds(odds[slot])
        : Double.NaN;
  }

  @Override
  public IntToDoubleFunction offsets() {
    return model.offsets().given(odds);
  }

  @Override
  public Optional<RoughSpreads> roughSpreads() {
    return Optional.ofNullable(model.leverages())
        .map(Leverages::spreads)
        .map(stored -> (from, count, into) -> stored.read(from, count, into, 0));
  }

  @Override
  public double[] matrix() {
    return model.overall().matrix;
  }

  @Override
  public WholeFit.Deep deep() {
    return model.deep();
  }

  @Override
  public int slopes() {
    return model.ranks().slopes();
  }

  @Override
  public int varyingSlopes() {
    return model.ranks().varyingSlopes();
  }

  @Override
  public boolean hasCertain() {
    return model.hasCertain();
  }

  @Override
  public SoftFit softFit() {
    return model.softFit();
  }
}
