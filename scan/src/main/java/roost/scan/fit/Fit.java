package roost.scan.fit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.TaskContext;
import roost.scan.cells.SixDigits;
import roost.scan.support.Lookups;
import roost.scan.table.EffectScales;
import roost.scan.table.Phenotype;
import roost.scan.table.PredictedSamples;
import roost.scan.table.PredictionFile;
import roost.scan.table.PredictionList;
import roost.scan.table.Table;
import roost.scan.text.ByteWriter;
import roost.scan.text.SplitStream;

/** What a machine's tasks share in the fit's second stage. */
public final class Fit {

  private final FitPlan plan;
  private final FitAccount account;
  private final Recipe recipe;
  private final Cohort cohort;
  private final List<CallFiles.Block> blocks;

  /** The samples in the order of their names. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Sorted(List<String> names, int[] places, int[] rows) {}

  private record TextHeader(Bytes line) {
    static TextHeader of(List<String> names) {
      ByteWriter line = new ByteWriter().put(Bytes.of("FID_IID "));
      names.forEach(name -> line.put(Bytes.of(PredictedSamples.asWord(name))).put(' '));
      return new TextHeader(line.put('\n').view());
    }
  }

  private Fit(TaskContext context, Table whole) throws IOException {
    plan = FitPlan.read(context);
    Table table = whole.among(plan.genotyped(), context.workFolder());
    Places places = Places.of(table, FitPlan.usable(table, plan.genotyped()));
    FitPlan.leaveOutUnfit(table, places);
    recipe = Recipe.of(table.covariates(), places, context::progress);
    cohort = new Cohort(table, places, recipe);
    blocks = plan.calls().blocks();
    account = new FitAccount(table, places, plan.calls());
  }

  public static Fit of(TaskContext context, Table whole) throws IOException {
    return context.shared(Fit.class, () -> new Fit(context, whole));
  }

  public FitAccount account() {
    return account;
  }

  public FitPlan plan() {
    return plan;
  }

  public Table table() {
    return cohort.table();
  }

  Cohort cohort() {
    return cohort;
  }

  List<CallFiles.Block> blocks() {
    return blocks;
  }

  int variants() {
    return (int) plan.calls().variants();
  }

  /** Writes a phenotype's predictions as scans read them. Returns those from all contigs. */
  double[] writePredictions(ContigSums sums, String phenotype, TaskContext context)
      throws IOException {
    int[] places = sorted(context).places();
    PredictionFile.Writer out =
        PredictionFile.Writer.ofModel(
            context.create(PredictionList.binaryName(phenotype)),
            places.length,
            model(context).stamp());
    double[] values = new double[places.length];
    for (int number = 1; number <= ContigSums.LINES; number++) {
      for (int sample = 0; sample < places.length; sample++) {
        values[sample] = sums.prediction(number, places[sample]);
        if (!(Math.abs(values[sample]) <= PredictionFile.LARGEST)) {
          throw new BadInputException(
              "The model of %s predicts %s for sample %s, which no scan could use. Correct its covariates, or leave the phenotype out."
                  .formatted(phenotype, values[sample], sorted(context).names().get(sample)));
        }
      }
      out.add(number, values);
    }
    out.finish(EffectScales.NONE);
    return values;
  }

  /** The same as REGENIE does, with a space at each line's end. */
  void writeText(ContigSums sums, OutputStream out, TaskContext context) throws IOException {
    Sorted sorted = sorted(context);
    context.shared(TextHeader.class, () -> TextHeader.of(sorted.names())).line().writeTo(out);
    ByteWriter line = new ByteWriter();
    for (int number = 1; number <= ContigSums.LINES; number++) {
      line.clear().putDecimal(number).put(' ');
      for (int place : sorted.places()) {
        SixDigits.print(sums.prediction(number, place), line);
        line.put(' ');
      }
      line.put('\n').view().writeTo(out);
    }
  }

  void writeKinship(double[] byPlace, TaskContext context) throws IOException {
    Sorted sorted = sorted(context);
    float[] bySample = new float[sorted.places().length];
    for (int sample = 0; sample < bySample.length; sample++) {
      bySample[sample] = (float) byPlace[sorted.places()[sample]];
    }
    Kinship.write(
        sorted.names(),
        sorted.rows(),
        bySample,
        table().phenotypes(),
        context.create(PredictionList.MODELS_KINSHIP));
  }

  private Sorted sorted(TaskContext context) throws IOException {
    return context.shared(
        Sorted.class,
        () -> {
          Places places = cohort.places();
          List<String> names = Arrays.stream(places.rows()).mapToObj(table()::fullId).toList();
          byte[][] bytes = names.stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
          List<Integer> order =
              IntStream.range(0, bytes.length)
                  .boxed()
                  .sorted(Comparator.comparing(sample -> bytes[sample], Arrays::compareUnsigned))
                  .toList();
          return new Sorted(
              order.stream().map(names::get).toList(),
              order.stream().mapToInt(places::placeOf).toArray(),
              order.stream().mapToInt(sample -> places.rows()[sample]).toArray());
        });
  }

  Model model(TaskContext context) throws IOException {
    List<String> samples = sorted(context).names();
    return context.shared(
        Model.class,
        () -> Model.stamped(table().covariates().names(), recipe, variants(), samples));
  }

  /** Writes the files that belong to no one phenotype. */
  public void writeCommonFiles(
      List<FitReport> reports, TaskContext context, Finisher.Results results) throws IOException {
    model(context).write(results.create(Model.FILE));
    FittedTable.write(
        table(),
        recipe,
        sorted(context).rows(),
        reports,
        results.create(PredictionList.MODELS_TABLE),
        context::progress);
    try (OutputStream out = results.create(PredictionList.MODELS_LIST)) {
      for (Phenotype phenotype : table().phenotypes()) {
        Bytes.of(PredictionList.modelsLine(phenotype.name())).writeTo(out);
      }
    }
    try (OutputStream out = results.create(ModelVariants.FILE)) {
      Bytes.of(ModelVariants.HEADER).writeTo(out);
      for (byte[] sites : Lookups.each(plan.calls().parts(), part -> sitesOf(part, context))) {
        out.write(sites);
      }
    }
  }

  private static byte[] sitesOf(String part, TaskContext context) throws IOException {
    return Binary.from(
            new SplitStream(context.temporaryFile(ChosenCalls.SITES_FOLDER + "/" + part)))
        .readAllBytes();
  }
}
