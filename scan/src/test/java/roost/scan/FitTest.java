package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.BadInputException;
import roost.scan.MemoryJob.Plan;
import roost.scan.table.PredictionList;
import roost.testing.KnownBug;

class FitTest {
  private static final int SAMPLES = 900;

  /** Those from here on are new. Those before the other are withdrawn after the fit. */
  private static final int FITTED = 780;

  private static final int WITHDRAWN = 40;
  private static final Plan SCATTERED = new Plan(40_000, 5, 4);
  private static final String COVARIATES = " --covar-name AGE,SEX,SITE";
  private static final String FIT = " --min-maf 0.02 --max-missing 0.1" + COVARIATES;

  @TempDir Path folder;
  private final Random random = new Random(35);
  private final List<String> iids =
      new ArrayList<>(IntStream.range(0, SAMPLES).mapToObj(i -> "S" + i * 7).toList());
  private final double[] age = each(_ -> 2000 + random.nextInt(30));
  private final double[] sex = each(_ -> random.nextInt(2));
  private final double[] site = each(i -> random.nextInt(i < FITTED ? 3 : 4));
  private final List<List<double[]>> contigs = new ArrayList<>();
  private final Map<String, double[]> phenotypes = new TreeMap<>();
  private final SortedMap<String, byte[]> files = new TreeMap<>();
  private boolean withFids;
  private IntPredicate inTable = _ -> true;

  private static double[] each(IntToDoubleFunction value) {
    return IntStream.range(0, SAMPLES).mapToDouble(value).toArray();
  }

  @BeforeEach
  void threeContigs() {
    double[] genetic = new double[SAMPLES];
    for (int size : new int[] {37, 18, 3}) {
      contigs.add(IntStream.range(0, size).mapToObj(this::variant).toList());
      for (double[] calls : contigs.getLast()) {
        double effect = random.nextGaussian() / 5;
        Arrays.setAll(genetic, i -> genetic[i] + (calls[i] >= 0 ? effect * calls[i] : 0));
      }
    }
    double mean = Arrays.stream(genetic).average().orElseThrow();
    IntToDoubleFunction liability = i -> genetic[i] - mean + sex[i] + random.nextGaussian();
    phenotypes.put("Y", each(i -> i % 11 == 0 ? Double.NaN : 170 + liability.applyAsDouble(i)));
    phenotypes.put("CASE", each(i -> i % 13 == 0 ? Double.NaN : caseIf(liability, i)));
    phenotypes.put("MEN", each(i -> sex[i] == 0 ? Double.NaN : caseIf(liability, i)));
  }

  private static double caseIf(IntToDoubleFunction liability, int sample) {
    return liability.applyAsDouble(sample) > 1.5 ? 1 : 0;
  }

  /** One repeats a covariate, one is absent from the first batch, and one from the new samples. */
  private double[] variant(int number) {
    double frequency = 0.1 + 0.8 * random.nextDouble();
    IntToDoubleFunction drawn = _ -> random.doubles(2).filter(u -> u < frequency).count();
    return each(
        switch (number % 9) {
          case 2 -> i -> random.nextInt(20) == 0 ? Double.NaN : drawn.applyAsDouble(i);
          case 4 -> i -> sex[i];
          case 5 -> i -> i < WITHDRAWN ? Double.NaN : drawn.applyAsDouble(i);
          case 6 -> i -> i >= FITTED ? Double.NaN : drawn.applyAsDouble(i);
          default -> drawn;
        });
  }

  private void batch(String name, int from, int to) {
    List<String> records = new ArrayList<>();
    for (int contig = 0; contig < contigs.size(); contig++) {
      for (int at = 0; at < contigs.get(contig).size(); at++) {
        double[] calls = contigs.get(contig).get(at);
        if (Arrays.stream(calls, from, to).anyMatch(g -> g >= 0)) {
          records.add(record(contig + 1 + " " + (at + 1), from, to, i -> calls[i]));
        }
      }
    }
    records.add(record("1 5000", from, to, i -> i % 100 == 0 ? 1 : 0));
    records.add(record("2 5000", from, to, i -> i % 5 == 0 ? Double.NaN : i % 3));
    records.add(record("X 1", from, to, i -> i % 3));
    String header = String.join(" ", iids.subList(from, to));
    files.put(name, ScanFixture.vcf(header, records.toArray(String[]::new)).getBytes(UTF_8));
  }

