package roost.scan.sums;

import java.util.Arrays;

/**
 * Sums for wide panels of linear phenotypes that few samples lack. Those without a residual are
 * made once for all panels, and each phenotype takes out the few samples that it lacks.
 */
public final class SharedBlock implements BlockSums {
  private final Layout layout;
  private final Tiles tiles;
  private final CommonSums common;
  private final CommonLacking commonLacking;
  private final Moments moments;
  private final CarrierSums allCarriers;
  private final CarrierSums lackingCarriers;
  private final LackingLanes pairing = new LackingLanes();
  private final LackingSums lacking;
  private final ResidualSums residuals;
  private final double[] noResiduals;
  private final long[] everyone;
  private Block block = Block.EMPTY;

  /** By variant, in the form of {@link #moments}. */
  private double[] allUncalled = {};

  /** Those of the variant in hand, in the usual layout. */
  private final double[] variantUncalled;

  public SharedBlock(Design design) {
    layout = design.layout();
    tiles = new Tiles(design);
    common = new CommonSums(design);
    commonLacking = new CommonLacking(design);
    moments = new Moments(design);
    allCarriers = new CarrierSums(design);
    lackingCarriers = new CarrierSums(design);
    lacking = new LackingSums(design);
    residuals = new ResidualSums(design);
    noResiduals = new double[design.slots()];
    everyone = new long[Math.ceilDiv(design.slots(), Long.SIZE)];
    Arrays.fill(everyone, -1);
    variantUncalled = new double[layout.sampleSums()];
  }

  @Override
  public void take(Block block) {
    this.block = block;
    allCarriers.clear(block.size());
    common.add(block.common(), everyone, noResiduals, allCarriers);
    tiles.visit(
        layout.columns() + 1,
        block.listedCarriers(),
        (i, list, from, to) -> allCarriers.add(i, list, from, to, noResiduals));
    allUncalled = Layout.cleared(allUncalled, block.size() * moments.length());
    tiles.visit(
        layout.columns(),
        block.missing(),
        (i, list, from, to) ->
            moments.add(list.slots(), from, to, null, allUncalled, i * moments.length()));
  }

  @Override
  public void start(Panel panel, int lanes) {
    lacking.clear();
    residuals.start(panel, block.size());
    lackingCarriers.clear(block.size() * panel.width());
    tiles.visit(panel.width(), block.carriers(), residuals::addCarriers);
    commonLacking.add(block.common(), panel, lackingCarriers);
    tiles.visit(
        layout.columns() + 1,
        block.listedCarriers(),
        (i, list, from, to) -> addLackingCarriers(panel, i, list, from, to));
    tiles.visit(panel.width() + layout.columns(), block.missing(), residuals::addUncalled);
  }

  private void addLackingCarriers(Panel panel, int variant, Listed list, int from, int to) {
    for (int start = from; start < to; start += LackingLanes.CHUNK) {
      int count =
          pairing.pair(panel, list.slots(), start, Math.min(to, start + LackingLanes.CHUNK));
      lackingCarriers.scatter(variant * panel.width(), list, start, pairing.pairs, count);
    }
  }

  @Override
  public void pick(Panel panel, int variant, int lane, double[] uncalled, double[] carriers) {
    if (lane == 0) {
      Arrays.fill(variantUncalled, 0);
      moments.addTo(variantUncalled, 1, allUncalled, variant * moments.length());
      lacking.reach(variant, block.missing(), panel);
    }
    lacking.difference(variantUncalled, variant, lane, uncalled);
    allCarriers.difference(variant, lackingCarriers, variant * panel.width() + lane, carriers);
    residuals.copyTo(lane, variant, uncalled, carriers);
  }
}
