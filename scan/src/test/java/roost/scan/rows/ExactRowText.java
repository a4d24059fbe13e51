package roost.scan.rows;

import roost.api.Bytes;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;

/** Ends each tested row with every bit of its statistics. */
final class ExactRowText extends RowText {
  @Override
  Bytes row(
      Variant variant,
      Trait trait,
      Alleles alleles,
      Outcome outcome,
      Result result,
      boolean redundant) {
    Bytes row = super.row(variant, trait, alleles, outcome, result, redundant);
    if (outcome != Outcome.TESTED) {
      return row;
    }
    return Bytes.of(
        "%s\t%a\t%a\t%a\t%a\n"
            .formatted(
                row.toString().stripTrailing(),
                trait.unit() * result.beta(),
                trait.unit() * result.standardError(),
                result.statistic(),
                result.log10P()));
  }
}
