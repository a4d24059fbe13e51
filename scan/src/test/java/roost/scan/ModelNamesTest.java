package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;
import roost.scan.table.PredictionList;

/** A model knows its samples and contigs under any of their names. */
class ModelNamesTest extends FitFixture {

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

  @ParameterizedTest
  @CsvSource({
    "GL000251.2, GL000220.1",
    "GL000209.2, GL000209.1",
    "KI270857.1, KI270880.1",
    "KN196472.1, KI270742.1",
    "CHR_HSCHR6_MHC_COX_CTG1, hs37d5",
    "HG1_PATCH, JH584304.1"
  })
  void refusesAnAlternateLocusWhoseNameHidesItsChromosome(String alternate, String other)
      throws IOException {
    PredictionList model = model();
    String flags = "--pheno-name Y" + COVARIATES;
    files.replaceAll(
        (_, text) -> new String(text, UTF_8).replace("\nX\t", "\n" + other + "\t").getBytes(UTF_8));
    assertThat(scan(flags, model, Plan.SIMPLE).table("")).contains(other);
    files.replaceAll(
        (_, text) -> new String(text, UTF_8).replace(other, alternate).getBytes(UTF_8));
    assertRefused(() -> scan(flags, model, Plan.SIMPLE), alternate + " is an alternate locus");
  }
}
