package roost.meta.repair;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import roost.meta.liveness.CopyCounts;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;

/**
 * Blocks of one group that need another copy, and that some source can give.
 *
 * @param copies how many the worst off has
 * @param bytes of them all
 * @param leastBytes of the smallest, as far as the leader knows
 */
public record Shortfall(int group, LongPredicate blocks, int copies, long bytes, long leastBytes) {
  /** The blocks that have the fewest copies, unless they have three. */
  static Optional<Shortfall> worstOf(GroupRecord group, Round round) {
    CopyCounts counts = round.copies.counts(group);
    Map<Long, Long> sizes = new HashMap<>();
    round
        .copies
        .serving(group)
        .forEach(name -> sizes.putAll(round.roster.damagedSizes(name, group)));
    long others = group.getLiveBlocks() - sizes.size();
    long othersBytes = round.roster.bytes(group) - sum(sizes);
    int[] byPart =
        IntStream.range(0, counts.parts())
            .map(part -> fewestOfOthers(counts, part, sizes.keySet()))
            .toArray();
    int usual = others > 0 ? IntStream.of(byPart).min().orElseThrow() : Frames.COPIES;
    int fewest =
        sizes.keySet().stream().map(counts::of).filter(n -> n > 0).reduce(usual, Math::min);
    if (fewest >= Frames.COPIES) {
      return Optional.empty();
    }
    sizes.keySet().removeIf(block -> counts.of(block) != fewest);
    if (fewest < usual) {
      return of(group, sizes, counts);
    }
    LongPredicate blocks = block -> counts.of(block) == fewest;
    long shortBytes =
        othersBytes * IntStream.of(byPart).filter(count -> count == fewest).count() / byPart.length;
    return Optional.of(
        new Shortfall(
            group.getId(), blocks, fewest, shortBytes + sum(sizes), othersBytes / others));
  }

  /** Of a part's blocks that can be copied, leaving out the {@code damaged} ones. */
  private static int fewestOfOthers(CopyCounts counts, int part, Set<Long> damaged) {
    return IntStream.concat(
            IntStream.of(counts.usualKeepersIn(part).copies()),
            counts.lackedIn(part).stream()
                .filter(block -> !damaged.contains(block))
                .mapToInt(counts::of))
        .filter(count -> count > 0)
        .min()
        .orElse(Frames.COPIES);
  }

  /** The blocks that a source lacks, and that have too few copies without it. */
  static Optional<Shortfall> at(String source, GroupRecord group, Round round) {
    CopyCounts counts = round.copies.counts(group);
    Map<Long, Long> sizes = new HashMap<>(round.roster.damagedSizes(source, group));
    sizes.keySet().removeIf(block -> counts.of(block) == 0 || counts.of(block) >= Frames.COPIES);
    return of(group, sizes, counts);
  }

  private static Optional<Shortfall> of(
      GroupRecord group, Map<Long, Long> sizes, CopyCounts counts) {
    return sizes.keySet().stream()
        .map(counts::of)
        .min(Integer::compare)
        .map(
            fewest ->
                new Shortfall(
                    group.getId(),
                    sizes::containsKey,
                    fewest,
                    sum(sizes),
                    Collections.min(sizes.values())));
  }

  private static long sum(Map<Long, Long> sizes) {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  public boolean hasLastCopy() {
    return copies == 1;
  }
}
