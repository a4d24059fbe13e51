package roost.scan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Finisher;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.api.Split;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.scan.fit.CallFiles;
import roost.scan.fit.ModelVariants;
import roost.scan.fit.NewSamples;
import roost.scan.fit.PredictionMapper;
import roost.scan.join.VariantCount;
import roost.scan.rows.SampleClasses;
import roost.scan.selection.Regions;
import roost.scan.table.PredictionList;
import roost.scan.table.Predictions;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;

/** The stages that --loco and --model put before a scan's own. */
final class ScanPredictions {
  private static final String NEW = "samples that are new to the model, and were predicted";
  private static final String KNOWN = "samples that the model was fitted on";
  private static final String WITHDRAWN = "samples of the model that have been withdrawn";

  private static final String UNCALLED = "variants of the model that no new sample has";
  private static final String LEFT_OUT = "indels with PR left out at the model's positions";
  private static final String UNSCALED = "models that have not measured their shrinkage";
  static final List<String> COUNTERS =
      List.of(UNSCALED, KNOWN, NEW, WITHDRAWN, UNCALLED, LEFT_OUT, NewSamples.DOUBTFUL_INDELS);

  /** Past this share of new samples, too many pairs of relatives are both unknown to the model. */
  private static final double REFIT_SHARE = 0.1;

  private final ScanOptions scan;
  private final ScanOptions options;
  private final PredictionList list;

  private ScanPredictions(ScanOptions scan, PredictionList list) {
    this.scan = scan;
    this.list = list;
    options = scan.forWholeGenome();
  }

  static List<Stage> stagesBefore(ScanOptions options) {
    PredictionList list = options.table().predictions();
    if (list == null) {
      return List.of();
    }
    BitSet lines = new BitSet();
    new Regions(options.regions()).contigs().map(Predictions::lineOf).forEach(lines::set);
    Pipeline<Split, Bytes, Bytes> convert =
        Pipeline.<Split, Bytes, Bytes>map(
                (_, _) -> {},
                Codec.BYTES,
                Codec.BYTES,
                context ->
                    new PredictionMapper(
                        context, list, lines, options.forWholeGenome().readTable(context)))
            .readReferencesOnce()
            .withoutEmptyParts();
    Stage predictions =
        new Stage("predictions", convert)
            .reading(Stage.Input.NOTHING)
            .maps(PredictionMapper.tasks(list))
            .lasting();
    if (!list.isModel()) {
      return List.of(predictions);
    }
    ScanPredictions model = new ScanPredictions(options, list);
    return options.regions().isEmpty()
        ? List.of(model.newSamples(), predictions)
        : List.of(model.lookForNewSamples(), model.newSamples(), predictions);
  }

  /** Spares a follow-up the next stage, which involves every worker, if no sample is new. */
  private Stage lookForNewSamples() {
    return new Stage(
            "samples",
            Locating.withoutKeys(options).check(this::check).finish(this::skipIfNoneIsNew))
        .reading(Stage.Input.JOB);
  }

  private Stage newSamples() {
    return new Stage(
            "new samples",
            ScanJob.kept(options)
                .check(this::check)
                .reduce(this::reducer)
                .inPieces(_ -> FitJob.DECODING)
                .finish(this::collectCalls))
        .reading(Stage.Input.JOB);
  }

  private void check(TaskContext context) throws IOException {
    NewSamples.check(context, list, options.readTable(context));
    ScanJob.check(context, options, scan);
  }

  private NewSamples samples(TaskContext context) throws IOException {
    MatchedTable matched = MatchedTable.of(context, options);
    SampleLists lists = matched.lists();
    return context.shared(
        NewSamples.class,
        () ->
            new NewSamples(
                context, list, matched.table(), lists.rows(), lists.inBoth(), lists::listsWithAny));
  }

  private Reducer<Bytes, Bytes> reducer(TaskContext context) throws IOException {
    MatchedTable matched = MatchedTable.of(context, options);
    Table table = matched.table();
    SampleClasses classes =
        context.shared(
            SampleClasses.class,
            () -> new SampleClasses(matched.lists().rows(), ScanReducer.usableRows(table)));
    NewSamples samples = samples(context);
    ModelVariants variants = samples.variants(context, list);
    ScanReducer joiner =
        new ScanReducer(context, options, matched, classes, samples.writer(context, variants));
    Set<Long> labels =
        samples.lists().stream().mapToObj(matched.lists()::digest).collect(Collectors.toSet());
    return new NewSamplesReducer(context, variants, labels, joiner);
  }

  private String skipIfNoneIsNew(TaskContext context, Finisher.Results results) throws IOException {
    ScanJob.forgetInput(context, results);
    if (samples(context).count() == 0) {
      handOn(CallFiles.of(List.of()), context, results);
      results.skipNextStage();
    }
    return "";
  }

  private String collectCalls(TaskContext context, Finisher.Results results) throws IOException {
    List<ByteReader> notes = new ArrayList<>();
    InputSummary input =
        new InputSummary(context, options, MatchedTable.of(context, options), results, notes::add);
    // The scan's own count covers only its regions.
    context.count(LEFT_OUT, input.counter(VariantCount.DOUBTFUL_INDELS.counter()));
    ScanJob.forgetInput(context, results);
    handOn(CallFiles.of(notes), context, results);
    return "";
  }

  private void handOn(CallFiles calls, TaskContext context, Finisher.Results results)
      throws IOException {
    NewSamples samples = samples(context);
    samples.handOn(calls, list, context, results);
    if (NewSamples.lacksScales(context, list)) {
      context.count(UNSCALED, 1);
    }
    context.count(NEW, samples.count());
    context.count(KNOWN, samples.known());
    context.count(WITHDRAWN, samples.withdrawn());
    context.count(UNCALLED, samples.uncalled(calls));
  }

  static void describe(ScanOptions options, ToLongFunction<String> counters, SummaryText text) {
    PredictionList list = options.table().predictions();
    if (list == null || !list.isModel()) {
      return;
    }
    for (String counter : List.of(KNOWN, NEW, WITHDRAWN, UNCALLED)) {
      text.counted(counter, "", counters.applyAsLong(counter));
    }
    if (counters.applyAsLong(UNSCALED) > 0) {
      text.note(
          "Warning: an earlier release fitted the model, so BETA and SE are too small if most samples have several close relatives. P holds. Run roost fit again to have them corrected");
    }
    long doubtful = counters.applyAsLong(NewSamples.DOUBTFUL_INDELS);
    if (doubtful > 0) {
      text.counted(NewSamples.DOUBTFUL_INDELS, "", doubtful);
      text.note(
          "Warning: new samples took the mean at those indels. Give PLINK the true REF alleles with --ref-allele, or run roost fit again");
    }
    long leftOut = counters.applyAsLong(LEFT_OUT);
    if (leftOut > 0) {
      text.counted(LEFT_OUT, "", leftOut);
      text.note(
          "Warning: any new samples in those batches took the mean there. Give PLINK the true REF alleles with --ref-allele, and write VCF or .pgen");
    }
    long fresh = counters.applyAsLong(NEW);
    if (fresh > REFIT_SHARE * (fresh + counters.applyAsLong(KNOWN))) {
      text.note(
          "Warning: over a tenth of the samples are new to the model, which can't correct for kinship among them. Run roost fit again");
    }
  }
}
