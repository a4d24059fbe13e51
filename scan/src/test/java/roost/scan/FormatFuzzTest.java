package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.MemoryJob.Plan;

/**
 * Seeded damage to binary genotypes. The scan may not crash or hang, the splits may not change its
 * outcome, and it must refuse a cut file, and any change that a checksum covers.
 */
@Timeout(300)
class FormatFuzzTest extends FormatFixture {
  private static final int SEEDS = Integer.getInteger("fuzz.seeds", 100);

  @ParameterizedTest
  @CsvSource({
    "calls.bcf, true",
    "odd.bcf, false",
    "zlib.bgen, false",
    "zstd.bgen, false",
    BED + ", false",
    PGEN + ", false",
    DOSAGE_PGEN + ", false",
    "calls.pvar calls.pgen calls.psam, false",
    "dosages.pvar.zst dosages.pgen dosages.psam, false",
    "dosages.fam dosages.bed dosages.bim, false"
  })
  void damage(String names, boolean hasChecksums) throws IOException {
    flags += " --dosage DS";
    String name = use(names);
    byte[] good = bytesOf(name);
    String right = run(Plan.SIMPLE).table("");
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 1_000_003L);
      byte[] bytes = good.clone();
      int at = random.nextInt(seed % 4 == 0 ? Math.min(100, good.length) : good.length);
      bytes[at] = (byte) (seed % 3 == 0 ? bytes[at] ^ (1 << random.nextInt(8)) : random.nextInt());
      files.put(name, bytes);
      String whole = outcome(Plan.SIMPLE, "", seed);
      assertThat(outcome(new Plan(50 + random.nextInt(900), 3, 2), "", seed))
          .as("seed %d", seed)
          .isEqualTo(whole);
      if (hasChecksums) {
        assertThat(whole).as("seed %d", seed).isIn(right, REFUSED);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"calls.bcf", "zlib.bgen", "zstd.bgen", BED, PGEN, DOSAGE_PGEN})
  void aCutFileIsRefused(String names) throws IOException {
    flags += " --dosage DS";
    String name = use(names);
    byte[] good = bytesOf(name);
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(seed * 1_000_003L);
      files.put(name, Arrays.copyOf(good, seed < 30 ? seed : random.nextInt(good.length)));
      assertThat(outcome(new Plan(50 + random.nextInt(good.length), 3, 2), "", seed))
          .as("seed %d", seed)
          .isEqualTo(REFUSED);
    }
  }
}
