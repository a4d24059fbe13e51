package roost.scan.sums;

/** Sums for wide panels whose phenotypes have their own weights, and share only the covariates. */
public final class WeightedBlock implements BlockSums {
  private static final int NONE = -1;

  private final Layout layout;
  private final Summers summers;
  private final Tiles tiles;

  /** By variant, sum and lane. */
  private double[] carrierSums = {};

  /** Of one variant. Tiles wouldn't help, since they are as large as its rows in a tile. */
  private double[] uncalledSums = {};

  private Block block = Block.EMPTY;
  private int summedVariant = NONE;

  public WeightedBlock(Design design, Summers summers) {
    this.summers = summers;
    layout = design.layout();
    tiles = new Tiles(design);
  }

  @Override
  public void take(Block block) {
    this.block = block;
  }

  @Override
  public void start(Panel panel, int lanes) {
    int each = layout.carrierSums() * panel.width();
    WeightedSums summer = summers.of(panel);
    summedVariant = NONE;
    uncalledSums = Layout.cleared(uncalledSums, layout.sampleSums() * panel.width());
    carrierSums = Layout.cleared(carrierSums, each * block.size());
    tiles.visit(
        layout.columns() + panel.width(),
        block.carriers(),
        (i, list, from, to) -> summer.addCarriers(panel, list, from, to, carrierSums, i * each));
  }

  @Override
  public void pick(Panel panel, int variant, int lane, double[] uncalled, double[] carriers) {
    int width = panel.width();
    if (variant != summedVariant) {
      summedVariant = variant;
      summers.of(panel).sumSamples(panel, block.missing().get(variant), uncalledSums);
    }
    for (int i = 0; i < layout.sampleSums(); i++) {
      uncalled[i] = uncalledSums[i * width + lane];
    }
    int at = variant * layout.carrierSums() * width + lane;
    for (int i = 0; i < layout.carrierSums(); i++) {
      carriers[i] = carrierSums[at + i * width];
    }
  }
}
