package roost.scan.stats;

import roost.scan.sums.Calls;
import roost.scan.sums.Panel;

/**
 * One variant and one phenotype.
 *
 * @param lane the phenotype's place in the panel
 * @param samples its sums over the called samples
 * @param carriers its sums over the carriers, with g in units
 */
@SuppressWarnings("ArrayRecordComponent")
public record Subject(Calls calls, Panel panel, int lane, double[] samples, double[] carriers) {
  double residual(int slot) {
    return panel.residual(slot, lane);
  }
}
