package roost.scan.casecontrol;

import static roost.scan.casecontrol.SlotSums.RUN;

import java.util.Arrays;
import roost.scan.exact.Odds;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;

/** The sums over the carriers of a dense row that needs the second tier after all. It is reused. */
final class LoneCarriers {
  private final Samples samples;
  private final CarrierLister lister = new CarrierLister();
  private final ListProducts products;
  private final float[] odds = new float[RUN];
  private final float[] factors = new float[RUN];

  LoneCarriers(Samples samples) {
    this.samples = samples;
    products = new ListProducts(samples);
  }

  /** Sets all of a lane's sums but those of the first tier's figures. */
  void sum(Row row, SlotSums into, int lane) {
    into.clear(lane);
    Listed list = lister.of(row.genotype().calls.carriers());
    double[] vector = samples.newVector();
    for (int from = list.from(), count; from < list.to(); from += count) {
      count = products.runLength(list.slots(), from, list.to() - from);
      for (int i = 0; i < count; i++) {
        odds[i] = row.lane().odds[list.slots()[from + i]];
      }
      int level = samples.design.level(list.slots()[from]);
      addRun(list.units(), from, count, level, into, lane);
      Arrays.fill(vector, 0);
      products.add(list.slots(), from, count, factors, 0, vector);
      into.add(SlotSums.FACTORS, level, lane, vector[samples.slopes + 1 + level]);
      for (int j = 0; j < samples.slopes; j++) {
        into.add(SlotSums.KINDS + j, level, lane, vector[j]);
      }
    }
  }

  /** It also sets the factors. */
  private void addRun(char[] units, int from, int count, int level, SlotSums into, int lane) {
    int usable = 0;
    int amount = 0;
    int caseAmount = 0;
    double score = 0;
    double squares = 0;
    for (int i = 0; i < count; i++) {
      int g = units[from + i];
      usable += odds[i] != 0 ? 1 : 0;
      amount += odds[i] != 0 ? g : 0;
      caseAmount += odds[i] > 0 ? g : 0;
      double weighted = g * Odds.weight(odds[i]);
      score += g * Odds.residual(odds[i]);
      squares += g * weighted;
      factors[i] = (float) weighted;
    }
    into.add(SlotSums.COUNT, level, lane, usable);
    into.add(SlotSums.AMOUNT, level, lane, amount);
    into.add(SlotSums.CASE_AMOUNT, level, lane, caseAmount);
    into.add(SlotSums.SCORE, level, lane, score);
    into.add(SlotSums.SQUARES, level, lane, squares);
  }
}