  private static String record(String place, int from, int to, IntToDoubleFunction calls) {
    List<String> spelt = List.of("0/0", "0/1", "1/1");
    return IntStream.range(from, to)
        .mapToDouble(calls)
        .mapToObj(g -> g >= 0 ? spelt.get((int) g) : "./.")
        .collect(Collectors.joining(" ", place + " . A C . . . GT ", ""));
  }

  /** The rows' order decides which level is the first. */
  private Path table(boolean backwards) throws IOException {
    StringBuilder text = new StringBuilder(withFids ? "FID " : "").append("IID AGE SEX SITE ");
    text.append(String.join(" ", phenotypes.keySet())).append('\n');
    for (int row = 0; row < SAMPLES; row++) {
      int i = backwards ? SAMPLES - 1 - row : row;
      if (!inTable.test(i)) {
        continue;
      }
      String level = (backwards ? "SITE" : "site") + (int) site[i];
      text.append(withFids ? iids.get(i) + " " : "");
      text.append("%s %s %s %s".formatted(iids.get(i), age[i], sex[i], level));
      phenotypes.values().forEach(y -> text.append(' ').append(y[i]));
      text.append('\n');
    }
    return Files.writeString(folder.resolve("pheno.tsv"), text);
  }

  private MemoryJob fit(String names, Plan plan) throws IOException {
    if (files.isEmpty()) {
      batch("a.vcf", 0, WITHDRAWN);
      batch("b.vcf", WITHDRAWN, FITTED);
    }
    List<String> args = Scans.options("--pheno-name " + names + FIT).toArgs();
    return MemoryJob.run(new FitJob(), args, table(false), files, plan);
  }

  private double[][] expected(String name) {
    List<double[]> covariates = new ArrayList<>(List.of(each(_ -> 1), each(i -> age[i] - 2000)));
    IntStream.range(0, 3)
        .filter(level -> level != site[0])
        .forEach(level -> covariates.add(each(i -> site[i] == level ? 1 : 0)));
    List<double[]> withoutSex = List.copyOf(covariates);
    covariates.add(sex);
    return new FitOracle(iids, i -> i < FITTED, covariates, contigs)
        .predict(
            phenotypes.get(name), !name.equals("Y"), name.equals("MEN") ? withoutSex : covariates);
  }

  @Test
  void predictsAsTheMethodIsDefined() throws IOException {
    MemoryJob job = fit("Y,CASE,MEN", Plan.SIMPLE);
    assertThat(job.file("pred.list")).isEqualTo("Y Y.loco\nCASE CASE.loco\nMEN MEN.loco\n");
    assertThat(job.counters())
        .containsEntry("variants in the model", 58L)
        .containsEntry("variants left out by --min-maf", 1L)
        .containsEntry("variants left out by --max-missing", 1L);
    for (String name : phenotypes.keySet()) {
      List<List<String>> lines =
          job.file(name + ".loco").lines().map(line -> List.of(line.split(" "))).toList();
      List<String> samples = lines.getFirst().subList(1, FITTED + 1);
      assertThat(lines).hasSize(24).allMatch(line -> line.size() == FITTED + 1);
      assertThat(samples).isSorted();
      double[][] expected = expected(name);
      for (int line = 0; line < expected.length; line++) {
        double[] wanted = expected[line];
        assertThat(lines.get(line + 1).stream().skip(1).mapToDouble(Double::parseDouble).toArray())
            .as("%s, line %d", name, line + 1)
            .containsExactly(
                samples.stream().mapToDouble(id -> wanted[iids.indexOf(id.substring(2))]).toArray(),
                within(3e-4));
      }
    }
  }

  @Test
  void bytesDependOnNeitherTasksNorBatchesNorOtherPhenotypes() throws IOException {
    contigs.set(1, IntStream.range(0, 1003).mapToObj(this::variant).toList());
    MemoryJob all = fit("Y,MEN,CASE", Plan.SIMPLE);
    files.clear();
    batch("late.vcf", 500, FITTED);
    batch("soon.vcf", 0, 500);
    MemoryJob alone = fit("CASE", SCATTERED);
    for (String name : List.of("CASE.loco", "CASE.weights", "variants.tsv", "design.bin")) {
      assertThat(alone.bytes(name)).as(name).isEqualTo(all.bytes(name));
    }
  }

