package roost.scan.export;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scan.results.PrintedRows;

/** Turns a scan's rows into those of GWAS-SSF 1.1, and counts what it can't hold. Thread-safe. */
final class SsfRows {
  static final String HEADER =
      "chromosome\tbase_pair_location\teffect_allele\tother_allele\tbeta\tstandard_error"
          + "\teffect_allele_frequency\tneg_log_10_p_value\trsid\tvariant_id\tn\tref_allele";

  private static final Pattern AUTOSOME = Pattern.compile("[1-9]|1[0-9]|2[0-2]");
  private static final Pattern BASES = Pattern.compile("[ACGT]+");
  private static final Pattern RSID = Pattern.compile("rs[0-9]+");

  /** As exact as P's six digits. */
  private static final int LOG_DECIMALS = 7;

  private final int columns;
  private final int id;
  private final int ref;
  private final int alt;
  private final int samples;
  private final int beta;
  private final int error;
  private final int p;
  private final int frequency;
  private final Map<String, Long> leftOut = new ConcurrentSkipListMap<>();

  SsfRows(String header) throws IOException {
    List<String> names = List.of(header.split("\t", -1));
    columns = names.size();
    id = column(names, "ID");
    ref = column(names, "REF");
    alt = column(names, "ALT");
    samples = column(names, "OBS_CT");
    beta = column(names, "BETA");
    error = column(names, "SE");
    p = column(names, "P");
    frequency = column(names, "A1_FREQ");
  }

  private static int column(List<String> names, String name) throws IOException {
    if (!names.contains(name)) {
      throw new IOException("The table has no column " + name + ", so no scan wrote it");
    }
    return names.indexOf(name);
  }

  /** Null for a row that is left out. */
  @Nullable String convert(String row) {
    String[] cells = row.split("\t", -1);
    if (cells.length != columns) {
      throw new IllegalArgumentException(
          "A row lacks the header's %d columns, so no scan wrote it: %.200s"
              .formatted(columns, row));
    }
    String chromosome = chromosome(cells[0]);
    if (cells[p].equals("NA")) {
      return leaveOut("the statistics are NA");
    }
    if (chromosome == null || cells[1].equals("0")) {
      return leaveOut("the position is not on 1 to 22, X, Y or MT");
    }
    if (!BASES.matcher(cells[ref]).matches() || !BASES.matcher(cells[alt]).matches()) {
      return leaveOut("an allele is not made of A, C, G and T");
    }
    // The Catalog refuses 0, and the least step above it is still a P that prints as 1.
    long log =
        Math.max(1, Math.round(PrintedRows.minusLog10(cells[p]) * Math.pow(10, LOG_DECIMALS)));
    return String.join(
        "\t",
        chromosome,
        cells[1],
        cells[alt],
        cells[ref],
        cells[beta],
        cells[error],
        cells[frequency],
        BigDecimal.valueOf(log, LOG_DECIMALS).stripTrailingZeros().toPlainString(),
        rsid(cells[id]),
        String.join("_", chromosome, cells[1], cells[ref], cells[alt]),
        cells[samples],
        "OA");
  }

  /** An ID may list several names. Of two rsIDs, nothing says which is this allele's. */
  private static String rsid(String id) {
    List<String> listed = Stream.of(id.split(";", -1)).filter(RSID.asMatchPredicate()).toList();
    return listed.size() == 1 ? listed.getFirst() : "#NA";
  }

  /** Not PLINK's numbers: there 25 is XY, the pseudo-autosomal regions by their places on X. */
  private static @Nullable String chromosome(String contig) {
    return switch (contig) {
      case "X", "XY" -> "23";
      case "Y" -> "24";
      case "MT" -> "25";
      default -> AUTOSOME.matcher(contig).matches() ? contig : null;
    };
  }

  private @Nullable String leaveOut(String reason) {
    leftOut.merge(reason, 1L, Long::sum);
    return null;
  }

  Map<String, Long> leftOut() {
    return leftOut;
  }
}
