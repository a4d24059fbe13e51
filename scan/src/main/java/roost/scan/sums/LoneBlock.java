package roost.scan.sums;

import java.util.Arrays;

/**
 * The sums of {@link SharedBlock}, to the last bit, for a phenotype that has a panel to itself. It
 * has nothing to share, so those with its residuals are made in the same passes as the others. Sums
 * of bits are exact, so they simply pass over the samples that lack it.
 */
public final class LoneBlock implements BlockSums {
  private final Design design;
  private final Tiles tiles;
  private final CommonSums common;
  private final Moments moments;
  private final CarrierSums allCarriers;
  private final CarrierSums lackingCarriers;
  private final double[] lackingUncalled;

  /** The slots that have the phenotype. */
  private final long[] usable;

  private Listed chosen = Listed.NONE;
  private Block block = Block.EMPTY;

  /** By variant, in the form of {@link #moments}. */
  private double[] allUncalled = {};

  public LoneBlock(Design design) {
    this.design = design;
    tiles = new Tiles(design);
    common = new CommonSums(design);
    moments = new Moments(design);
    allCarriers = new CarrierSums(design);
    lackingCarriers = new CarrierSums(design);
    lackingUncalled = new double[moments.length()];
    usable = new long[Math.ceilDiv(design.slots(), Long.SIZE)];
  }

  @Override
  public void take(Block block) {
    this.block = block;
  }

  @Override
  public void start(Panel panel, int lanes) {
    double[] residuals = panel.residuals();
    findUsable(residuals);
    int doubles = design.layout().columns() + 1;
    allCarriers.clear(block.size());
    lackingCarriers.clear(block.size());
    common.add(block.common(), usable, residuals, allCarriers);
    tiles.visit(
        doubles,
        block.listedCarriers(),
        (i, list, from, to) -> {
          allCarriers.add(i, list, from, to, residuals);
          int count = chooseLacking(list, from, to);
          if (count > 0) {
            lackingCarriers.add(i, chosen, 0, count, residuals);
          }
        });
    allUncalled = Layout.cleared(allUncalled, block.size() * moments.length());
    tiles.visit(
        doubles,
        block.missing(),
        (i, list, from, to) ->
            moments.add(list.slots(), from, to, residuals, allUncalled, i * moments.length()));
  }

  private void findUsable(double[] residuals) {
    for (int word = 0; word < usable.length; word++) {
      long bits = 0;
      for (int slot = word << 6; slot < Math.min(design.slots(), (word + 1) << 6); slot++) {
        bits |= (long) Panel.has(residuals[slot]) << slot;
      }
      usable[word] = bits;
    }
  }

  /** Copies the entries that lack the phenotype to {@link #chosen}, and counts them. */
  private int chooseLacking(Listed list, int from, int to) {
    if (chosen.size() < to - from) {
      chosen = new Listed(new int[2 * (to - from)], new char[2 * (to - from)], 0, 2 * (to - from));
    }
    int[] slots = list.slots();
    int[] places = chosen.slots();
    int count = 0;
    for (int i = from; i < to; i++) {
      places[count] = i;
      count += (int) (~usable[slots[i] >>> 6] >>> slots[i]) & 1;
    }
    for (int i = 0; i < count; i++) {
      chosen.units()[i] = list.units().length == 0 ? 0 : list.units()[places[i]];
      places[i] = slots[places[i]];
    }
    return count;
  }

  @Override
  public void pick(Panel panel, int variant, int lane, double[] uncalled, double[] carriers) {
    Listed missing = block.missing().get(variant);
    int count = chooseLacking(missing, missing.from(), missing.to());
    Arrays.fill(lackingUncalled, 0);
    moments.add(chosen.slots(), 0, count, null, lackingUncalled, 0);
    Arrays.fill(uncalled, 0);
    moments.addTo(uncalled, 1, allUncalled, variant * moments.length());
    moments.addTo(uncalled, -1, lackingUncalled, 0);
    moments.copyResiduals(uncalled, allUncalled, variant * moments.length());
    allCarriers.difference(variant, lackingCarriers, variant, carriers);
  }
}
