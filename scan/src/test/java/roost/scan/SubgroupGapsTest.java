package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;

/** Gene tests where the samples that have gaps, or a phenotype, are unlike the others. */
class SubgroupGapsTest extends ScanFixture {
  private static final int SAMPLES = 4000;
  private static final int GENES = 20;
  private static final int VARIANTS = 20;
  private static final int P_BURDEN = 11;
  private static final int GAP = -1;
  private static final List<String> CALLS = List.of("./.", "0/0", "0/1");

  private final Random random = new Random(1);

  /** By variant and sample. */
  private final int[][] copies = new int[GENES * VARIANTS][SAMPLES];

  @ParameterizedTest
  @ValueSource(doubles = {0.7, 1.3})
  void aComponentDoesAsWellAsTheAncestryOfAKitThatLacksSites(double spread) throws IOException {
    int others = SAMPLES / 4;
    draw((variant, i) -> i >= others ? carries(0.0005) : variant % 4 > 0 ? GAP : 0);
    table =
        "IID Y ANCESTRY PC1\n"
            + each(
                SAMPLES,
                i -> {
                  double y = random.nextGaussian() * (i < others ? spread : 1) + effectsOn(i);
                  int ancestry = i < others ? 1 : 0;
                  double component = ancestry + random.nextGaussian() / 60;
                  return "S%d %s %d %s".formatted(i, y, ancestry, component);
                },
                "\n");
    List<Double> wanted = burdens("--covar-name ANCESTRY");
    List<Double> found = burdens("--covar-name PC1");
    assertThat(IntStream.range(0, GENES).filter(gene -> wanted.get(gene) < -4))
        .hasSizeGreaterThan(GENES / 2)
        .allSatisfy(gene -> assertThat(found.get(gene) / wanted.get(gene)).isBetween(0.85, 1.15));
  }

  @Test
  void aKitMakesNoHitInASubstudyThatHasAllCarriers() throws IOException {
    int measured = SAMPLES / 40;
    int clinic = measured / 2;
    draw((variant, i) -> i >= measured ? 0 : i < clinic && variant % 2 == 0 ? GAP : carries(0.08));
    table =
        "IID Y\n"
            + each(
                SAMPLES,
                i ->
                    "S%d %s"
                        .formatted(
                            i,
                            i < measured ? random.nextGaussian() + (i < clinic ? 1.5 : 0) : "NA"),
                "\n");
    List<Double> found = burdens("--build-mask sum");
    assertThat(found).hasSize(GENES);
    // Each has a mean of −0.43, and as large a deviation.
    assertThat(found.stream().mapToDouble(each -> each).sum() / GENES).isGreaterThan(-0.75);
  }

  private int carries(double chance) {
    return random.nextDouble() < chance ? 1 : 0;
  }

  private void draw(IntBinaryOperator call) {
    for (int variant = 0; variant < copies.length; variant++) {
      int own = variant;
      Arrays.setAll(copies[variant], i -> call.applyAsInt(own, i));
    }
  }

  /** Every other gene lowers the phenotype. */
  private double effectsOn(int sample) {
    return IntStream.range(0, copies.length)
        .filter(variant -> copies[variant][sample] > 0)
        .map(variant -> variant / VARIANTS % 2 == 0 ? 1 : -1)
        .sum();
  }

  /** The log₁₀ P of each gene. */
  private List<Double> burdens(String more) throws IOException {
    IntFunction<String> record =
        v ->
            "1 %d v%d A C . . . GT %s"
                .formatted(v + 1, v, each(SAMPLES, i -> CALLS.get(copies[v][i] + 1), " "));
    files.clear();
    file(
        "all.vcf",
        vcf(
            each(SAMPLES, i -> "S" + i, " "),
            IntStream.range(0, copies.length).mapToObj(record).toArray(String[]::new)));
    IntFunction<String> set =
        gene ->
            "G%d 1 %d %s"
                .formatted(gene, gene + 1, each(VARIANTS, j -> "v" + (gene * VARIANTS + j), ","));
    Files.writeString(folder.resolve("sets.txt"), each(GENES, set, "\n"));
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
    flags = "--pheno-name Y --sets sets.txt --aaf-bins 0.5 " + more;
    return Scans.rows(run(Plan.SIMPLE).table("")).stream()
        .filter(row -> row.get(4).equals("0.5"))
        .map(row -> Math.log10(Double.parseDouble(row.get(P_BURDEN))))
        .toList();
  }

  private static String each(int count, IntFunction<String> cell, String between) {
    return IntStream.range(0, count).mapToObj(cell).collect(joining(between));
  }
}
