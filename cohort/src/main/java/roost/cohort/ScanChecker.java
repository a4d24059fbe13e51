package roost.cohort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a generated cohort's scan: that every row is there, in order, and that rows' statistics
 * agree with a fit of its own. It makes the calls again from the seed rather than read the files,
 * so it shares not even a parser with the scan.
 */
public final class ScanChecker {
  /**
   * The rows of all phenotypes, and how many variants were fitted again for them, and the hits
   * among those.
   */
  public record Checked(long rows, long refitted, long hits) {
    Checked plus(Checked more) {
      return new Checked(rows + more.rows, refitted + more.refitted, hits + more.hits);
    }
  }

  private static final int PHENOTYPES_AT_ONCE = 64;

  /** A scan may round a dosage to so many parts of a copy. */
  private static final double UNITS = 30_000;

  private final Path cohort;
  private final Recipe recipe;
  private final Genome genome;
  private final Night night;
  private final int refits;
  private final double maxP;
  private final double minMac;

  /**
   * Reads the cohort's recipe.
   *
   * @param refits for each phenotype: a quarter are hits, a quarter near misses, and the others are
   *     drawn
   * @param maxP the scan's {@code --max-p}, or infinity
   * @param minMac its {@code --min-mac}, or 0
   */
  public ScanChecker(Path cohort, int refits, double maxP, double minMac) throws IOException {
    this.cohort = cohort;
    this.refits = refits;
    this.maxP = maxP;
    this.minMac = minMac;
    recipe = Recipe.load(cohort);
    genome = recipe.genome();
    night = recipe.batches();
  }

