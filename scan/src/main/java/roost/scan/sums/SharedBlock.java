package roost.scan.sums;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Sums for linear phenotypes that few samples lack. Those without a residual are made once for all
 * panels, and each phenotype takes out the few samples that it lacks.
 */
public final class SharedBlock implements BlockSums {
  private final Layout layout;
  private final LackingSums lacking;
  private final ResidualSums residuals;

  /** By variant, the plain sums over all slots. */
  private final double[][] allUncalled;

  private final double[][] allCarriers;

  /** Takes the slots that lack any of the phenotypes that it will meet. */
  public SharedBlock(Design design, List<Calls> block, BitSet lackingAny) {
    layout = design.layout();
    boolean few = 2 * lackingAny.cardinality() < design.slots();
    lacking =
        new LackingSums(
            design,
            few
                ? block.stream().map(new SlotFilter(lackingAny, design.slots())::apply).toList()
                : block);
    residuals = new ResidualSums(design, block);
    PlainSums plain = new PlainSums(design);
    double[][] own = new double[block.size()][];
    Arrays.setAll(own, _ -> plain.allocate());
    allCarriers = new double[block.size()][];
    Arrays.setAll(allCarriers, _ -> Layout.allocate(layout.carrierSums()));
    Tiles.visit(
        design,
        layout.columns(),
        block,
        Calls::missing,
        (i, calls, from, to) -> plain.addSamples(calls.missing(), from, to, own[i]));
    Tiles.visit(
        design,
        layout.columns(),
        block,
        Calls::carriers,
        (i, calls, from, to) -> plain.addCarriers(calls, from, to, allCarriers[i]));
    allUncalled = new double[block.size()][layout.sampleSums()];
    for (int i = 0; i < own.length; i++) {
      plain.copyTo(own[i], allUncalled[i], 0);
    }
  }

  @Override
  public void start(Panel panel, int lanes) {
    residuals.start(panel);
    lacking.start(panel, lanes);
  }

  @Override
  public void pick(Panel panel, int variant, int lane, double[] uncalled, double[] carriers) {
    System.arraycopy(allUncalled[variant], 0, uncalled, 0, layout.sampleSums());
    System.arraycopy(allCarriers[variant], 0, carriers, 0, layout.carrierSums());
    lacking.subtract(lane, variant, uncalled, carriers);
    residuals.copyTo(lane, variant, uncalled, carriers);
  }
}
