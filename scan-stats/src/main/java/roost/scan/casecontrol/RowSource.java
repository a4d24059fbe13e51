package roost.scan.casecontrol;

import org.jspecify.annotations.Nullable;

/**
 * Where a row's sums are.
 *
 * @param lane its disease's in the panel
 * @param dense null unless {@link DenseScores} has summed the row
 */
record RowSource(
    Row row,
    ListTotals totals,
    PanelSums.OfVariant panel,
    int lane,
    DenseScores.@Nullable Sums dense) {
  void count(RowSums into) {
    into.setCounts(totals, panel, lane);
    if (dense != null) {
      into.units = dense.units;
      into.caseUnits = dense.caseUnits;
    }
  }
}
