package roost.scan.sums;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Sums for linear phenotypes that few samples lack. Those without a residual are made once for all
 * panels, and each phenotype takes out the few samples that it lacks.
 */
public final class SharedBlock implements BlockSums {
  private final Design design;
  private final Layout layout;
  private final PlainSums plain;
  private final LackingSums lacking;
  private final ResidualSums residuals;
  private Block block = Block.EMPTY;

  /** By variant, the plain sums over all slots. The uncalled are in the form of {@link #plain}. */
  private double[] allUncalled = {};

  private double[] allCarriers = {};

  /** Takes the slots that lack any of the phenotypes that it will meet. */
  public SharedBlock(Design design, BitSet lackingAny) {
    this.design = design;
    layout = design.layout();
    plain = new PlainSums(design);
    lacking = new LackingSums(design, lackingAny);
    residuals = new ResidualSums(design);
  }

  @Override
  public void take(Block block) {
    this.block = block;
    lacking.take(block);
    allUncalled = Layout.cleared(allUncalled, block.size() * plain.length());
    allCarriers = Layout.cleared(allCarriers, block.size() * layout.carrierSums());
    Tiles.visit(
        design,
        layout.columns(),
        block.missing(),
        (i, list, from, to) ->
            plain.addSamples(list.slots(), from, to, allUncalled, i * plain.length()));
    Tiles.visit(
        design,
        layout.columns(),
        block.carriers(),
        (i, list, from, to) ->
            plain.addCarriers(list, from, to, allCarriers, i * layout.carrierSums()));
  }

  @Override
  public void start(Panel panel, int lanes) {
    residuals.start(block, panel);
    lacking.start(panel, lanes);
  }

  @Override
  public void pick(Panel panel, int variant, int lane, double[] uncalled, double[] carriers) {
    Arrays.fill(uncalled, 0);
    plain.copy(allUncalled, variant * plain.length(), uncalled, 0);
    System.arraycopy(
        allCarriers, variant * layout.carrierSums(), carriers, 0, layout.carrierSums());
    lacking.subtract(lane, variant, uncalled, carriers);
    residuals.copyTo(lane, variant, uncalled, carriers);
  }
}
