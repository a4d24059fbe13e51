package roost.scan;

import java.io.IOException;
import java.nio.file.Path;

/** Lets the tests of other packages run a scan from its files to its rows. */
public final class WholeScan {
  private WholeScan() {}

  /** Scans a folder that holds input/ and pheno.tsv, for one phenotype. */
  public static String table(Path folder, String flags) throws IOException {
    return Scans.run(folder, flags, MemoryJob.Plan.SIMPLE).table("");
  }
}
