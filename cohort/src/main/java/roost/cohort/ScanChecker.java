package roost.cohort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks every row of a generated cohort's scan. It makes the calls again from the seed rather than
 * read the files, so it shares not even a parser with the scan.
 */
public final class ScanChecker {
  static final String HEADER = "#CHROM\tPOS\tID\tREF\tALT\tA1\tOBS_CT\tBETA\tSE\tT_STAT\tP";
  private static final double TOLERANCE = 2e-5;

  private final Recipe recipe;
  private final List<Batch> batches;
  private final ReferenceFit model;

  ScanChecker(Path cohort) throws IOException {
    recipe = Recipe.load(cohort);
    batches = Batch.of(recipe.shape(), recipe.seed());
    model = new ReferenceFit(recipe.shape(), cohort.resolve(Recipe.TABLE));
  }

  /** Returns the number of rows, or throws with the first that is wrong, absent or out of order. */
  public static int check(Path cohort, Path result) throws IOException {
    ScanChecker checker = new ScanChecker(cohort);
    List<String> table = table(result);
    if (table.isEmpty() || !table.getFirst().startsWith(HEADER)) {
      throw new IOException("The parts in " + result + " don't start with a scan's header");
    }
    int variants = checker.recipe.variants();
    if (table.size() - 1 != variants) {
      throw new IOException("The scan has " + (table.size() - 1) + " rows, not " + variants);
    }
    Optional<String> wrong =
        IntStream.range(0, variants)
            .parallel()
            .filter(variant -> !agree(checker.expected(variant), table.get(variant + 1)))
            .mapToObj(v -> "Wrong row: " + table.get(v + 1) + "\nExpected:  " + checker.expected(v))
            .findFirst();
    if (wrong.isPresent()) {
      throw new IOException(wrong.get());
    }
    return variants;
  }

  /** The lines of a folder's parts, in name order. */
  public static List<String> table(Path result) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(result)) {
      for (Path part : files.sorted().toList()) {
        if (String.valueOf(part.getFileName()).startsWith("part-")) {
          lines.addAll(Files.readAllLines(part));
        }
      }
    }
    return lines;
  }

  String expected(int variant) {
    Genome genome = recipe.genome();
    Genome.Site site = genome.site(variant);
    byte[] calls = new byte[recipe.shape().samples()];
    batches.forEach(batch -> genome.calls(variant, site, batch, calls));
    ReferenceFit.Result fit = model.fit(calls);
    StringBuilder row = new StringBuilder().append(site.contig());
    Stream.of(site.position(), site.id(), site.ref(), site.alt(), site.alt(), fit.samples())
        .forEach(cell -> row.append('\t').append(cell));
    for (double value : new double[] {fit.beta(), fit.error(), fit.beta() / fit.error(), fit.p()}) {
      row.append('\t').append(Double.isNaN(value) ? "NA" : Double.toString(value));
    }
    return row.toString();
  }

  private static boolean agree(String expected, String actual) {
    List<String> want = List.of(expected.split("\t", -1));
    List<String> got = List.of(actual.split("\t", -1));
    int exact = want.contains("NA") ? want.size() : 7;
    if (got.size() < want.size() || !got.subList(0, exact).equals(want.subList(0, exact))) {
      return false;
    }
    if (exact == want.size()) {
      return true;
    }
    double[] a = statistics(want);
    double[] b = statistics(got);
    double[] least = {a[1], 0, 1, 1};
    return IntStream.range(0, 4)
        .allMatch(i -> Math.abs(a[i] - b[i]) <= TOLERANCE * Math.max(Math.abs(a[i]), least[i]));
  }

  /** BETA, SE, T_STAT and the logarithm of P. */
  private static double[] statistics(List<String> row) {
    double[] values =
        row.subList(7, 11).stream()
            .mapToDouble(cell -> cell.equals("NA") ? Double.NaN : Double.parseDouble(cell))
            .toArray();
    values[3] = Math.log10(values[3]);
    return values;
  }
}
