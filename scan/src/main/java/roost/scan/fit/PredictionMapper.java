package roost.scan.fit;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.table.AddedCovariate;
import roost.scan.table.EffectScales;
import roost.scan.table.LocoText;
import roost.scan.table.Phenotype;
import roost.scan.table.PredictedSamples;
import roost.scan.table.PredictionFile;
import roost.scan.table.PredictionList;
import roost.scan.table.Table;
import roost.scan.table.TableFile;

/**
 * Checks a few phenotypes' predictions, and writes what a model's own files lack as {@link
 * PredictionFile}s, once for the whole cluster: those of the new samples, and all that come as
 * text.
 */
public final class PredictionMapper implements Mapper<Split, Bytes, Bytes> {
  /** Each task reads all new calls, so past this number a task takes several phenotypes. */
  private static final int ENOUGH_TASKS = 100;

  /** One phenotype's predictions for the new samples. */
  private record Additions(Model model, Scorer scorer, Weights weights, ContigSums sums) {
    /** The model's samples, and then the new ones. */
    List<String> samples(List<String> header, String path) throws IOException {
      if (!header.equals(model.samples().stream().map(PredictedSamples::asWord).toList())) {
        throw Model.changed(path);
      }
      return Stream.concat(model.samples().stream(), scorer.names().stream()).toList();
    }

    /** Writes them at the array's end. */
    void complete(int line, double[] values) throws BadInputException {
      int first = values.length - scorer.names().size();
      for (int sample = 0; sample < scorer.names().size(); sample++) {
        values[first + sample] = sums.prediction(line, scorer.places().placeOf(sample));
        if (!(Math.abs(values[first + sample]) <= PredictionFile.LARGEST)) {
          throw new BadInputException(
              "The model can't predict the new sample %s, whose covariates lie far beyond those that it was fitted on. Correct them, or run roost fit again."
                  .formatted(scorer.names().get(sample)));
        }
      }
    }
  }

  private final TaskContext context;
  private final PredictionList list;
  private final BitSet lines;
  private final Table table;

  /**
   * @param lines the numbers of those that the scan needs
   */
  public PredictionMapper(TaskContext context, PredictionList list, BitSet lines, Table table) {
    this.table = table;
    this.context = context;
    this.list = list;
    this.lines = lines;
  }

  public static int tasks(PredictionList list) {
    return Math.max(1, Math.ceilDiv(list.files().size(), perTask(list)));
  }

  private static int perTask(PredictionList list) {
    return Math.clamp(list.files().size() / ENOUGH_TASKS, 1, list.isModel() ? Scorer.AT_ONCE : 1);
  }

  @Override
  public void map(Split none, Emitter<Bytes, Bytes> out) {}

  @Override
  public void finish(Emitter<Bytes, Bytes> out) throws IOException {
    int first = context.task() * perTask(list);
    int end = Math.min(list.files().size(), first + perTask(list));
    if (!list.isModel()) {
      for (int phenotype = first; phenotype < end; phenotype++) {
        convert(phenotype, null);
      }
      return;
    }
    Model model = Model.of(context, list);
    Scorer scorer = context.shared(Scorer.class, () -> new Scorer(context, model));
    long bytes =
        (long) Float.BYTES * (end - first) * Ridge.FOLDS * model.variants()
            + (long) Ridge.BLOCK * scorer.places().size();
    Room.with(bytes, context, () -> convert(first, end, model, scorer));
  }

  private void convert(int first, int end, Model model, Scorer scorer) throws IOException {
    List<Weights> weights = new ArrayList<>();
    for (String phenotype : list.phenotypes().subList(first, end)) {
      String path = list.beside(PredictionList.modelsName(phenotype) + Weights.SUFFIX);
      boolean needed = !scorer.names().isEmpty();
      weights.add(needed ? Weights.read(Model.file(context, path), model) : new Weights(0, 0));
    }
    List<ContigSums> predicted = scorer.predict(weights, context);
    for (int phenotype = first; phenotype < end; phenotype++) {
      Additions additions =
          new Additions(
              model, scorer, weights.get(phenotype - first), predicted.get(phenotype - first));
      String own = list.beside(PredictionList.binaryName(list.phenotypes().get(phenotype)));
      if (Model.fileOrNull(context, own) == null) {
        convert(phenotype, additions);
      } else {
        add(phenotype, additions, own);
      }
    }
  }

