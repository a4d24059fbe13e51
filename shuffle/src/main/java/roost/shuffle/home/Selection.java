package roost.shuffle.home;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.Origin;
import roost.wire.proto.Bookmark;
import roost.wire.proto.Claim;
import roost.wire.proto.SavedSelection;

/** The records that a job's reducers read: some outputs whole, and some cells of others. */
public final class Selection implements Predicate<Origin> {
  private final Set<Long> whole = new HashSet<>();
  private final Map<Long, BitSet> cells = new HashMap<>();

  /** Most outputs are adopted whole, so they share a few sets, which never change. */
  private final Map<BitSet, BitSet> distinct = new HashMap<>();

  void add(long output, List<Claim> claims) {
    whole.add(output);
    add(claims);
  }

  static Selection of(SavedSelection saved) {
    Selection selection = new Selection();
    selection.whole.addAll(saved.getWholeList());
    selection.add(saved.getClaimsList());
    return selection;
  }

  /** Only those of its outputs. */
  SavedSelection.Builder save(LongPredicate outputs) {
    SavedSelection.Builder saved = SavedSelection.newBuilder();
    whole.stream().filter(outputs::test).forEach(saved::addWhole);
    cells.forEach(
        (output, claimed) -> {
          if (outputs.test(output)) {
            saved.addClaimsBuilder().setOutput(output).addAllCells(BitSets.ranges(claimed));
          }
        });
    return saved;
  }

  private void add(List<Claim> claims) {
    for (Claim claim : claims) {
      BitSet claimed = BitSets.ofRanges(claim.getCellsList());
      claimed.or(cells.getOrDefault(claim.getOutput(), claimed));
      cells.put(claim.getOutput(), distinct.computeIfAbsent(claimed, same -> same));
    }
  }

  public Set<Long> outputs() {
    Set<Long> all = new HashSet<>(whole);
    all.addAll(cells.keySet());
    return all;
  }

  @Override
  public boolean test(Origin origin) {
    BitSet claimed = cells.get(origin.output());
    return claimed == null
        ? whole.contains(origin.output())
        : whole.contains(origin.output())
            || (origin.cell() != Origin.NO_CELL && claimed.get(origin.cell()));
  }

  boolean isCoveredBy(LongFunction<Bookmark> bookmarks) {
    return whole.stream()
            .map(bookmarks::apply)
            .allMatch(each -> each.getWhole() && each.getPurged().isEmpty())
        && cells.entrySet().stream()
            .allMatch(claim -> covers(bookmarks.apply(claim.getKey()), claim.getValue()));
  }

  static boolean covers(Bookmark bookmark, BitSet claimed) {
    return bookmark.getWhole() && !BitSets.of(bookmark.getPurged()).intersects(claimed);
  }
}
