package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.api.BadInputException;
import roost.scan.MemoryJob.Plan;
import roost.scan.table.PredictionList;
import roost.testing.KnownBug;

/** How a scan predicts the samples that its model has not seen. */
class NewSamplesTest extends FitFixture {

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
  void eitherFormOfTheModelsPredictionsGivesTheSameRows() throws IOException {
    PredictionList model = model();
    String flags = "--pheno-name Y,CASE" + COVARIATES;
    Path text = Files.createDirectory(folder.resolve("text"));
    for (String name : List.of("Y.loco", "CASE.loco")) {
      Files.move(folder.resolve(name), text.resolve(name));
    }
    MemoryJob binary = scan(flags, model, SCATTERED);
    for (String name : List.of("Y.loco", "CASE.loco")) {
      Files.move(text.resolve(name), folder.resolve(name));
    }
    deleteAll(".predictions");
    MemoryJob converted = scan(flags, model, SCATTERED);

    assertThat(binary.table("Y/")).isEqualTo(converted.table("Y/"));
    assertThat(binary.table("CASE/")).isEqualTo(converted.table("CASE/"));
  }

  @Test
  void refusesPredictionsThatAreCutShort() throws IOException {
    PredictionList model = model();
    Path file = folder.resolve("Y.predictions");
    for (int length : new int[] {(int) Files.size(file) - 1, 10}) {
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), length));
      assertRefused(
          () -> scan("--pheno-name Y" + COVARIATES, model, SCATTERED), "Y.predictions is not as");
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
  @KnownBug("A region reads all variants of the files whose samples are new to the model")
  void aFollowUpWithNewSamplesReadsNoVariantThatTheModelLacks() throws IOException {
    MemoryJob job = scan("--pheno-name Y --region 3" + COVARIATES, model(), Plan.SIMPLE);
    assertThat(job.mostKeysReduced()).isLessThanOrEqualTo(58);
  }

  @Test
  void aFollowUpWithNewSamplesReadsOtherFilesOnlyInItsRegion() throws IOException {
    MemoryJob job = scan("--pheno-name Y --region 3" + COVARIATES, model(), Plan.SIMPLE);
    int ofNewFile = 55;
    int inRegion = 2 * 3;
    // The batches are compared there before it is scanned.
    assertThat(job.valuesRead()).isEqualTo(ofNewFile + 2 * inRegion);
  }

  @Test
  void aNewBatchsRecordWithoutAltCountsForTheVariantThatOtherFilesHave() throws IOException {
    PredictionList model = model();
    String flags = "--pheno-name Y --region 2" + COVARIATES;
    Arrays.fill(contigs.getFirst().getFirst(), FITTED, SAMPLES, 0);
    batch("new.vcf", FITTED, SAMPLES);
    String spelt = scan(flags, model, Plan.SIMPLE).table("");
    String text = new String(requireNonNull(files.get("new.vcf")), UTF_8);
    assertThat(text).contains("\n1\t1\t.\tA\tC");
    files.put("new.vcf", text.replace("\n1\t1\t.\tA\tC", "\n1\t1\t.\tA\t.").getBytes(UTF_8));

    assertThat(scan(flags, model, SCATTERED).table("")).isEqualTo(spelt);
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
  void refusesANewBatchOnTheOtherStrand() throws IOException {
    PredictionList model = modelAndABatchOnTheOtherStrand();
    assertRefused(() -> scan("--pheno-name Y" + COVARIATES, model, Plan.SIMPLE), "strand");
  }

  @Test
  @KnownBug("Only the last stage of a whole scan with a model judges the batches' strands")
  void andDoesSoBeforeItPredicts() throws IOException {
    PredictionList model = modelAndABatchOnTheOtherStrand();
    age[SAMPLES - 1] = 1957031200; // Predicting refuses this.
    assertRefused(() -> scan("--pheno-name Y" + COVARIATES, model, Plan.SIMPLE), "strand");
  }

  private PredictionList modelAndABatchOnTheOtherStrand() throws IOException {
    PredictionList model = model();
    String text = new String(requireNonNull(files.get("new.vcf")), UTF_8);
    files.put("new.vcf", text.replace("A\tC\t.\t.\t.", "T\tG\t.\t.\tPR").getBytes(UTF_8));
    return model;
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
  void refusesTheWeightsOfAFitWithOtherCovariates() throws IOException {
    age[FITTED - 1] += 5;
    byte[] other = fit("Y", Plan.SIMPLE).bytes("Y.weights");
    age[FITTED - 1] -= 5;
    PredictionList model = model();
    String flags = "--pheno-name Y --region 2" + COVARIATES;
    String plain = scan(flags, model, Plan.SIMPLE).table("");
    Path weights = folder.resolve("Y.weights");
    byte[] own = Files.readAllBytes(weights);

    Files.write(weights, other);
    assertThatThrownBy(() -> scan(flags, model, Plan.SIMPLE))
        .hasMessageContaining("Y.weights is not as");

    Files.write(weights, Arrays.copyOf(own, own.length - 2 * Long.BYTES));
    assertThat(scan(flags, model, Plan.SIMPLE).table("")).as("as released").isEqualTo(plain);
  }

  @Test
  void refusesTheWeightsOfAFitThatDiffersOnlyInThePhenotype() throws IOException {
    double[] y = phenotypes.get("Y");
    phenotypes.put("Y", each(i -> -y[i]));
    byte[] other = fit("Y", Plan.SIMPLE).bytes("Y.weights");
    phenotypes.put("Y", y);
    PredictionList model = model();
    Files.write(folder.resolve("Y.weights"), other);

    assertRefused(
        () -> scan("--pheno-name Y --region 2" + COVARIATES, model, Plan.SIMPLE),
        "Y.weights is not as");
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
}
