package roost.scan.rows;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.scan.stats.CaseControlTest;
import roost.scan.stats.LinearTest;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Subject;
import roost.scan.sums.Calls;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.ListSums;
import roost.scan.sums.Panel;
import roost.scan.sums.SampleLists;
import roost.scan.sums.WeightedSums;

/** Tests a block of variants against a panel, for the panels of one design. Not thread-safe. */
final class BlockTester {
  /** The rows of so many bytes stay in a core's second cache while the variants visit them. */
  private static final int TILE_BYTES = 1 << 19;

  private final Design design;
  private final Layout layout;
  private final Budget budget;
  private final LinearTest linear;
  private final CaseControlTest caseControl;
  private final Map<Integer, WeightedSums> summers = new HashMap<>();
  private final Result result = new Result();
  private final double[] samplesOfOne;
  private final double[] carriersOfOne;
  private double[] carrierSums = {};
  private double[] missingSums = {};

  BlockTester(Design design, SampleLists lists, Budget budget) {
    this.design = design;
    this.budget = budget;
    layout = design.layout();
    linear = new LinearTest(design);
    caseControl = new CaseControlTest(design, lists, budget.sums());
    samplesOfOne = new double[layout.sampleSums()];
    carriersOfOne = new double[layout.carrierSums()];
  }

  /** Hands each row to its phenotype's part. */
  void test(List<Variant> block, TraitGroup group, Panel panel, List<Part> parts)
      throws IOException {
    int width = panel.width();
    WeightedSums summer = summers.computeIfAbsent(width, _ -> new WeightedSums(design, width));
    ListSums.Total total = group.listSums().start();
    int each = layout.carrierSums() * width;
    int atOnce = Math.clamp(budget.sums() / Double.BYTES / each, 1, block.size());
    for (int from = 0; from < block.size(); from += atOnce) {
      List<Variant> variants = block.subList(from, Math.min(from + atOnce, block.size()));
      sumCarriers(variants, panel, summer);
      for (int i = 0; i < variants.size(); i++) {
        Variant variant = variants.get(i);
        Calls calls = variant.calls();
        if (calls == null) {
          for (Trait trait : group.traits()) {
            parts.get(trait.index()).writeRepeated(variant);
          }
          continue;
        }
        double[] covered = total.moveTo(calls.lists(), panel, summer);
        missingSums = Layout.cleared(missingSums, layout.sampleSums() * width);
        summer.addSamples(panel, calls.missing(), missingSums);
        for (int lane = 0; lane < group.traits().size(); lane++) {
          pick(covered, i * each, lane, width);
          Trait trait = group.traits().get(lane);
          Subject subject = new Subject(calls, panel, lane, samplesOfOne, carriersOfOne);
          test(variant, trait, subject, parts.get(trait.index()));
        }
      }
    }
    total.finish();
  }

  private void sumCarriers(List<Variant> variants, Panel panel, WeightedSums summer) {
    int each = layout.carrierSums() * panel.width();
    carrierSums = Layout.cleared(carrierSums, each * variants.size());
    int tile = Math.max(1, TILE_BYTES / Double.BYTES / (layout.columns() + panel.width()));
    int[] done = new int[variants.size()];
    for (int start = 0; start < design.slots(); start += tile) {
      for (int i = 0; i < done.length; i++) {
        Calls calls = variants.get(i).calls();
        if (calls != null) {
          int end = firstFrom(calls.carriers(), done[i], start + tile);
          summer.addCarriers(panel, calls, done[i], end, carrierSums, i * each);
          done[i] = end;
        }
      }
    }
  }

  private static int firstFrom(int[] slots, int from, int least) {
    int at = from;
    while (at < slots.length && slots[at] < least) {
      at++;
    }
    return at;
  }

  /** Copies out one phenotype's sums. */
  private void pick(double[] covered, int carriersAt, int lane, int width) {
    for (int i = 0, at = lane; i < samplesOfOne.length; i++, at += width) {
      samplesOfOne[i] = covered[at] - missingSums[at];
    }
    for (int i = 0, at = carriersAt + lane; i < carriersOfOne.length; i++, at += width) {
      carriersOfOne[i] = carrierSums[at];
    }
  }

  private void test(Variant variant, Trait trait, Subject subject, Part part) throws IOException {
    Alleles alleles =
        new Alleles(
            (int) samplesOfOne[Layout.COUNT],
            (long) carriersOfOne[Layout.COPIES],
            subject.calls().countsRef(),
            variant.halved());
    if (part.admits(alleles)) {
      Outcome outcome =
          trait.linear()
              ? linear.test(samplesOfOne, carriersOfOne, result)
              : caseControl.test(trait.index(), trait.usable(), subject, result);
      part.write(variant, alleles, outcome, result);
    }
  }
}
