package roost.scan.genes;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What gene tests are asked for. The three paths are those of REGENIE's files.
 *
 * @param bins the upper bounds of ALT's frequency, which it sorts
 * @param sums whether a burden adds a sample's copies, or takes their largest
 */
public record GeneOptions(
    String sets, String annotations, String masks, List<Double> bins, boolean sums) {
  public GeneOptions {
    bins = bins.stream().sorted().distinct().toList();
    for (double bin : bins) {
      if (!(bin > 0 && bin <= 0.5)) {
        throw new IllegalArgumentException(
            "--aaf-bins must be above 0 and at most 0.5, not %s.".formatted(bin));
      }
    }
    if (bins.isEmpty()) {
      throw new IllegalArgumentException("--aaf-bins needs a frequency, such as 0.01.");
    }
  }

  public List<String> paths() {
    return List.of(sets, annotations, masks);
  }

  public List<String> toArgs() {
    return Stream.concat(Stream.of(sets, annotations, masks, sums), bins.stream())
        .map(String::valueOf)
        .toList();
  }

  /** Null for no arguments. */
  public static @Nullable GeneOptions fromArgs(List<String> args) {
    return args.isEmpty()
        ? null
        : new GeneOptions(
            args.get(0),
            args.get(1),
            args.get(2),
            args.stream().skip(4).map(Double::valueOf).toList(),
            Boolean.parseBoolean(args.get(3)));
  }
}
