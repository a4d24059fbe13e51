package roost.scan.fit;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.support.Indexes;
import roost.scan.table.Phenotype;
import roost.scan.table.PredictionList;

/**
 * How well the other folds predict each of a model's samples' {@link Probes}: noisily, how many
 * relatives each has. It fits the {@link Shrinkage} to a scan of only some of them.
 *
 * @param samples the {@link FittedTable#digestOf digest} of those
 * @param means by phenotype, among those that had it
 */
@SuppressWarnings("ArrayRecordComponent")
record Kinship(long samples, float[] bySample, double meanSquare, Map<String, Double> means) {
  private static final Kinship UNKNOWN = new Kinship(0, new float[0], 0, Map.of());
  private static final double STANDARD_ERRORS = 4;

  /** Samples whose mean is nearer than this share to the fit's count as related alike. */
  private static final double ALIKE = 0.1;

  /** Takes the samples in the model's order, with their rows of the table. */
  static void write(
      List<String> names,
      int[] rows,
      float[] bySample,
      List<Phenotype> phenotypes,
      OutputStream file)
      throws IOException {
    try (DataOutputStream out = Binary.to(file)) {
      out.writeLong(Model.MAGIC);
      out.writeLong(FittedTable.digestOf(names));
      Binary.writeFloats(bySample, out);
      out.writeInt(phenotypes.size());
      double[] means =
          phenotypes.parallelStream()
              .map(each -> among(bySample, sample -> each.usable().get(rows[sample])))
              .mapToDouble(own -> Arrays.stream(own).average().orElse(0))
              .toArray();
      for (int i = 0; i < means.length; i++) {
        out.writeUTF(phenotypes.get(i).name());
        out.writeDouble(means[i]);
      }
    }
  }

  /** Read once on each machine. */
  static Kinship of(TaskContext context, PredictionList list) throws IOException {
    return context.shared(
        Kinship.class,
        () -> {
          Split file = Model.fileOrNull(context, list.beside(PredictionList.MODELS_KINSHIP));
          return file == null ? UNKNOWN : read(file);
        });
  }

  private static Kinship read(Split file) throws IOException {
    try (DataInputStream in = Model.open(file)) {
      long samples = in.readLong();
      float[] bySample = Binary.readFloats(in);
      double square = Arrays.stream(among(bySample, _ -> true)).map(v -> v * v).average().orElse(0);
      Kinship kinship = new Kinship(samples, bySample, square, new HashMap<>());
      for (int left = in.readInt(); left > 0; left--) {
        kinship.means.put(in.readUTF(), in.readDouble());
      }
      return kinship;
    } catch (EOFException _) {
      throw Model.changed(file.path());
    }
  }

  private static double[] among(float[] values, IntPredicate chosen) {
    int[] places = Indexes.below(values.length, chosen);
    double[] some = new double[places.length];
    for (int i = 0; i < some.length; i++) {
      some[i] = values[places[i]];
    }
    return some;
  }

  /**
   * The scanned samples' mean over that of a phenotype's fit, or 1 unless they clearly differ.
   *
   * @param digest of the samples in the file of predictions
   * @param scanned takes a place among them
   */
  double ratio(String phenotype, long digest, IntPredicate scanned) {
    double fitted = means.getOrDefault(phenotype, 0.0);
    if (fitted <= 0 || digest != samples) {
      return 1;
    }
    double[] own = among(bySample, scanned);
    double mean = Arrays.stream(own).average().orElse(fitted);
    double doubt = STANDARD_ERRORS * Math.sqrt(meanSquare / own.length);
    return Math.abs(mean - fitted) > Math.max(doubt, ALIKE * fitted)
        ? Math.max(0, mean / fitted)
        : 1;
  }
}