  @Test
  void aPhenotypeAmongHundredsHasTheBytesThatItHasAlone() throws IOException {
    double[] y = phenotypes.get("Y");
    IntStream.range(0, 260).forEach(i -> phenotypes.put("P" + i, each(s -> y[(s + i) % SAMPLES])));
    MemoryJob all = fit(String.join(",", phenotypes.keySet()), Plan.SIMPLE);
    assertThat(fit("Y", Plan.SIMPLE).file("Y.loco")).isEqualTo(all.file("Y.loco"));
  }

  @Test
  void narrowVectorsGiveTheSameBytes() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-XX:MaxVectorSize=16",
                "-cp",
                System.getProperty("java.class.path"),
                FitTest.class.getName(),
                Files.createDirectory(folder.resolve("child")).toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    byte[] expected = fit("CASE", Plan.SIMPLE).bytes("CASE.weights");
    assertThat(child.getInputStream().readAllBytes()).isEqualTo(expected);
    assertThat(child.waitFor()).isZero();
  }

  public static void main(String[] args) throws IOException {
    FitTest test = new FitTest();
    test.folder = Path.of(args[0]);
    test.threeContigs();
    System.out.write(test.fit("CASE", Plan.SIMPLE).bytes("CASE.weights"));
    System.out.flush();
  }

  /** Fits, and then has the files of a later night. */
  private PredictionList model() throws IOException {
    MemoryJob job = fit("Y,CASE", SCATTERED);
    for (String name : job.names()) {
      Files.write(folder.resolve(name), job.bytes(name));
    }
    files.remove("a.vcf");
    batch("new.vcf", FITTED, SAMPLES);
    String list = folder.resolve("pred.list").toString();
    return PredictionList.ofModel(list, job.file("pred.list"), List.of("Y", "CASE"));
  }

  private MemoryJob scan(String flags, PredictionList list, Plan plan) throws IOException {
    return MemoryJob.run(Scans.options(flags, list), table(true), files, plan);
  }

  @Test
  void aScanPredictsNewSamplesAndCountsWithdrawnOnes() throws IOException {
    PredictionList model = model();
    String flags = "--pheno-name Y,CASE" + COVARIATES;
    MemoryJob job = scan(flags, model, Plan.SIMPLE);
    assertThat(job.summary())
        .containsPattern("new to the model.* 120\n")
        .containsPattern("have been withdrawn +40\n")
        .containsPattern("Files read +2\n")
        .containsPattern("Records read +116\n")
        .contains("Run roost fit again");
    MemoryJob region = scan(flags + " --region 2", model, SCATTERED);
    for (String name : model.phenotypes()) {
      double[][] expected = expected(name);
      IntFunction<String> line =
          c ->
              c
                  + " "
                  + String.join(" ", Arrays.stream(expected[c - 1]).mapToObj(v -> "" + v).toList());
      Path file = folder.resolve("expected.loco");
      Files.writeString(file, "FID_IID " + String.join(" ", iids) + "\n");
      Files.write(file, IntStream.rangeClosed(1, 23).mapToObj(line).toList(), APPEND);
      PredictionList own = new PredictionList("/list", List.of(name), List.of("" + file), false);
      List<List<String>> wanted =
          Scans.rows(scan("--pheno-name " + name + COVARIATES, own, Plan.SIMPLE).table(""));
      List<List<String>> rows = Scans.rows(job.table(name + "/"));
      assertThat(rows).hasSameSizeAs(wanted);
      assertThat(statistics(rows)).containsExactly(statistics(wanted), within(1e-3));
      assertThat(Scans.rows(region.table(name + "/")))
          .isEqualTo(rows.stream().filter(row -> row.getFirst().equals("2")).toList());
    }
  }

  @Test
  void aFollowUpWithoutNewSamplesHasTheWholeScansRows() throws IOException {
    PredictionList model = model();
    files.remove("new.vcf");
    String flags = "--pheno-name CASE" + COVARIATES;
    List<List<String>> rows = Scans.rows(scan(flags, model, Plan.SIMPLE).table(""));
    MemoryJob some = scan(flags + " --region 1 --region 3 --region X", model, SCATTERED);
    assertThat(Scans.rows(some.table("")))
        .isEqualTo(rows.stream().filter(row -> !row.getFirst().equals("2")).toList());
    assertThat(some.mostKeysReduced()).isEqualTo(Scans.rows(some.table("")).size());
    assertThat(some.summary())
        .containsPattern("have been withdrawn +40\n")
        .containsPattern("Files read +1\n");
  }

  @Test
  @KnownBug("A region reads all that is kept if any sample is new to the model")
  void aFollowUpWithNewSamplesReadsNoVariantThatTheModelLacks() throws IOException {
    MemoryJob job = scan("--pheno-name Y --region 3" + COVARIATES, model(), Plan.SIMPLE);
    assertThat(job.mostKeysReduced()).isLessThanOrEqualTo(58);
  }

  @Test
  void aSnpStandsInForItsOppositeOnlyWhereThatIsAbsent() throws IOException {
    PredictionList model = model();
    String flags = "--pheno-name Y --region 2" + COVARIATES;
    String plain = scan(flags, model, Plan.SIMPLE).table("");
    String opposite = record("1 1", FITTED, SAMPLES, i -> i % 3).replace(" A C ", " C A ");
    String header = String.join(" ", iids.subList(FITTED, SAMPLES));
    files.put("opposite.vcf", ScanFixture.vcf(header, opposite).getBytes(UTF_8));
    assertThat(scan(flags, model, Plan.SIMPLE).table("")).isEqualTo(plain);

    files.remove("opposite.vcf");
    double[] calls = contigs.getFirst().getFirst();
    Arrays.setAll(calls, i -> 2 - calls[i]);
    batch("b.vcf", WITHDRAWN, FITTED);
    batch("new.vcf", FITTED, SAMPLES);
    files.replaceAll(
        (_, text) ->
            new String(text, UTF_8).replace("\n1\t1\t.\tA\tC", "\n1\t1\t.\tC\tA").getBytes(UTF_8));
    assertThat(statistics(Scans.rows(scan(flags, model, Plan.SIMPLE).table(""))))
        .containsExactly(statistics(Scans.rows(plain)), within(1e-4));
  }

  @Test
  void anIndelKeepsItsWeightWhenANewBatchTurnsItRound() throws IOException {
    PredictionList model = model();
    String flags = "--pheno-name Y --region 2" + COVARIATES;
    String plain = scan(flags, model, Plan.SIMPLE).table("");
    double[] calls = contigs.getFirst().getFirst();
    Arrays.setAll(calls, i -> 2 - calls[i]);
    batch("new.vcf", FITTED, SAMPLES);
    files.replaceAll(
        (name, text) ->
            respelt(text, "A C . . .", name.equals("new.vcf") ? "AC A . . ." : "A AC . . PR"));
    Path variants = folder.resolve("variants.tsv");
    Files.write(variants, respelt(Files.readAllBytes(variants), "A C", "A AC"));
    assertThat(statistics(Scans.rows(scan(flags, model, Plan.SIMPLE).table(""))))
        .containsExactly(statistics(Scans.rows(plain)), within(1e-4));
  }

  @Test
  void aProvisionalIndelStandsInForItsOppositeIfItsFrequencyAndIdFit() throws IOException {
    double[] calls = contigs.getFirst().getFirst();
    Arrays.setAll(calls, i -> i % 3 == 0 ? 1 : 0);
    PredictionList model = model();
    String flags = "--pheno-name Y --region 2" + COVARIATES;
    MemoryJob plain = scan(flags, model, Plan.SIMPLE);
    assertThat(plain.summary()).containsPattern("that no new sample has.* 6\n");
    Path variants = folder.resolve("variants.tsv");
    Files.write(variants, named("rs1", respelt(Files.readAllBytes(variants), "A C", "A AC")));
    files.replaceAll((_, text) -> respelt(text, "A C . . .", "A AC . . PR"));
    byte[] unlike = respelt(requireNonNull(files.get("new.vcf")), "A AC", "AC A");
    Arrays.setAll(calls, i -> 2 - calls[i]);
    batch("new.vcf", FITTED, SAMPLES);
    byte[] alike = respelt(requireNonNull(files.get("new.vcf")), "A C . . .", "AC A . . PR");

    files.put("new.vcf", alike);
    MemoryJob turned = scan(flags, model, SCATTERED);
    assertThat(turned.table("")).isEqualTo(plain.table(""));
    assertThat(turned.summary()).doesNotContain("may be the model's");

    for (byte[] doubtful : List.of(unlike, named("rs1", unlike), named("rs2", alike))) {
      files.put("new.vcf", doubtful);
      assertThat(scan(flags, model, Plan.SIMPLE).summary())
          .containsPattern("that no new sample has.* 7\n")
          .containsPattern("may be the model's.* 1\n")
          .contains("Warning: new samples took the mean");
    }
    files.put("new.vcf", respelt(alike, "AC A . . PR", "AC A . . ."));
    assertThat(scan(flags, model, Plan.SIMPLE).summary())
        .containsPattern("that no new sample has.* 6\n");
    files.replaceAll((_, text) -> respelt(text, "A AC . . PR", "A AC . . ."));
    assertThat(scan(flags, model, Plan.SIMPLE).summary())
        .as("two variants with true REF alleles")
        .containsPattern("that no new sample has.* 7\n")
        .doesNotContain("may be the model's");

    batch("b.vcf", WITHDRAWN, FITTED);
    batch("new.vcf", FITTED, SAMPLES);
    files.replaceAll((_, text) -> respelt(text, "A C . . .", "AC A . . PR"));
    assertThat(scan(flags, model, Plan.SIMPLE).table("")).isEqualTo(plain.table(""));
  }

  @ParameterizedTest
  @CsvSource({"AX-1, exm1, 200, 3", "., ., 10, 3", "rs1, rs1, 200, 1"})
  void anIndelThatIsTurnedRoundKeepsItsWeight(String id, String newId, int size, int oneIn)
      throws IOException {
    double[] calls = contigs.getFirst().getFirst();
    Arrays.setAll(calls, i -> i % (i < FITTED ? 3 : oneIn) == 0 ? 1 : 0);
    PredictionList model = model();
    int end = Math.min(SAMPLES, FITTED + size);
    batch("new.vcf", FITTED, end);
    String flags = "--pheno-name Y --region 2" + COVARIATES;
    String plain = scan(flags, model, Plan.SIMPLE).table("");
    Path variants = folder.resolve("variants.tsv");
    Files.write(variants, named(id, respelt(Files.readAllBytes(variants), "A C", "A AC")));
    files.replaceAll((_, text) -> respelt(text, "A C . . .", "A AC . . PR"));
    Arrays.setAll(calls, i -> 2 - calls[i]);
    batch("new.vcf", FITTED, end);
    files.computeIfPresent(
        "new.vcf", (_, text) -> named(newId, respelt(text, "A C . . .", "AC A . . PR")));

    assertThat(scan(flags, model, Plan.SIMPLE).table("")).isEqualTo(plain);
  }

  @Test
  void refusesANewSampleWhosePredictionIsOutOfAllRange() throws IOException {
    PredictionList model = model();
    age[SAMPLES - 1] = 1957031200;

    assertThatThrownBy(() -> scan("--pheno-name Y" + COVARIATES, model, Plan.SIMPLE))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll(iids.getLast(), "covariates");
  }

  @Test
  void aRegionsScanWarnsOfAModelsIndelThatWasLeftOutElsewhere() throws IOException {
    PredictionList model = model();
    Path variants = folder.resolve("variants.tsv");
    Files.write(variants, named("rs1", respelt(Files.readAllBytes(variants), "A C", "A AC")));
    files.replaceAll(
        (name, text) ->
            name.equals("new.vcf")
                ? named("rs2", respelt(text, "A C . . .", "AC A . . PR"))
                : named("rs1", respelt(text, "A C", "A AC")));
    assertThat(scan("--pheno-name Y --region 2" + COVARIATES, model, Plan.SIMPLE).summary())
        .containsPattern("left out at the model's positions +1\n")
        .contains("Warning: any new samples in those batches took the mean");
  }

  @Test
  void aModelTellsAnIidFromAnotherSamplesFidAndIid() throws IOException {
    withFids = true;
    iids.set(100, "1");
    iids.set(101, "1_1");
    iids.set(102, "2");
    iids.set(FITTED, "2_2");
    assertThat(scan("--pheno-name Y" + COVARIATES, model(), Plan.SIMPLE).summary())
        .containsPattern("new to the model.* 120\n")
        .containsPattern("have been withdrawn +40\n")
        .containsPattern("missing prediction +0\n");
  }

  private static byte[] named(String id, byte[] text) {
    return new String(text, UTF_8).replace("\n1\t1\t.", "\n1\t1\t" + id).getBytes(UTF_8);
  }

  /** Changes the first variant's cells, from REF on. */
  private static byte[] respelt(byte[] text, String from, String to) {
    String start = "\n1\t1\t.\t";
    return new String(text, UTF_8)
        .replace(start + from.replace(' ', '\t'), start + to.replace(' ', '\t'))
        .getBytes(UTF_8);
  }

  private static double[] statistics(List<List<String>> rows) {
    return rows.stream()
        .filter(row -> !row.get(Scans.STATISTIC).equals("NA"))
        .mapToDouble(row -> Scans.number(row, Scans.STATISTIC))
        .toArray();
  }

  @Test
  void aScanNeedsTheFitsCovariatesAndAnUnchangedModel() throws IOException {
    PredictionList model = model();
    assertRefused(() -> scan("--pheno-name Y --covar-name AGE", model, SCATTERED), "AGE,SEX,SITE");
    String flags = "--pheno-name Y" + COVARIATES;
    assertRefused(() -> scan(flags + " --categorical SEX", model, SCATTERED), "SEX as a number");
    assertRefused(() -> scan(flags.replace("Y", "MEN"), model, SCATTERED), "phenotype MEN");
    Path weights = folder.resolve("Y.weights");
    Files.write(weights, Arrays.copyOf(Files.readAllBytes(weights), 500));
    assertRefused(() -> scan(flags, model, SCATTERED), "Y.weights is not as");
    Files.delete(weights);
    assertRefused(() -> scan(flags, model, SCATTERED), "Y.weights is missing");
  }

  /** As the releases without table.bin stored it, if old. */
  private PredictionList storedModel(boolean old) throws IOException {
    PredictionList model = model();
    if (old) {
      Files.deleteIfExists(folder.resolve("table.bin"));
    }
    return model;
  }

  private void scanWith(double[] column, DoubleUnaryOperator change, PredictionList model)
      throws IOException {
    double[] before = column.clone();
    Arrays.setAll(
        column, i -> Double.isNaN(before[i]) ? before[i] : change.applyAsDouble(before[i]));
    try {
      var _ = scan("--pheno-name Y,CASE --region 3" + COVARIATES, model, Plan.SIMPLE);
    } finally {
      System.arraycopy(before, 0, column, 0, SAMPLES);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPhenotypeThatChangedItsDirectionOrKind(boolean old) throws IOException {
    PredictionList model = storedModel(old);
    double[] y = requireNonNull(phenotypes.get("Y"));
    double[] ill = requireNonNull(phenotypes.get("CASE"));
    PredictionList loco =
        new PredictionList(model.path(), model.phenotypes(), model.files(), false);
    for (PredictionList list : List.of(model, loco)) {
      assertRefused(() -> scanWith(ill, v -> 2 - v, list), "CASE does not rise");
      assertRefused(() -> scanWith(y, v -> 300 - v, list), "Y does not rise");
      assertRefused(() -> scanWith(y, v -> v > 171 ? 1 : 0, list), "Y was a measurement");
      assertRefused(
          () -> scanWith(ill, v -> v + random.nextDouble(), list), "CASE was case/control");
      scanWith(ill, v -> v + 1, list);
      scanWith(y, v -> Math.exp(v - 170), list);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesARescaledCovariateOnlyIfNewSamplesNeedIt(boolean old) throws IOException {
    PredictionList model = storedModel(old);
    for (DoubleUnaryOperator change :
        List.<DoubleUnaryOperator>of(v -> v * 365, v -> v - 2000, v -> 2014.5 + (v - 2014.5) / 9)) {
      assertRefused(() -> scanWith(age, change, model), "AGE has another scale");
    }
    assertRefused(() -> scanWith(sex, v -> v + 1, model), "SEX has another scale");
    assertRefused(() -> scanWith(site, v -> v + 5, model), "SITE has another scale");
    scanWith(age, v -> v + 1, model);
    files.remove("new.vcf");
    scanWith(age, v -> v * 365, model);
  }

  @Test
  void refusesColumnsThatChangedButKeptTheirMeanAndSpread() throws IOException {
    PredictionList model = model();
    assertRefused(() -> scanWith(age, v -> 4029 - v, model), "AGE has another scale");
    assertRefused(() -> scanWith(sex, v -> 1 - v, model), "SEX has another scale");
    double[] y = requireNonNull(phenotypes.get("Y"));
    assertRefused(() -> scanWith(y, _ -> 170 + random.nextGaussian(), model), "Y does not rise");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aModelFitsATableThatHasLostAnyOfItsRows(boolean old) throws IOException {
    PredictionList model = storedModel(old);
    for (IntPredicate rows :
        List.<IntPredicate>of(
            i -> sex[i] == 1,
            i -> age[i] > 2024,
            i -> Math.abs(age[i] - 2015) < 3,
            i -> site[i] != 1,
            i -> site[i] == 1,
            i -> i > FITTED - 4)) {
      inTable = rows;
      scanWith(age, v -> v, model);
    }
  }

  @Test
  void aColumnOfFillerFidsLeavesTheModelItsSamples() throws IOException {
    PredictionList model = model();
    withFids = true;
    assertThat(scan("--pheno-name Y" + COVARIATES, model, Plan.SIMPLE).summary())
        .containsPattern("new to the model.* 120\n");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 200})
  void rowsWithoutGenotypesThatShareAnIidLeaveTheModelItsSamples(int count) throws IOException {
    PredictionList model = model();
    withFids = true;
    Path table = table(true);
    IntFunction<String> row = i -> "P" + i + " NA12878 2000 1 SITE1 NA NA NA";
    Files.write(table, IntStream.range(0, count).mapToObj(row).toList(), APPEND);
    ScanOptions options = Scans.options("--pheno-name Y" + COVARIATES, model);

    assertThat(MemoryJob.run(options, table, files, Plan.SIMPLE).summary())
        .containsPattern("new to the model.* 120\n");
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 15, 7, 1})
  void refusesChangedColumnsHoweverManyRowsAreGone(int sixteenths) throws IOException {
    PredictionList model = model();
    inTable = i -> i % 16 < sixteenths;

    for (double factor : new double[] {1.4, 1 / 2.54, 0.01, -1}) {
      assertRefused(
          () -> scanWith(age, v -> 2014.5 + (v - 2014.5) * factor, model), "AGE has another scale");
    }
    double[] y = requireNonNull(phenotypes.get("Y"));
    assertRefused(() -> scanWith(y, _ -> random.nextGaussian(), model), "Y does not rise");
    double[] ill = requireNonNull(phenotypes.get("CASE"));
    assertRefused(() -> scanWith(ill, _ -> random.nextInt(2), model), "CASE does not rise");
  }

  @Test
  void acceptsCorrectionsRoundingAndNewCases() throws IOException {
    Arrays.setAll(age, i -> i % 100 == 50 ? 20_100 : age[i] + random.nextDouble());
    PredictionList model = model();
    DoubleUnaryOperator corrected = v -> v > 3000 ? v / 10 : v;

    scanWith(age, corrected, model);
    scanWith(age, corrected.andThen(v -> Math.rint(v + 1)), model);
    scanWith(sex, v -> random.nextInt(100) == 0 ? 1 - v : v, model);
    scanWith(requireNonNull(phenotypes.get("CASE")), v -> random.nextInt(5) == 0 ? 1 : v, model);
  }

  @Test
  void refusesAnotherUnitInASmallPartOfTheRows() throws IOException {
    PredictionList model = model();

    assertRefused(
        () -> scanWith(age, v -> random.nextInt(35) == 0 ? v * 365 : v, model), "AGE has another");
  }

  /** The IIDs 3, 4 and 5 have one hash, modulo 5. */
  @ParameterizedTest
  @CsvSource({"3,3,true", "2,2,false"})
  void refusesAnOldModelWhoseFoldsKeptFamiliesTogether(int first, int size, boolean together)
      throws IOException {
    StringBuilder text = new StringBuilder("FID IID Y\n");
    for (int i = 0; i < FITTED; i++) {
      text.append("F%d %d %s\n".formatted(i / size, first + i % size, random.nextGaussian()));
      iids.set(i, "F%d_%d".formatted(i / size, first + i % size));
    }
    Path table = Files.writeString(folder.resolve("pheno.tsv"), text);
    batch("a.vcf", 0, FITTED);
    String flags = "--pheno-name Y";
    MemoryJob job =
        MemoryJob.run(new FitJob(), Scans.options(flags).toArgs(), table, files, Plan.SIMPLE);
    for (String name : job.names()) {
      Files.write(folder.resolve(name), job.bytes(name));
    }
    ScanOptions options =
        Scans.options(
            flags, PredictionList.of(folder + "/pred.list", job.file("pred.list"), List.of("Y")));
    ThrowingCallable scan = () -> MemoryJob.run(options, table, files, Plan.SIMPLE);
    assertThatCode(scan).doesNotThrowAnyException();

    Files.delete(folder.resolve("table.bin"));
    if (together) {
      assertRefused(scan, "numbered within families");
    } else {
      assertThatCode(scan).doesNotThrowAnyException();
    }
  }

  @Test
  void refusesASetOnAFittedContigUnderAnotherName() throws IOException {
    PredictionList model = model();
    Files.writeString(folder.resolve("sets.txt"), "GENE NC_000001.11 1 1:5000:A:C");
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
    String flags = "--pheno-name Y --sets sets.txt --aaf-bins 0.5" + COVARIATES;

    assertRefused(() -> scan(flags, model, Plan.SIMPLE), "NC_000001.11");
  }

  @Test
  void anAlternateLocusTakesItsChromosomesPredictions() throws IOException {
    PredictionList model = model();
    files.remove("new.vcf");
    String flags = "--pheno-name Y" + COVARIATES + " --region ";
    double[] wanted = statistics(Scans.rows(scan(flags + "2", model, Plan.SIMPLE).table("")));
    String alternate = "chr2_KI270776v1_alt";
    files.replaceAll(
        (_, text) ->
            new String(text, UTF_8).replace("\n2\t", "\n" + alternate + "\t").getBytes(UTF_8));

    assertThat(statistics(Scans.rows(scan(flags + alternate, model, SCATTERED).table(""))))
        .containsExactly(wanted);
  }

  @Test
  void refusesAFittedContigUnderAnotherName() throws IOException {
    PredictionList model = model();
    String flags = "--pheno-name Y" + COVARIATES;
    files.replaceAll(
        (_, text) -> new String(text, UTF_8).replace("\nX\t", "\nNC_000023.11\t").getBytes(UTF_8));
    assertThat(scan(flags, model, Plan.SIMPLE).table("")).contains("NC_000023.11");
    files.replaceAll(
        (_, text) -> new String(text, UTF_8).replace("\n3\t", "\nNC_000003.12\t").getBytes(UTF_8));
    assertRefused(() -> scan(flags, model, Plan.SIMPLE), "NC_000003.12");
  }

  @Test
  void fitsPairsNumberedInFamiliesWithSpacesAndLocoReadsItsNames() throws IOException {
    StringBuilder text = new StringBuilder("FID\tIID\tFEV1%\n");
    for (int i = 0; i < FITTED; i++) {
      text.append("St Ives%d\t%d\t%s\n".formatted(i / 2, 1 + i % 2, random.nextGaussian()));
      iids.set(i, "St~Ives%d_%d".formatted(i / 2, 1 + i % 2));
    }
    Path table = Files.writeString(folder.resolve("pheno.tsv"), text);
    batch("a.vcf", 0, FITTED);
    files.replaceAll((_, vcf) -> new String(vcf, UTF_8).replace('~', ' ').getBytes(UTF_8));
    String flags = "--pheno-name FEV1%";
    MemoryJob job =
        MemoryJob.run(new FitJob(), Scans.options(flags).toArgs(), table, files, Plan.SIMPLE);
    Files.write(folder.resolve("FEV1%25.loco"), job.bytes("FEV1%25.loco"));
    PredictionList loco =
        PredictionList.of(folder + "/pred.list", job.file("pred.list"), List.of("FEV1%"));
    assertThat(MemoryJob.run(Scans.options(flags, loco), table, files, Plan.SIMPLE).summary())
        .containsPattern("missing prediction +0\n");
  }

  @Test
  void refusesADiseaseWhoseCasesShareAFold() {
    phenotypes.put("CASE", each(i -> FitOracle.foldOf(iids.get(i)) == 3 && i % 2 == 0 ? 1 : 0));
    assertRefused(() -> fit("Y,CASE", SCATTERED), "CASE has too few cases");
  }

  @Test
  void refusesVariantsOfOneContig() {
    contigs.subList(1, 3).clear();
    assertRefused(() -> fit("Y", SCATTERED), "the 37 that pass its filters are on 1");
  }

  private static void assertRefused(ThrowingCallable job, String cause) {
    assertThatThrownBy(job).isInstanceOf(BadInputException.class).hasMessageContaining(cause);
  }
}
