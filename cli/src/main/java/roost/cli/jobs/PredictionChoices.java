package roost.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.not;
import static roost.cli.options.Usage.refuseIf;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.client.RoostClient;
import roost.scan.table.ColumnLists;
import roost.scan.table.PredictionList;

/** The options of {@code roost scan} that correct for relatives. */
final class PredictionChoices {
  /** Holds a line for as many phenotypes as a scan takes, with the longest paths. */
  private static final int MOST_LIST_BYTES = 64 << 20;

  @Option(
      names = "--model",
      paramLabel = "PATH",
      description = "Adjust for relatives with the output of roost fit.")
  @Nullable String model;

  @Option(
      names = "--loco",
      paramLabel = "PATH",
      description =
          "Adjust for relatives with REGENIE's _pred.list, stored beside its .loco files.")
  @Nullable String list;

  /**
   * Finds the scanned phenotypes' files, and has the job pin them. Null without either option.
   *
   * @param columns the phenotypes' names, perhaps among others
   */
  @Nullable PredictionList pin(
      TableChoices table, List<String> columns, RoostClient client, JobOptions job)
      throws IOException {
    PredictionList found =
        find(
            columns.stream().filter(not(ColumnLists.split(table.covariates)::contains)).toList(),
            client,
            job);
    if (found != null) {
      found.requireAny(ColumnLists.split(table.phenotypes));
    }
    return found;
  }

  private @Nullable PredictionList find(List<String> scanned, RoostClient client, JobOptions job)
      throws IOException {
    refuseIf(model != null && list != null, "Give --model or --loco, not both");
    if (model != null) {
      refuseIf(
          !client.stat(model).folder(),
          "--model takes the folder that roost fit made. For REGENIE's list, give --loco");
      String folder = model.replaceFirst("/+$", "");
      String path = folder + "/" + PredictionList.MODELS_LIST;
      job.pin(folder);
      return PredictionList.ofModel(path, read(path, client), scanned);
    }
    if (list == null) {
      return null;
    }
    PredictionList found = PredictionList.of(list, read(list, client), scanned);
    found.files().forEach(job::pin);
    if (list.equals(found.beside(PredictionList.MODELS_LIST))) {
      for (String name :
          List.of(
              PredictionList.MODELS_TABLE,
              PredictionList.MODELS_KINSHIP,
              PredictionList.OLD_MODELS_SUMMARY)) {
        if (client.exists(found.beside(name))) {
          job.pin(found.beside(name));
        }
      }
    }
    return found;
  }

  private static String read(String path, RoostClient client) throws IOException {
    try (InputStream in = client.open(path)) {
      return new String(in.readNBytes(MOST_LIST_BYTES), UTF_8);
    }
  }
}
