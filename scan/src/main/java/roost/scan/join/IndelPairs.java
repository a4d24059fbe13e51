package roost.scan.join;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.VariantId;

/** Finds the directions of the batches that list both a repeat's insertion and its deletion. */
final class IndelPairs {
  private record Pair(Listing insertion, Listing deletion, String insertionId, String deletionId) {
    boolean isProvisional() {
      return !insertion.isCertain() && !deletion.isCertain();
    }

    boolean isNamed(String first, String second) {
      return VariantId.shareAName(insertionId, first) && VariantId.shareAName(deletionId, second);
    }
  }

  /** The batch whose directions hold. The choice must not depend on the order of the records. */
  private static final Comparator<Pair> LEADING =
      Comparator.comparing(Pair::isProvisional)
          .thenComparing(Pair::insertionId)
          .thenComparing(Pair::deletionId);

  private final Set<Listing> settled = new HashSet<>();
  private int turnedRound;

  /** Moves records between the two lists. It does nothing unless all pairs have the same IDs. */
  void align(List<Listing> insertions, List<Listing> deletions, Function<Listing, String> ids) {
    List<Pair> pairs = pairsOf(insertions, deletions, ids);
    Pair leader = pairs.stream().min(LEADING).orElse(null);
    if (leader == null || pairs.size() < 2) {
      return;
    }
    List<Pair> crossed = new ArrayList<>();
    for (Pair pair : pairs) {
      boolean isCrossed = pair.isNamed(leader.deletionId(), leader.insertionId());
      if (isCrossed == pair.isNamed(leader.insertionId(), leader.deletionId())
          || (isCrossed && !pair.isProvisional())) {
        return;
      }
      if (isCrossed) {
        crossed.add(pair);
      }
    }
    for (Pair pair : pairs) {
      settled.addAll(
          crossed.contains(pair)
              ? turnRound(pair, insertions, deletions)
              : List.of(pair.insertion(), pair.deletion()));
    }
  }

  /**
   * Where other batches know just one of the two, a provisional pair's own calls show which of its
   * records that is. Among the samples that both call, the two ALTs' shares add up to more than 1
   * only if both are turned.
   */
  void turnIfTooCommon(
      List<Listing> insertions,
      List<Listing> deletions,
      Function<Listing, String> ids,
      BiFunction<Listing, Listing, Frequency> frequencies) {
    if (insertions.stream().anyMatch(Listing::isCertain)
        == deletions.stream().anyMatch(Listing::isCertain)) {
      return;
    }
    for (Pair pair : pairsOf(insertions, deletions, ids)) {
      if (pair.isProvisional()
          && pair.insertion().list() == pair.deletion().list()
          && frequencies.apply(pair.insertion(), pair.deletion()).share()
                  + frequencies.apply(pair.deletion(), pair.insertion()).share()
              > 1) {
        List<Listing> turned = turnRound(pair, insertions, deletions);
        if (isSettled(pair.insertion())) {
          settled.addAll(turned);
        }
      }
    }
  }

  private List<Listing> turnRound(Pair pair, List<Listing> insertions, List<Listing> deletions) {
    Listing insertion = pair.deletion().turnedRound();
    Listing deletion = pair.insertion().turnedRound();
    insertions.set(insertions.indexOf(pair.insertion()), insertion);
    deletions.set(deletions.indexOf(pair.deletion()), deletion);
    turnedRound += insertion.turned() ? 2 : -2;
    return List.of(insertion, deletion);
  }

  private static List<Pair> pairsOf(
      List<Listing> insertions, List<Listing> deletions, Function<Listing, String> ids) {
    Map<Long, List<Listing>> deletionsByBatch = byBatch(deletions);
    List<Pair> pairs = new ArrayList<>();
    byBatch(insertions)
        .forEach(
            (batch, own) -> {
              List<Listing> opposite = deletionsByBatch.getOrDefault(batch, List.of());
              if (own.size() == 1 && opposite.size() == 1) {
                Listing insertion = own.getFirst();
                Listing deletion = opposite.getFirst();
                pairs.add(new Pair(insertion, deletion, ids.apply(insertion), ids.apply(deletion)));
              }
            });
    return pairs;
  }

  private static Map<Long, List<Listing>> byBatch(List<Listing> records) {
    return records.stream().collect(Collectors.groupingBy(Listing::batch));
  }

  /** Whether the IDs have shown which of the two a record is. */
  boolean isSettled(Listing record) {
    return settled.contains(record);
  }

  int turnedRound() {
    return turnedRound;
  }
}
