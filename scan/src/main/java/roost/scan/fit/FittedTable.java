package roost.scan.fit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.table.Phenotype;
import roost.scan.table.PredictionList;
import roost.scan.text.SplitStream;

/**
 * What a model keeps of its table, to tell if a later one has changed: only sums over many samples.
 *
 * @param sketches a {@link CovariateCheck#sketch} for each step of the recipe, or none
 */
record FittedTable(Map<String, FittedPhenotype> phenotypes, List<double[]> sketches) {

  private static final Pattern OLD_PHENOTYPE =
      Pattern.compile(
          "^(?<name>.*): (?<kind>linear|logistic) ridge$(?s:.*?)"
              + "Samples used +(?<samples>\\d+)\\s+(?:Cases +(?<cases>\\d+))?(?s:.*?)"
              + "which removes (?<gain>[\\d.]+|NaN)%",
          Pattern.MULTILINE);

  private static final double GAINS_ROUNDING = 0.0005;

  void write(OutputStream file) throws IOException {
    try (DataOutputStream out = Binary.to(file)) {
      out.writeLong(Model.MAGIC);
      out.writeInt(phenotypes.size());
      for (Map.Entry<String, FittedPhenotype> each : phenotypes.entrySet()) {
        out.writeUTF(each.getKey());
        out.writeBoolean(each.getValue().linear());
        out.writeInt(each.getValue().agreement().samples());
        out.writeDouble(each.getValue().agreement().correlation());
      }
      out.writeInt(sketches.size());
      for (double[] sketch : sketches) {
        Binary.writeDoubles(sketch, out);
      }
    }
  }

  /** Read once on each machine. It is empty for REGENIE's predictions. */
  static FittedTable of(TaskContext context, PredictionList list) throws IOException {
    return context.shared(FittedTable.class, () -> find(context, list));
  }

  private static FittedTable find(TaskContext context, PredictionList list) throws IOException {
    Split file = fileOrNull(context, list.beside(PredictionList.MODELS_TABLE));
    if (file != null) {
      return read(file);
    }
    Split summary = fileOrNull(context, list.beside(PredictionList.OLD_MODELS_SUMMARY));
    return ofSummary(
        summary == null ? "" : new String(new SplitStream(summary).readAllBytes(), UTF_8));
  }

  private static @Nullable Split fileOrNull(TaskContext context, String path) throws IOException {
    try {
      return context.pinnedFile(path);
    } catch (FileNotFoundException | IllegalArgumentException _) {
      return null; // --loco pins it only if it exists.
    }
  }

  private static FittedTable read(Split file) throws IOException {
    FittedTable table = new FittedTable(new HashMap<>(), new ArrayList<>());
    try (DataInputStream in = Model.open(file)) {
      for (int left = in.readInt(); left > 0; left--) {
        table.phenotypes.put(
            in.readUTF(),
            new FittedPhenotype(
                in.readBoolean(), new Agreement(in.readInt(), in.readDouble()), true));
      }
      for (int left = in.readInt(); left > 0; left--) {
        table.sketches.add(Binary.readDoubles(in));
      }
    } catch (EOFException _) {
      throw Model.changed(file.path());
    }
    return table;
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
          found.group("name"),
          new FittedPhenotype(found.group("kind").equals("linear"), agreement, false));
    }
    return new FittedTable(phenotypes, List.of());
  }

  private static double deviance(double share) {
    return -2 * (share * StrictMath.log(share) + (1 - share) * StrictMath.log(1 - share));
  }

  /** Refuses the predictions at a path, for these rows, if they were made for other values. */
  void check(Phenotype phenotype, int[] rows, double[] predictions, String path)
      throws BadInputException {
    FittedPhenotype fitted = phenotypes.get(phenotype.name());
    if (fitted != null) {
      fitted.checkKind(phenotype, rows, path);
    }
    Agreement now = Agreement.of(phenotype, rows, predictions);
    if (fitted == null ? FittedPhenotype.isBelow(now, 0) : fitted.contradicts(now)) {
      throw new BadInputException(
          "Phenotype %s does not rise with its predictions in %s, so it was turned round or replaced after the model was fitted. Fit the model again, or give the column as it was."
              .formatted(phenotype.name(), path));
    }
  }
}