  /**
   * Throws with the first row that is wrong, absent or out of order.
   *
   * @param wanted the phenotypes to check, or none for all of the cohort's
   * @param model a local copy of the scan's {@code --model}, if it had one
   */
  public Checked check(Path result, List<String> wanted, @Nullable Path model) throws IOException {
    List<String> names = wanted.isEmpty() ? recipe.shape().traits().names() : wanted;
    Checked checked = new Checked(0, 0, 0);
    for (int first = 0; first < names.size(); first += PHENOTYPES_AT_ONCE) {
      List<String> some = names.subList(first, Math.min(names.size(), first + PHENOTYPES_AT_ONCE));
      Table table = Table.read(cohort, recipe, some);
      List<Predictions> predictions =
          model == null ? List.of() : new ModelFiles(model, recipe).predict(some, table);
      for (int i = 0; i < some.size(); i++) {
        Path own = result.resolve(some.get(i));
        Path folder = names.size() == 1 && !Files.exists(own) ? result : own;
        Subject subject =
            Subject.of(some.get(i), table, i, recipe, model == null ? null : predictions.get(i));
        checked = checked.plus(check(folder, subject));
      }
    }
    return checked;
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

  static String header(boolean caseControl) {
    return "#CHROM\tPOS\tID\tREF\tALT\tA1\tOBS_CT\tBETA\tSE\t%s_STAT\tP"
        .formatted(caseControl ? "Z" : "T");
  }

  private Checked check(Path folder, Subject subject) throws IOException {
    NavigableMap<Integer, Row> rows = rows(folder, subject.isCaseControl());
    List<Integer> chosen = choose(rows, subject.name());
    boolean skewed = rows.values().stream().anyMatch(Row::isSkewed);
    Optional<String> wrong =
        chosen.parallelStream()
            .flatMap(variant -> objection(subject, variant, rows.get(variant), skewed).stream())
            .findFirst();
    if (wrong.isPresent()) {
      throw new IOException(subject.name() + ": " + wrong.get());
    }
    long hits = chosen.stream().map(rows::get).filter(row -> row != null && row.isHit()).count();
    return new Checked(rows.size(), chosen.size(), hits);
  }

  /** A scan may hold dosages exactly, or in its own units. */
  private Optional<String> objection(
      Subject subject, int variant, @Nullable Row row, boolean skewed) {
    int contig = genome.site(variant).contig();
    double[] exact = genome.values(variant, night);
    double[] rounded = Arrays.stream(exact).map(g -> Math.rint(g * UNITS) / UNITS).toArray();
    return objection(subject, variant, subject.at(contig, rounded), row, skewed)
        .flatMap(
            first ->
                Arrays.equals(exact, rounded)
                    ? Optional.of(first)
                    : objection(subject, variant, subject.at(contig, exact), row, skewed));
  }

  private Optional<String> objection(
      Subject subject, int variant, Called called, @Nullable Row row, boolean skewed) {
    if (called.minorCopies() < minMac) {
      return Optional.ofNullable(row).map(rare -> "Wrong row, below --min-mac: " + rare);
    }
    Reference fit = subject.fit(called);
    return row == null
        ? absence(variant, fit, skewed)
        : counts(row, called)
            .or(() -> fit.objection(row))
            .map(expected -> "Wrong row: " + row + "\nExpected " + expected);
  }

  private NavigableMap<Integer, Row> rows(Path folder, boolean caseControl) throws IOException {
    List<String> lines = table(folder);
    if (lines.isEmpty() || !lines.getFirst().startsWith(header(caseControl))) {
      throw new IOException("The parts in " + folder + " don't start with this scan's header");
    }
    if (Double.isInfinite(maxP) && minMac == 0 && lines.size() - 1 != recipe.variants()) {
      throw new IOException(
          "The scan has " + (lines.size() - 1) + " rows, not " + recipe.variants());
    }
    List<String> header = List.of(lines.getFirst().split("\t", -1));
    NavigableMap<Integer, Row> rows = new TreeMap<>();
    int variant = 0;
    for (String line : lines.subList(1, lines.size())) {
      while (variant < recipe.variants() && !line.startsWith(start(variant))) {
        variant++;
      }
      Row row = new Row(header, List.of(line.split("\t", -1)));
      if (variant == recipe.variants() || row.cells().size() != header.size()) {
        throw new IOException("Wrong row, or one out of order, in " + folder + ": " + line);
      }
      if (Double.isFinite(maxP) && !(row.log10P() <= Math.log10(maxP) + 1e-5)) {
        throw new IOException("Wrong row, with P above " + maxP + ", in " + folder + ": " + line);
      }
      rows.put(variant++, row);
    }
    return rows;
  }

  private String start(int variant) {
    Genome.Site site = genome.site(variant);
    return site.columns() + "\t" + site.alt() + "\t";
  }

  private List<Integer> choose(NavigableMap<Integer, Row> rows, String name) {
    if (refits >= recipe.variants()) {
      return IntStream.range(0, recipe.variants()).boxed().toList();
    }
    Set<Integer> chosen = new TreeSet<>();
    SplittableRandom random = new SplittableRandom(recipe.seed() + name.hashCode());
    List<Integer> ranked =
        rows.entrySet().stream()
            .filter(entry -> !entry.getValue().isNa())
            .map(entry -> new Ranked(entry.getKey(), entry.getValue().log10P()))
            .sorted(Comparator.comparingDouble(Ranked::log10P))
            .map(Ranked::variant)
            .toList();
    int hits = (int) rows.values().stream().filter(Row::isHit).count();
    int quarter = refits / 4;
    // Hits are taken evenly from the best to the weakest, and near misses follow them.
    IntStream.range(0, Math.min(hits, quarter))
        .forEach(i -> chosen.add(ranked.get((int) ((long) i * hits / Math.min(hits, quarter)))));
    ranked.stream().skip(hits).limit(quarter).forEach(chosen::add);
    // Most variants may be too rare to have a row, so some are drawn among the rows.
    List<Integer> written = List.copyOf(rows.keySet());
    while (minMac > 0 && chosen.size() < Math.min(written.size(), refits * 3 / 4)) {
      chosen.add(written.get(random.nextInt(written.size())));
    }
    while (chosen.size() < refits) {
      chosen.add(random.nextInt(recipe.variants()));
    }
    return List.copyOf(chosen);
  }

  private record Ranked(int variant, double log10P) {}

  private Optional<String> absence(int variant, Reference fit, boolean skewed) {
    if (Double.isInfinite(maxP)) {
      return Optional.of("No row for " + genome.site(variant).id());
    }
    return fit.greatestLog10P() <= Math.log10(maxP)
            && (!skewed || fit.greatestSkewedLog10P() <= Math.log10(maxP))
        ? Optional.of("No row for " + genome.site(variant).id() + ", whose P is below " + maxP)
        : Optional.empty();
  }

  /** A sum of dosages is printed with six digits. */
  private static boolean isCount(double found, double expected) {
    return found == expected
        || (expected != Math.rint(expected) && Math.abs(found - expected) <= 1e-5 * expected);
  }

  /** Checks the columns that need no fit. Those after P are optional. */
  private static Optional<String> counts(Row row, Called called) {
    List<String> header = row.header();
    double frequency = called.altCopies() / (2.0 * called.size());
    if (row.value("OBS_CT") != called.size()) {
      return Optional.of("OBS_CT " + called.size());
    }
    if (header.contains("A1_FREQ")
        && Math.abs(row.value("A1_FREQ") - frequency) > 1e-5 * frequency) {
      return Optional.of("A1_FREQ " + frequency);
    }
    if (header.contains("MAC") && !isCount(row.value("MAC"), called.minorCopies())) {
      return Optional.of("MAC " + called.minorCopies());
    }
    if (header.contains("CASE_CT")) {
      long cases = called.cases().count();
      double copies = called.cases().mapToDouble(i -> called.g()[i]).sum();
      if (row.value("CASE_CT") != cases || !isCount(row.value("A1_CASE_CT"), copies)) {
        return Optional.of("CASE_CT " + cases + " and A1_CASE_CT " + copies);
      }
    }
    if (header.contains("NOTE")
        && row.isNa()
        && row.cells().get(header.indexOf("NOTE")).equals(".")) {
      return Optional.of("a NOTE that says why the row is NA");
    }
    return Optional.empty();
  }
}
