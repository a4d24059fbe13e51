package roost.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.scan.ScanOptions;
import roost.scan.genotype.Coding;
import roost.scan.output.Format;
import roost.scan.rows.RowContent;
import roost.scan.rows.RowFilters;
import roost.scan.table.TableOptions;

/** The options of {@code roost scan} that choose rows. */
final class ScanChoices {
  @Mixin VariantChoices variants = new VariantChoices();

  @Option(
      names = "--condition",
      split = ",",
      paramLabel = "VARIANT",
      description = "Add these variants as covariates, by ID or CONTIG:POS:REF:ALT.")
  List<String> condition = new ArrayList<>();

  @Option(names = "--max-p", paramLabel = "P", description = "Write only rows at or below this P.")
  double maxP = RowFilters.NONE.maxP();

  @Option(
      names = "--student-p",
      description = "Give linear rows Student's P, as PLINK does, even if the phenotype is skewed.")
  boolean studentP;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "tsv (the default), or parquet: one table for all phenotypes.")
  String format = "tsv";

  @Option(
      names = "--test",
      paramLabel = "TEST",
      description = "additive (the default), or whether ALT is recessive or dominant.")
  String test = Coding.ADDITIVE.word();

  @Option(names = "--info", description = "Add the dosages' imputation quality, as a column INFO.")
  boolean info;

  @Mixin GeneChoices genes = new GeneChoices();

  ScanOptions with(TableOptions table, CallChoices calls, boolean plotted) {
    return new ScanOptions(
        table.withStudentP(studentP),
        calls.decoding(),
        variants.filters(maxP, plotted),
        calls.excluded,
        variants.regions.all(),
        variants.extract,
        Format.named(format),
        condition,
        genes.options(),
        new RowContent(Coding.named(test), info));
  }
}
