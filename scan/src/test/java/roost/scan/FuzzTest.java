package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.scan.MemoryJob.Plan;

/**
 * Seeded damage to a scan's input. The scan may refuse it as bad input, but may not crash or hang,
 * and how the input is cut may change neither the verdict nor the table.
 */
@Timeout(300)
class FuzzTest extends ScanFixture {
  private static final int SEEDS = Integer.getInteger("fuzz.seeds", 400);
  private static final List<String> PIECES =
      List.of(
          "",
          "\t",
          "\n",
          "\r",
          " ",
          ",",
          ":",
          "/",
          "|",
          ".",
          "#",
          "\"",
          "-",
          "0",
          "2",
          "e",
          "\0",
          "\u00e9",
          "1e999",
          "1e-320",
          "NaN",
          "99999999999999999999",
          "GT",
          "DS",
          "A",
          "<DEL>");
  private static final String VCF =
      vcf(
          "A B C D E F",
          record(10, "GT 0/0 0/1 1/1 0|1 ./. 1/1"),
          record(20, "GT:DP:DS 0/0:3:0.1 0/1:12:0.9 1/1:.:2 0/1 1:4:1 0/0:5:0"),
          "X 30 rs1 A C,GT . PASS AC=1 GT 0/2 0/1 1/2 2/2 0/0 0/1");

  private interface Damage {
    void apply(Random random) throws IOException;
  }

  @Test
  void vcf() throws IOException {
    fuzz(
        random -> {
          flags = random.nextBoolean() ? "--pheno-name Y" : "--pheno-name Y --dosage";
          file("a.vcf", reword(VCF, random));
        });
  }

  @Test
  void phenotypeTables() throws IOException {
    file("a.vcf", VCF);
    String good = "#IID Y Z X\nA 1.5 1 1\nB 2.25 2 5\nC 4 1 2\nD 3 2 -3\nE 7.5 1 NA\nF 5 2 7\n";
    fuzz(
        random -> {
          flags = "--pheno-name Y,Z" + (random.nextBoolean() ? " --covar-name X" : "");
          table = reword(good.replace(' ', " \t,".charAt(random.nextInt(3))), random);
        });
  }

  /** Here a checksum covers the text, so damage that passes must have changed nothing. */
  @Test
  void bgzf() throws IOException {
    Path example = Path.of("src/test/resources/cases/bgzf-block-edges");
    byte[] good = Files.readAllBytes(example.resolve("input/batch1.vcf.gz"));
    table = Files.readString(example.resolve("pheno.tsv"), UTF_8);
    flags = Files.readString(example.resolve("args"), UTF_8);
    files.put("a.vcf.gz", good);
    String right = run(Plan.SIMPLE).table("");
    // The last two make a block look like plain gzip: before a cut, and with a header so long
    // that it hides the block's text.
    for (int seed :
        IntStream.concat(IntStream.range(0, SEEDS), IntStream.of(4240, 13791)).toArray()) {
      Random random = new Random(seed);
      byte[] bytes =
          Arrays.copyOf(good, seed % 10 == 0 ? random.nextInt(1, good.length) : good.length);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      files.put("a.vcf.gz", bytes);
      assertThat(outcome(new Plan(1 + random.nextInt(good.length), 3, 2), seed))
          .as("seed %d", seed)
          .isIn(right, REFUSED);
    }
  }

  private void fuzz(Damage damage) throws IOException {
    int refused = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      damage.apply(new Random(seed * 1_000_003L));
      String whole = outcome(Plan.SIMPLE, seed);
      assertThat(outcome(new Plan(23 + seed % 50, 3, 2), seed))
          .as("seed %d", seed)
          .isEqualTo(whole);
      refused += whole.equals(REFUSED) ? 1 : 0;
    }
    assertThat(refused).as("both outcomes occur").isStrictlyBetween(0, SEEDS);
  }

  private String outcome(Plan plan, int seed) {
    return outcome(plan, flags.contains("Y,Z") ? "Y/" : "", seed);
  }

  private static String reword(String good, Random random) {
    StringBuilder text = new StringBuilder(good);
    for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
      int at = random.nextInt(text.length());
      text.replace(at, at + random.nextInt(4), PIECES.get(random.nextInt(PIECES.size())));
    }
    return text.toString();
  }
}
