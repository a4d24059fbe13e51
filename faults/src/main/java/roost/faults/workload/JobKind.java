package roost.faults.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The jobs. Some sleep, so that faults find them in every phase. */
public enum JobKind {
  /** The association scan, which has a reference file and a finisher. */
  SCAN,
  /** Floating-point sums whose last digits depend on the order of the values. */
  SUMS,
  /** Each attempt draws other keys, so a mix of two attempts loses and doubles records. */
  KEYS,
  /** Map-only, so the maps commit the output. */
  COPY,
  /** A user's jar, partitioned by ranges from a sample. */
  SORT,
  /** Sends one reducer more than its worker keeps in memory. Run only on demand. */
  SPILL,
  /** Does so too, and sends a little to seven others, which then share that worker's spills. */
  SKEW,
  /** Shuffles 120 MB that can't be compressed much. Run only on demand. */
  FLOOD,
  /** Like COPY, but its tasks may make no progress for only 5 s. Run only on demand. */
  HASTY,
  /** Scans the cohort of {@link Nights}. Run only on demand. */
  NIGHT,
  /** Scans about half of it, into other parts. */
  NIGHT_SUBSET,
  /** Fits a model to the cohort of {@link StudyUser}, in two stages. */
  FIT,
  /** Tests that cohort's genes, in two stages. */
  GENES,
  /** Follows up one of its contigs. */
  REGION;

  static final List<JobKind> ROUTINE = List.of(SCAN, SUMS, KEYS, KEYS, COPY, SORT);

  private static final String WEIGH =
      "awk 'NR == FNR { w[$1] = $2; next } { print $1 % 97 \"\\t\" $2 * w[$1 % 97] }' weights -";
  private static final String ADD =
      "awk '$1 != k && NR > 1 { printf \"%s\\t%.17g\\n\", k, s; s = 0 } { k = $1; s = s * 0.999 + $2 }"
          + " END { if (NR) printf \"%s\\t%.17g\\n\", k, s }'";
  private static final String DRAW =
      "awk -v seed=$((SRANDOM / 4)) 'BEGIN { srand(seed) } { print int(rand() * 1e6) \"\\t\" $0 }'";
  private static final String INFLATE =
      "awk 'NR % 8 == 0 { s = $0; while (length(s) < 49152) s = s s; print $1 \"\\t\" substr(s, 1, 49152) }'";
  private static final String INFLATE_ONE_KEY =
      "awk '{ s = $0; while (NR % 8 == 0 && length(s) < 49152) s = s s;"
          + " print (NR % 8 ? $1 : 0) \"\\t\" substr(s, 1, 49152) }'";

  private static final String NOISE =
      "awk '{ srand($1); printf \"%s\\t\", $1; for (i = 0; i < 250; i++) printf \"%08x\", rand() * 2^31;"
          + " print \"\" }'";

  /** The start of the name of such a job's output. */
  public String label() {
    return "/" + name().toLowerCase(Locale.ROOT) + "-";
  }

  /** The command line, without its output. */
  List<String> command(Inputs inputs, String lines) {
    return switch (this) {
      case SCAN ->
          List.of(
              "scan",
              "--input=" + inputs.cohort(),
              "--pheno=" + inputs.phenotypes(),
              "--pheno-name=PHENO1",
              "--covar-name=COV1,COV2",
              "--maps=12",
              "--reduces=4");
      case SUMS ->
          stream(lines, 6, "sleep 0.2; " + WEIGH, "--reducer=" + ADD, "--ref=" + inputs.weights());
      case KEYS -> stream(lines, 24, DRAW, "--reducer=sleep 0.4; cut -f 2");
      case COPY -> stream(lines, 0, "sleep 0.2; cat");
      case SORT ->
          List.of(
              "run",
              inputs.jar(),
              "roost.examples.sort.Sort",
              "--input=" + inputs.records(),
              "--maps=12",
              "--reduces=5");
      case SPILL -> stream(lines, 1, INFLATE, "--reducer=cksum");
      case SKEW -> stream(lines, 8, INFLATE_ONE_KEY, "--reducer=cksum");
      case FLOOD -> stream(lines, 12, NOISE, "--reducer=cksum");
      case HASTY -> stream(lines, 0, "cat", "--task-timeout=5");
      case NIGHT -> night(inputs, inputs.nightsInput(), 12);
      case NIGHT_SUBSET -> night(inputs, inputs.nightsSubset(), 7);
      case FIT -> study(inputs, "fit");
      case GENES ->
          study(
              inputs,
              "scan",
              "--sets=" + inputs.study() + "/sets.txt",
              "--annotations=" + inputs.study() + "/annotations.txt",
              "--masks=" + inputs.study() + "/masks.txt");
      case REGION -> study(inputs, "scan", "--region=1");
    };
  }

  private static List<String> study(Inputs inputs, String verb, String... more) {
    List<String> command = new ArrayList<>(List.of(verb, "--input=" + inputs.study() + "/vcf"));
    command.addAll(List.of("--pheno=" + inputs.study() + "/pheno.tsv", "--pheno-name=PHENO1"));
    command.addAll(List.of("--maps=12", "--reduces=3"));
    command.addAll(List.of(more));
    return command;
  }

  /** Its option for reading calls gives it kept shuffles that the routine scan doesn't share. */
  private static List<String> night(Inputs inputs, String input, int reduces) {
    return List.of(
        "scan",
        "--input=" + input,
        "--pheno=" + inputs.nights() + "/pheno.tsv",
        "--pheno-name=PHENO1",
        "--pass-only",
        "--maps=24",
        "--reduces=" + reduces);
  }

  private static List<String> stream(String input, int reduces, String mapper, String... more) {
    List<String> command = new ArrayList<>(List.of("stream", "--input=" + input, "--maps=18"));
    command.addAll(List.of("--reduces=" + reduces, "--mapper=" + mapper));
    command.addAll(List.of(more));
    return command;
  }
}
