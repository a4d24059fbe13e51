package roost.scan.vcf;

import java.util.List;
import java.util.stream.Stream;
import roost.scan.genotype.Coding;

/**
 * The options that change what a file decodes to. Scans that differ in one keep their genotypes
 * apart.
 *
 * @param passOnly whether FILTER and FT count
 * @param minDepth calls with a lower DP are missing; 0 is off
 * @param minQuality calls with a lower GQ are missing; 0 is off
 */
public record DecodeOptions(
    Source source,
    boolean passOnly,
    int minDepth,
    int minQuality,
    HalfCall halfCall,
    RefSource refs) {
  public static final DecodeOptions DEFAULT =
      new DecodeOptions(Source.CALLS, false, 0, 0, HalfCall.MISSING);

  /** Whether calls or dosages are tested. */
  public enum Source {
    /** Calls, unless that would lose the samples of a .pgen that have only a dosage. */
    CALLS("false"),
    /** Calls, even then. */
    HARD_CALLS("hard"),
    /** DS, HDS or GP stands in for GT where there is one. */
    DOSAGES("true"),
    /** The same, with the chances of heterozygotes, which DS alone doesn't give. */
    PROBABILITIES("probabilities");

    private final String arg;

    Source(String arg) {
      this.arg = arg;
    }

    public static Source of(boolean dosages, boolean hardCalls) {
      if (dosages && hardCalls) {
        throw new IllegalArgumentException("Give --dosage or --hard-calls, not both.");
      }
      return dosages ? DOSAGES : hardCalls ? HARD_CALLS : CALLS;
    }

    private static Source ofArg(String arg) {
      return Stream.of(values()).filter(source -> source.arg.equals(arg)).findAny().orElseThrow();
    }
  }

  /** What a call such as {@code ./1} is read as. */
  public enum HalfCall {
    MISSING,
    HAPLOID,
    REFERENCE;

    /** By the word, or by its first letter as in PLINK 2. */
    public static HalfCall named(String word) {
      return switch (word) {
        case "missing", "m" -> MISSING;
        case "haploid", "h" -> HAPLOID;
        case "reference", "r" -> REFERENCE;
        default ->
            throw new IllegalArgumentException(
                "--half-call takes missing, haploid or reference, not " + word);
      };
    }
  }

  public DecodeOptions {
    if (minDepth < 0 || minQuality < 0) {
      throw new IllegalArgumentException("--min-dp and --min-gq must be 0 or more.");
    }
  }

  /** With REF as the files give it. */
  public DecodeOptions(
      Source source, boolean passOnly, int minDepth, int minQuality, HalfCall halfCall) {
    this(source, passOnly, minDepth, minQuality, halfCall, RefSource.FILES);
  }

  public boolean useDosages() {
    return source == Source.DOSAGES || source == Source.PROBABILITIES;
  }

  /** With what a test needs. Calls serve every test, so all keep the same genotypes of those. */
  public DecodeOptions fitFor(Coding coding) {
    return coding != Coding.ADDITIVE && useDosages()
        ? new DecodeOptions(Source.PROBABILITIES, passOnly, minDepth, minQuality, halfCall, refs)
        : this;
  }

  /** Whether the values of this key of FORMAT bear on the result. */
  public boolean reads(String key) {
    return switch (key) {
      case "GT", "LEN" -> true;
      case "DS", "HDS", "GP" -> useDosages();
      case "FT" -> passOnly;
      case "DP" -> minDepth > 0;
      case "GQ" -> minQuality > 0;
      default -> false;
    };
  }

  public List<String> toArgs() {
    Stream<String> calls =
        Stream.of(
            source.arg,
            Boolean.toString(passOnly),
            Integer.toString(minDepth),
            Integer.toString(minQuality),
            halfCall.name());
    return Stream.concat(calls, refs.toArgs().stream()).toList();
  }

  public static DecodeOptions fromArgs(List<String> args) {
    return new DecodeOptions(
        Source.ofArg(args.get(0)),
        Boolean.parseBoolean(args.get(1)),
        Integer.parseInt(args.get(2)),
        Integer.parseInt(args.get(3)),
        HalfCall.valueOf(args.get(4)),
        RefSource.fromArgs(args.subList(5, args.size())));
  }
}
