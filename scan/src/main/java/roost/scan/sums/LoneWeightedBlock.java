package roost.scan.sums;

/** The sums of {@link WeightedBlock}, to the last bit, for a phenotype with a panel to itself. */
public final class LoneWeightedBlock implements BlockSums {
  private final Layout layout;
  private final NarrowSums summer;
  private final Tiles tiles;
  private Block block = Block.EMPTY;

  /** By variant. The uncalled are in the form of {@link #summer}. */
  private double[] carrierSums = {};

  private double[] uncalledSums = {};

  public LoneWeightedBlock(Design design) {
    layout = design.layout();
    summer = new NarrowSums(design);
    tiles = new Tiles(design);
  }

  @Override
  public void take(Block block) {
    this.block = block;
  }

  @Override
  public void start(Panel panel, int lanes) {
    carrierSums = Layout.cleared(carrierSums, block.size() * layout.carrierSums());
    uncalledSums = Layout.cleared(uncalledSums, block.size() * summer.length());
    tiles.visit(
        layout.columns() + 1,
        block.carriers(),
        (i, list, from, to) ->
            summer.addCarriers(panel, list, from, to, carrierSums, i * layout.carrierSums()));
    tiles.visit(
        layout.columns() + 1,
        block.missing(),
        (i, list, from, to) ->
            summer.addSamples(panel, list, from, to, uncalledSums, i * summer.length()));
  }

  @Override
  public void pick(Panel panel, int variant, int lane, double[] uncalled, double[] carriers) {
    summer.copy(uncalledSums, variant * summer.length(), uncalled);
    System.arraycopy(
        carrierSums, variant * layout.carrierSums(), carriers, 0, layout.carrierSums());
  }
}
