package roost.scan.join;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.VariantId;

/** Joins, by their IDs, the batches that each list both a repeat's insertion and its deletion. */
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
      boolean turns = crossed.contains(pair);
      Listing insertion = turns ? pair.deletion().turnedRound() : pair.insertion();
      Listing deletion = turns ? pair.insertion().turnedRound() : pair.deletion();
      insertions.set(insertions.indexOf(pair.insertion()), insertion);
      deletions.set(deletions.indexOf(pair.deletion()), deletion);
      settled.addAll(List.of(insertion, deletion));
    }
    turnedRound += 2 * crossed.size();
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
