package roost.scan.rows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import roost.api.Bytes;
import roost.scan.stats.Result.Outcome;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** What became of each phenotype's rows. Each reducer makes one, and the finisher adds them. */
public final class RowTally {
  /** Exports look for these words in the summaries of all releases. */
  public static final String LEFT_OUT_BY_MAX_P = "Rows left out by --max-p";

  /** What is counted beside the outcomes of the tests. */
  public enum Count {
    /** Only whether it is 0 matters. */
    CALLS,
    WRITTEN,
    REDUNDANT_COVARIATES,
    SKEWED,
    OWN_STRATA,
    IN_ONE_STEP,
    FROM_A_DRAW,
    FROM_EVERYONE,
    FULL_FITS,
    MIN_MAC,
    MIN_MAF,
    MAX_MISSING,
    MAX_P
  }

  private static final int OUTCOMES = Outcome.values().length;
  private static final int EACH = OUTCOMES + Count.values().length + Inflation.BINS;

  private static final List<Outcome> NA =
      Arrays.stream(Outcome.values()).filter(outcome -> outcome != Outcome.TESTED).toList();

  private final long[] counts;

  public RowTally(int phenotypes) {
    counts = new long[phenotypes * EACH];
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box a number for each row.
  private static int at(int phenotype, Outcome outcome) {
    return phenotype * EACH + outcome.ordinal();
  }

  @SuppressWarnings("EnumOrdinal")
  private static int at(int phenotype, Count count) {
    return phenotype * EACH + OUTCOMES + count.ordinal();
  }

  public void count(int phenotype, Outcome outcome) {
    counts[at(phenotype, outcome)]++;
  }

  public void count(int phenotype, Count count, long amount) {
    counts[at(phenotype, count)] += amount;
  }

  /** Takes T or Z. */
  void countCommon(int phenotype, double statistic) {
    counts[(phenotype + 1) * EACH - Inflation.BINS + Inflation.binOf(statistic)]++;
  }

  /** Empty if too few common variants were tested. */
  public Optional<Inflation> inflation(int phenotype) {
    int end = (phenotype + 1) * EACH;
    return Inflation.of(Arrays.copyOfRange(counts, end - Inflation.BINS, end));
  }

  void noteCall(int phenotype) {
    counts[at(phenotype, Count.CALLS)] = 1;
  }

  /** Whether any of the phenotype's usable samples has a call at any variant. */
  public boolean hasCall(int phenotype) {
    return counts[at(phenotype, Count.CALLS)] > 0;
  }

  /**
   * A night may log 100,000 of these. Most kinds of count are alike for most phenotypes, so they
   * are put side by side and compressed. Not with zstd, whose first use would slow a short job.
   */
  public void write(ByteWriter out) {
    ByteWriter plain = new ByteWriter();
    for (int kind = 0; kind < EACH; kind++) {
      for (int at = kind; at < counts.length; at += EACH) {
        plain.putVarint(counts[at]);
      }
    }
    out.putSized(Bytes.of(through(DeflaterInputStream::new, plain.view())));
  }

  /** Adds what another one wrote. */
  public void add(ByteReader in) {
    ByteReader plain =
        new ByteReader().open(through(InflaterInputStream::new, in.getSized(new Bytes())), 0);
    for (int kind = 0; kind < EACH; kind++) {
      for (int at = kind; at < counts.length; at += EACH) {
        counts[at] += plain.getVarint();
      }
    }
  }

  private static byte[] through(UnaryOperator<InputStream> filter, Bytes bytes) {
    try (InputStream in = filter.apply(new ByteArrayInputStream(bytes.copy()))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For the summary, by label. After the first two, counts of 0 are left out. */
  public Map<String, Long> counts(int phenotype) {
    Map<String, Long> all = new LinkedHashMap<>();
    NA.forEach(outcome -> all.put("NA rows: " + reason(outcome), counts[at(phenotype, outcome)]));
    long notTested = all.values().stream().mapToLong(Long::longValue).sum();
    all.put(
        "Rows with redundant covariates left out",
        counts[at(phenotype, Count.REDUNDANT_COVARIATES)]);
    all.put("Rows with a P larger than Student's", counts[at(phenotype, Count.SKEWED)]);
    all.put(
        "Sets adjusted for batches or kits of their own", counts[at(phenotype, Count.OWN_STRATA)]);
    all.put("Rows fitted in one step", counts[at(phenotype, Count.IN_ONE_STEP)]);
    all.put("Rows fitted from a draw of the samples", counts[at(phenotype, Count.FROM_A_DRAW)]);
    all.put("Rows fitted from all samples", counts[at(phenotype, Count.FROM_EVERYONE)]);
    all.put("Rows fitted exactly", counts[at(phenotype, Count.FULL_FITS)]);
    all.put("Rows left out by --max-missing", counts[at(phenotype, Count.MAX_MISSING)]);
    all.put("Rows left out by --min-mac", counts[at(phenotype, Count.MIN_MAC)]);
    all.put("Rows left out by --min-maf", counts[at(phenotype, Count.MIN_MAF)]);
    all.put(LEFT_OUT_BY_MAX_P, counts[at(phenotype, Count.MAX_P)]);
    all.values().removeIf(count -> count == 0);
    Map<String, Long> shown = new LinkedHashMap<>();
    shown.put("Rows", counts[at(phenotype, Count.WRITTEN)]);
    shown.put("NA rows", notTested);
    shown.putAll(all);
    return shown;
  }

  /** The reasons, if the phenotype has rows and none of them has statistics. */
  public Optional<String> whyAllNa(int phenotype) {
    String reasons =
        NA.stream()
            .filter(outcome -> counts[at(phenotype, outcome)] > 0)
            .map(outcome -> "%s (%d)".formatted(reason(outcome), counts[at(phenotype, outcome)]))
            .collect(Collectors.joining("; "));
    return reasons.isEmpty() || counts[at(phenotype, Outcome.TESTED)] > 0
        ? Optional.empty()
        : Optional.of(reasons);
  }

  private static String reason(Outcome outcome) {
    return switch (outcome) {
      case TESTED -> "tested";
      case REPEATED -> "repeated within a file";
      case TOO_FEW_SAMPLES -> "too few called samples";
      case NO_CASE_OR_CONTROL -> "no called case, or no called control";
      case MONOMORPHIC -> "monomorphic";
      case PERFECT_FIT -> "the phenotype is fully predicted";
      case UNEVEN_CALLS ->
          "the batch or kit nearly determines the phenotype, and they differ in their sites";
      case UNKNOWN_SEX ->
          "on X, and nothing shows who is male. Give the sex as a covariate named SEX";
    };
  }
}
