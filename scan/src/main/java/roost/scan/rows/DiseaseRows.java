package roost.scan.rows;

import java.io.IOException;
import java.util.List;
import roost.scan.casecontrol.DiseaseTester;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;

/** Hands a block's case/control rows to their phenotypes' parts. */
record DiseaseRows(Study study, List<Variant> block, List<Part> parts)
    implements DiseaseTester.Rows {
  @Override
  public void take(int place, Trait trait, int called, long units, DiseaseTester.Test test)
      throws IOException {
    Variant variant = block.get(place);
    Part part = parts.get(trait.index());
    if (variant.repeated()) {
      part.writeRepeated(variant);
      return;
    }
    Alleles alleles = variant.alleles(study, trait, called, units);
    if (part.admits(alleles)) {
      Result result = new Result();
      Outcome outcome = test.run(result);
      part.write(variant, alleles, outcome, result);
    }
  }
}
