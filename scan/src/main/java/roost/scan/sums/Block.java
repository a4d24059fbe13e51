package roost.scan.sums;

import java.util.List;

/** The lists of some variants that are tested together, by variant. */
public record Block(List<Listed> missing, List<Carriers> carriers) {
  static final Block EMPTY = of(List.of());

  public static Block of(List<Calls> variants) {
    return new Block(
        variants.stream().map(Calls::missing).toList(),
        variants.stream().map(Calls::carriers).toList());
  }

  int size() {
    return missing.size();
  }
}
