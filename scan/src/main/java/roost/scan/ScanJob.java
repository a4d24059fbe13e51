package roost.scan;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.Job;
import roost.api.Pipeline;
import roost.api.Split;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.scan.decoding.KeptGenotypes;
import roost.scan.genes.Definitions;
import roost.scan.output.Format;
import roost.scan.parquet.Footers;
import roost.scan.parquet.ResultFile;
import roost.scan.rows.Account;
import roost.scan.rows.Budget;
import roost.scan.selection.Regions;
import roost.scan.support.StoredFile;

/**
 * The association scan. Its arguments come from {@link ScanOptions#toArgs}.
 *
 * <p>Maps never see the table, so what they emit is kept, and a later scan with any table maps only
 * the files that are new. Each value comes from one record, and no sum depends on the order of the
 * values, so neither do the output's bytes.
 */
public final class ScanJob implements Job {
  @Override
  public boolean stagesMapAlike() {
    return true;
  }

  @Override
  public List<Stage> stages(List<String> args) {
    ScanOptions options = ScanOptions.fromArgs(args);
    List<Stage> stages = new ArrayList<>(ScanPredictions.stagesBefore(options));
    stages.addAll(Conditioning.stagesBefore(options));
    if (options.genes() != null) {
      stages.addAll(GeneStages.of(options, options.genes()));
    } else {
      stages.add(new Stage(stages.isEmpty() ? "" : "scan", define(args)).reading(Stage.Input.JOB));
    }
    return stages;
  }

  @Override
  public Pipeline<Split, Bytes, Bytes> define(List<String> args) {
    ScanOptions options = ScanOptions.fromArgs(args);
    Pipeline<Split, Bytes, Bytes> scan =
        kept(options)
            .reduce(context -> ScanReducer.testing(context, options))
            .inPieces(
                context -> ScanCost.of(options.readTable(context), options, Budget.of(context)))
            .divisible(new ScanMender(options))
            .finish((context, results) -> ScanSummary.write(context, options, results));
    return options.format() == Format.PARQUET
        ? scan.suffix(ResultFile.SUFFIX).trailer((_, pieces, out) -> joinParquet(pieces, out))
        : scan;
  }

  /** All that comes before the reducer. */
  static Pipeline<Split, Bytes, Bytes> kept(ScanOptions options) {
    return KeptGenotypes.of(options.excluded(), options.decoding())
        .check(context -> check(context, options, options))
        .readReferencesOnce()
        .gather(context -> new ScanGatherer(context, options.decoding()))
        .selects("all but " + String.join("\0", options.excluded()))
        .only(new Regions(options.regions()).keysToRead());
  }

  /** For the finisher of a stage whose input a later one reads, and counts, again. */
  static void forgetInput(TaskContext context, Finisher.Results results) {
    results.counters().entrySet().stream()
        .filter(counter -> !ScanPredictions.COUNTERS.contains(counter.getKey()))
        .filter(counter -> !counter.getKey().equals(RegionScanJob.COMPARED))
        .forEach(counter -> context.count(counter.getKey(), -counter.getValue()));
  }

  /** A stage checks the lists of later ones too, so that a bad one costs no decoding. */
  static void check(TaskContext context, ScanOptions stage, ScanOptions whole) throws IOException {
    if (whole.genes() != null) {
      Definitions sets = Definitions.of(context, whole.genes(), whole.regions());
      if (whole.table().predictions() != null) {
        sets.checkContigsForPredictions();
      }
    }
    new Account(stage.readTable(context), List.of(), Budget.of(context)).check();
    whole.readListedVariants(context);
  }

  private static void joinParquet(List<Split> pieces, OutputStream out) throws IOException {
    Footers.join(
        pieces.stream()
            .map(piece -> new StoredFile(piece.path(), piece.fileSize(), piece::read))
            .toList(),
        out);
  }
}
