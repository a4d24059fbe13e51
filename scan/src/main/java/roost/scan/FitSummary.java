package roost.scan;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.TaskContext;
import roost.scan.fit.CallFiles;
import roost.scan.fit.ChosenCalls;
import roost.scan.fit.Fit;
import roost.scan.fit.FitAccount;
import roost.scan.fit.FitPlan;
import roost.scan.fit.FitReport;
import roost.scan.fit.Places;
import roost.scan.table.Phenotype;
import roost.scan.text.ByteReader;

/** Ends each stage of a fit, and says what was used and how much the model explains. */
final class FitSummary {
  private FitSummary() {}

  static String handOn(TaskContext context, ScanOptions options, Finisher.Results results)
      throws IOException {
    MatchedTable matched = MatchedTable.forFit(context, options);
    List<ByteReader> notes = new ArrayList<>();
    InputSummary input = new InputSummary(context, options, matched, results, notes::add);
    CallFiles calls = CallFiles.of(notes);
    SummaryText text = new SummaryText(context);
    input.describe(text);
    for (String counter : new String[] {ChosenCalls.TOO_RARE, ChosenCalls.TOO_MISSING}) {
      text.counted(counter, "", input.counter(counter));
    }
    text.count("Variants in the model", calls.variants());
    BitSet inBoth = matched.lists().inBoth();
    BitSet usable = FitPlan.usable(matched.table(), inBoth);
    new FitAccount(matched.table(), Places.of(matched.table(), usable), calls).check();
    int samples = usable.cardinality();
    text.count(
        "Samples left out for a missing covariate",
        matched.lists().genotyped().cardinality() - samples);
    text.count("Samples in the model", samples);
    new FitPlan(calls, inBoth, text.whole()).handOn(results, matched.table().phenotypes().size());
    return "";
  }

  static String write(TaskContext context, Fit fit, Finisher.Results results) throws IOException {
    List<FitReport> reports = FitReport.of(results.notes());
    fit.writeCommonFiles(reports, context, results);
    SummaryText text = new SummaryText(context);
    BitSet samples = FitPlan.usable(fit.table(), fit.plan().genotyped());
    for (FitReport report : reports) {
      describe(fit.table().phenotypes().get(report.phenotype()), samples, report, text);
    }
    try (OutputStream out = results.create(SummaryFile.NAME)) {
      Bytes.of(fit.plan().summary() + text.whole()).writeTo(out);
    }
    return fit.plan().summary() + text.shortened();
  }

  private static void describe(
      Phenotype phenotype, BitSet samples, FitReport report, SummaryText text) {
    boolean linear = phenotype.kind() == Phenotype.Kind.LINEAR;
    text.startPhenotype(phenotype.name(), linear ? "linear ridge" : "logistic ridge");
    phenotype.notes().forEach(text::note);
    BitSet used = (BitSet) samples.clone();
    used.and(phenotype.usable());
    text.count("Samples used", used.cardinality());
    if (!linear) {
      used.and(phenotype.cases());
      text.count("Cases", used.cardinality());
    }
    text.count("Passes of level 1", report.passes());
    text.note(
        String.format(
            Locale.ROOT,
            "The best h is %s, which removes %.1f%% of the held-out %s",
            report.share(),
            100 * Math.max(0, report.gain()),
            linear ? "squared error" : "deviance"));
    report.scales().note().ifPresent(text::note);
    if (!report.converged()) {
      text.note("Warning: level 1 did not settle, so these predictions are less exact than others");
    }
  }
}
