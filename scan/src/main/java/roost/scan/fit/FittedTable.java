package roost.scan.fit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.api.BadInputException;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.fit.FittedPhenotype.Summarised;
import roost.scan.fit.FittedPhenotype.Summed;
import roost.scan.results.InOrder;
import roost.scan.table.Phenotype;
import roost.scan.table.PredictedSamples;
import roost.scan.table.PredictionList;
import roost.scan.table.Table;
import roost.scan.text.Names;
import roost.scan.text.SplitStream;

/**
 * What a model keeps of its table, to tell if a later one has changed.
 *
 * @param samples the {@link #digestOf digest} of those that the sums are of
 * @param covariates for each step of the recipe, or none
 * @param shrinkages by phenotype. A model of format 6 or before has none
 */
record FittedTable(
    long samples,
    Map<String, FittedPhenotype> phenotypes,
    List<GroupSums> covariates,
    Map<String, Shrinkage> shrinkages) {
  /**
   * The {@link #digestOf digest} of a file's samples, the table's row for each, and those as a set.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Samples(long digest, int[] rows, BitSet known) {
    static Samples of(List<String> names, int[] rows) {
      BitSet known = new BitSet();
      Arrays.stream(rows).filter(row -> row != Table.NO_ROW).forEach(known::set);
      return new Samples(digestOf(names), rows, known);
    }
  }

  private static final Pattern OLD_PHENOTYPE =
      Pattern.compile(
          "^(?<name>.*): (?<kind>linear|logistic) ridge$(?s:.*?)"
              + "Samples used +(?<samples>\\d+)\\s+(?:Cases +(?<cases>\\d+))?(?s:.*?)"
              + "which removes (?<gain>[\\d.]+|NaN)%",
          Pattern.MULTILINE);

  private static final double GAINS_ROUNDING = 0.0005;

  /**
   * @param rows the table's row for each of the model's samples
   */
  static void write(
      Table table,
      Recipe recipe,
      int[] rows,
      List<FitReport> reports,
      OutputStream file,
      Runnable progress)
      throws IOException {
    try (DataOutputStream out = Binary.to(file)) {
      out.writeLong(Model.MAGIC);
      out.writeLong(digestOf(Arrays.stream(rows).mapToObj(table::fullId).toList()));
      // The covariates add to each phenotype's secret, since a few diagnoses are easy to guess.
      Noise noise = new Noise();
      out.writeInt(recipe.spreads().size());
      for (Recipe.Spread spread : recipe.spreads()) {
        noise.add(CovariateCheck.values(spread, table.covariates(), rows));
        progress.run();
      }
      InOrder<GroupSums> covariates = new InOrder<>(sums -> sums.write(out));
      for (Recipe.Spread spread : recipe.spreads()) {
        double[] values = CovariateCheck.values(spread, table.covariates(), rows);
        covariates.add(() -> GroupSums.of(values, noise.of(values)));
        progress.run();
      }
      covariates.drain();
      out.writeInt(table.phenotypes().size());
      InOrder<Map.Entry<String, Summed>> summing =
          new InOrder<>(each -> write(each.getKey(), each.getValue(), out));
      for (Phenotype phenotype : table.phenotypes()) {
        summing.add(() -> Map.entry(phenotype.name(), summed(phenotype, rows, noise)));
        progress.run();
      }
      summing.drain();
      // Last, where format 6 stops reading.
      for (FitReport report : reports) {
        out.writeBoolean(true);
        out.writeUTF(table.phenotypes().get(report.phenotype()).name());
        report.shrinkage().write(out);
      }
    }
  }

  private static Summed summed(Phenotype phenotype, int[] rows, Noise noise) {
    double[] values = FittedPhenotype.values(phenotype, rows);
    return Summed.of(phenotype.kind() == Phenotype.Kind.LINEAR, values, noise.of(values));
  }

  private static void write(String name, Summed fitted, DataOutputStream out) throws IOException {
    out.writeUTF(name);
    out.writeBoolean(fitted.linear());
    out.writeDouble(fitted.withOwnRanks());
    fitted.sums().write(out);
  }

  /** Whether a release without such sums fitted the model. */
  boolean isOld() {
    return phenotypes.values().stream().noneMatch(Summed.class::isInstance);
  }

  static long digestOf(List<String> samples) {
    return samples.stream()
        .mapToLong(name -> Names.hash(PredictedSamples.asWord(name)))
        .reduce(0, (digest, name) -> 31 * digest + name);
  }

  /** Read once on each machine. It is empty for REGENIE's predictions. */
  static FittedTable of(TaskContext context, PredictionList list) throws IOException {
    return context.shared(FittedTable.class, () -> find(context, list));
  }

  private static FittedTable find(TaskContext context, PredictionList list) throws IOException {
    Split file = Model.fileOrNull(context, list.beside(PredictionList.MODELS_TABLE));
    if (file != null) {
      return read(file);
    }
    Split summary = Model.fileOrNull(context, list.beside(PredictionList.OLD_MODELS_SUMMARY));
    return ofSummary(
        summary == null ? "" : new String(new SplitStream(summary).readAllBytes(), UTF_8));
  }

  private static FittedTable read(Split file) throws IOException {
    try (DataInputStream in = Model.open(file)) {
      FittedTable table =
          new FittedTable(in.readLong(), new HashMap<>(), new ArrayList<>(), new HashMap<>());
      for (int left = in.readInt(); left > 0; left--) {
        table.covariates.add(GroupSums.read(in));
      }
      for (int left = in.readInt(); left > 0; left--) {
        table.phenotypes.put(
            in.readUTF(), new Summed(in.readBoolean(), in.readDouble(), GroupSums.read(in)));
      }
      while (in.read() > 0) {
        table.shrinkages.put(in.readUTF(), Shrinkage.read(in));
      }
      return table;
    } catch (EOFException _) {
      throw Model.changed(file.path());
    }
  }

  /** A squared correlation is at least about the loss that the predictions remove from a sample. */
  private static FittedTable ofSummary(String text) {
    Map<String, FittedPhenotype> phenotypes = new HashMap<>();
    for (Matcher found = OLD_PHENOTYPE.matcher(text); found.find(); ) {
      int samples = Integer.parseInt(found.group("samples"));
      String cases = found.group("cases");
      double loss = cases == null ? 1 : deviance(Double.parseDouble(cases) / samples);
      double gain = Double.parseDouble(found.group("gain")) / 100 - GAINS_ROUNDING;
      Agreement agreement = new Agreement(samples, gain > 0 ? Math.sqrt(gain * loss) : 0);
      phenotypes.put(
          found.group("name"), new Summarised(found.group("kind").equals("linear"), agreement));
    }
    return new FittedTable(0, phenotypes, List.of(), Map.of());
  }

  private static double deviance(double share) {
    return -2 * (share * StrictMath.log(share) + (1 - share) * StrictMath.log(1 - share));
  }

  /** Refuses the predictions at a path if they were made for other values, or correct nothing. */
  void check(Table table, Phenotype phenotype, Samples given, double[] predictions, String path)
      throws IOException {
    FittedPhenotype fitted = phenotypes.get(phenotype.name());
    if (fitted != null) {
      fitted.checkKind(phenotype, given.known(), path);
    }
    if (fitted instanceof Summarised) {
      OldFolds.refuseIfFamiliesShareThem(table, given.rows(), path);
    }
    // A user may give --loco a file from which some samples have been cut.
    boolean edited = fitted instanceof Summed && given.digest() != samples;
    double[] values = FittedPhenotype.values(phenotype, given.rows());
    if (fitted != null && !edited && fitted.isUnchangedIn(values)) {
      return;
    }
    Verdict verdict =
        (fitted == null || edited)
            ? Verdict.of(Agreement.of(values, predictions).isBelowZero(), true)
            : fitted.judge(values, predictions);
    if (verdict == Verdict.UNSURE) {
      throw Verdict.cannotTell(
          "phenotype %s was turned round or replaced".formatted(phenotype.name()),
          given.rows(),
          path);
    }
    if (verdict == Verdict.CHANGED) {
      throw new BadInputException(
          "Phenotype %s does not rise with its predictions in %s, so it was turned round or replaced after the model was fitted. Fit the model again, or give the column as it was."
              .formatted(phenotype.name(), path));
    }
  }
}
