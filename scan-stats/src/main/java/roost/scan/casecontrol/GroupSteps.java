package roost.scan.casecontrol;

import static roost.scan.casecontrol.Floats.STRIP;

import java.util.Arrays;
import java.util.List;

/**
 * The first tier for a few variants and a strip of diseases. What has a lane for each disease goes
 * variant by variant. The draws go disease by disease, so that their members stay in the cache. It
 * is reused.
 */
final class GroupSteps {
  /**
   * Its factors take so small a part of a panel's heap, and its rows three times that. A design
   * with many levels then has fewer variants in a group.
   */
  private static final int PART = 32;

  /** The most variants. */
  final int size;

  private final StripFactorer factorer;
  private final StripCarriers carriers;
  private final StripInformation[] informations;
  private final StripSteps[] steps;

  GroupSteps(Samples samples, PanelOdds odds, CallBits bits, int lanes, long panelBytes) {
    long each = (long) Double.BYTES * StripSolver.newMatrix(samples).length;
    size = Math.clamp(panelBytes / PART / each, 1, CallBits.VARIANTS);
    factorer = new StripFactorer(samples);
    carriers = new StripCarriers(samples, odds);
    StripSteps.Tools tools =
        new StripSteps.Tools(
            carriers,
            new MovedCarriers(samples, carriers),
            new DrawnRemainders(samples, bits),
            new PlainSquares(samples));
    informations = new StripInformation[size];
    steps = new StripSteps[size];
    Arrays.setAll(informations, _ -> new StripInformation(samples));
    Arrays.setAll(
        steps, i -> new StripSteps(samples, tools, informations[i], Math.min(STRIP, lanes)));
  }

  /** Goes to some diseases, of which the first has this lane in the panel. */
  void start(List<Lane> strip, int first) {
    factorer.start(strip);
    carriers.start(strip, first);
  }

  /** Lets go of the block. */
  void forget() {
    carriers.forget();
    Arrays.stream(steps).forEach(StripSteps::forget);
  }

  /** By its place in the group. */
  StripSteps of(int variant) {
    return steps[variant];
  }

  /**
   * Takes the steps of some rows, by variant and lane.
   *
   * @param likes for each variant, the first that has the same totals
   */
  void take(RowSource[][] rows, int[] likes, long drawBytes) {
    for (int i = 0; i < rows.length; i++) {
      if (likes[i] == i) {
        factorer.factor(rows[i], informations[i]);
      }
      steps[i].start(rows[i], informations[likes[i]]);
    }
    for (boolean draws = true; draws; ) {
      for (int lane = 0; lane < rows[0].length; lane++) {
        for (int i = 0; i < rows.length; i++) {
          steps[i].takeDraw(lane);
        }
        rows[0][lane].row().lane().trim(drawBytes);
      }
      draws = false;
      for (int i = 0; i < rows.length; i++) {
        draws |= steps[i].takeSecondSteps();
      }
    }
  }
}