  /** Writes only the new samples' predictions, since workers read the model's own file. */
  private void add(int phenotype, Additions additions, String path) throws IOException {
    PredictionFile own = PredictionFile.ofModel(path, context);
    if (own.digest() != additions.model().stamp()) {
      throw Model.changed(path);
    }
    double[] whole = own.line(ContigSums.LINES, context);
    additions.weights().requireOf(whole);
    List<String> names = additions.scorer().names();
    PredictionFile.Writer out =
        PredictionFile.Writer.temporary(
            context.create(PredictionFile.nameOf(phenotype)), names, true);
    double[] values = new double[names.size()];
    for (int line : lines.stream().toArray()) {
      additions.complete(line, values);
      out.add(line, values);
    }
    finish(
        phenotype,
        modelsSamples(additions.model()),
        whole,
        taker -> giveLines(own, taker),
        additions.scorer()::isPresent,
        out);
  }

  private void giveLines(PredictionFile file, ObjIntConsumer<double[]> taker) throws IOException {
    for (int line = 1; line < ContigSums.LINES; line++) {
      taker.accept(file.line(line, context), line);
      context.progress();
    }
  }

  private void giveLines(String path, ObjIntConsumer<double[]> taker) throws IOException {
    try (LocoText text =
        new LocoText(path, Binary.from(TableFile.unpacked(Model.file(context, path))))) {
      double[] values = new double[text.readHeader().size()];
      for (int line = text.readLine(values); line > 0; line = text.readLine(values)) {
        taker.accept(values, line);
        context.progress();
      }
    }
  }

  private FittedTable.Samples modelsSamples(Model model) throws IOException {
    return context.shared(
        FittedTable.Samples.class, () -> samples(model.samples(), list.beside(Model.FILE)));
  }

  private FittedTable.Samples samples(List<String> names, String path) throws BadInputException {
    return FittedTable.Samples.of(names, table.rowsOfPredicted(names, list.isModel(), path));
  }

  /** In other files than a model's own, an NA in any line leaves its sample out. */
  private InputStream open(Split file) throws IOException {
    if (list.isModel()
        && file.path().endsWith(PredictionList.MODELS_SUFFIX)
        && lines.cardinality() < ContigSums.LINES) {
      BitSet withWhole = (BitSet) lines.clone();
      withWhole.set(ContigSums.LINES);
      return new LocoExcerpt(file, withWhole);
    }
    return Binary.from(TableFile.unpacked(file));
  }

  private void convert(int phenotype, @Nullable Additions additions) throws IOException {
    String path = list.files().get(phenotype);
    context.status("Reading " + path);

    try (LocoText text = new LocoText(path, open(Model.file(context, path)))) {
      List<String> header = text.readHeader();
      List<String> samples = additions == null ? header : additions.samples(header, path);
      PredictionFile.Writer out =
          PredictionFile.Writer.temporary(
              context.create(PredictionFile.nameOf(phenotype)), samples, false);
      double[] values = new double[samples.size()];
      int highest = 0;
      double[] ofHighest = new double[header.size()];
      for (int line = text.readLine(values); line > 0; line = text.readLine(values)) {
        if (line > highest) {
          highest = line;
          System.arraycopy(values, 0, ofHighest, 0, ofHighest.length);
        }
        if (additions != null) {
          additions.complete(line, values);
        }
        out.noteMissing(values);
        if (lines.get(line)) {
          out.add(line, values);
        }
      }
      IntPredicate present = additions == null ? _ -> true : additions.scorer()::isPresent;
      FittedTable.Samples fitted =
          additions == null ? samples(header, path) : modelsSamples(additions.model());
      finish(phenotype, fitted, ofHighest, taker -> giveLines(path, taker), present, out);
    }
  }

  /** Refuses predictions that don't fit the table's phenotype, and notes what they need. */
  private void finish(
      int place,
      FittedTable.Samples samples,
      double[] predictions,
      AddedCovariate.Lines all,
      IntPredicate present,
      PredictionFile.Writer out)
      throws IOException {
    String name = list.phenotypes().get(place);
    Optional<Phenotype> phenotype =
        table.phenotypes().stream().filter(each -> each.name().equals(name)).findFirst();
    if (phenotype.isEmpty()) {
      out.finish(EffectScales.NONE);
      return;
    }
    String path = list.files().get(place);
    int[] rows = samples.rows();
    FittedTable fitted = FittedTable.of(context, list);
    fitted.check(table, phenotype.get(), samples, predictions, path);
    BitSet usable = (BitSet) phenotype.get().usable().clone();
    usable.and(table.chosen());
    IntPredicate scanned = present.and(i -> rows[i] != Table.NO_ROW && usable.get(rows[i]));
    out.noteAdded(AddedCovariate.among(table.covariates(), predictions, all, rows));
    Shrinkage shrinkage = fitted.shrinkages().get(name);
    out.finish(
        shrinkage == null
            ? EffectScales.NONE
            : shrinkage.scales(Kinship.of(context, list).ratio(name, samples.digest(), scanned)));
  }
}
