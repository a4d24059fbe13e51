package roost.scan.results;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scan.text.Place;

/**
 * Groups one phenotype's hits by distance: the best takes all within a window of it, then the best
 * of the rest, and so on. It holds only the hits that later ones could still take.
 */
final class Clumper {
  /** A lead's row, and the positions of its first and last hits. */
  record Locus(Place lead, double score, String row, long first, long last) {
    Locus with(long position) {
      return new Locus(lead, score, row, Math.min(first, position), Math.max(last, position));
    }

    boolean isWithin(long window, Locus other) {
      if (lead.position() == UNPLACED || other.lead.position() == UNPLACED) {
        return lead.equals(other.lead)
            && PrintedRows.cell(row, 2).equals(PrintedRows.cell(other.row, 2));
      }
      return lead.sharesContig(other.lead)
          && first - window <= other.last
          && other.first <= last + window;
    }
  }

  private record Hit(Place place, double score, String row) {}

  private static final Comparator<Hit> BEST_FIRST =
      Comparator.comparingDouble(Hit::score).reversed();

  /** An array's probes at this position lie anywhere, so each is a locus. */
  private static final long UNPLACED = 0;

  private final long window;
  private final List<Locus> unplaced = new ArrayList<>();
  private final NavigableMap<Place, Locus> loci = new TreeMap<>();

  /** Hits that are no longer open, but that a better lead further on may still reach. */
  private final Queue<Place> untaken = new ArrayDeque<>();

  private List<Hit> open = new ArrayList<>();
  private @Nullable Hit best;

  Clumper(long window) {
    this.window = window;
  }

  /** Takes hits in the order of their places. */
  void add(Place place, double score, String row) {
    if (place.position() == UNPLACED) {
      unplaced.add(new Locus(place, score, row, UNPLACED, UNPLACED));
      return;
    }
    while (best != null && !reaches(best, place)) {
      settle(best);
    }
    Hit hit = new Hit(place, score, row);
    open.add(hit);
    best = best == null || score > best.score ? hit : best;
  }

  List<Locus> finish() {
    while (best != null) {
      settle(best);
    }
    untaken.forEach(this::take);
    return Stream.concat(unplaced.stream(), loci.values().stream())
        .sorted(Comparator.comparing(Locus::lead))
        .toList();
  }

  private boolean reaches(Hit lead, Place later) {
    return lead.place.sharesContig(later) && later.position() - lead.place.position() <= window;
  }

  /** No later hit reaches this lead, and so none can change which leads lie before it. */
  private void settle(Hit lead) {
    List<Hit> settled = open.stream().takeWhile(hit -> reaches(lead, hit.place)).toList();
    for (Hit hit : settled.stream().sorted(BEST_FIRST).toList()) {
      if (bestNear(hit.place) == null) {
        long position = hit.place.position();
        loci.put(hit.place, new Locus(hit.place, hit.score, hit.row, position, position));
      }
    }
    settled.forEach(hit -> untaken.add(hit.place));
    while (!untaken.isEmpty() && !lead.place.isBefore(untaken.element())) {
      take(untaken.remove());
    }
    open = new ArrayList<>(open.subList(settled.size(), open.size()));
    best = open.stream().min(BEST_FIRST).orElse(null);
  }

  private void take(Place hit) {
    Locus locus = requireNonNull(bestNear(hit));
    loci.put(locus.lead, locus.with(hit.position()));
  }

  /** Leads are more than a window apart, so only the next on each side can reach a place. */
  private @Nullable Locus bestNear(Place place) {
    return Stream.of(loci.floorEntry(place), loci.higherEntry(place))
        .filter(Objects::nonNull)
        .map(Map.Entry::getValue)
        .filter(
            locus ->
                locus.lead.sharesContig(place)
                    && Math.abs(locus.lead.position() - place.position()) <= window)
        .reduce((left, right) -> right.score > left.score ? right : left)
        .orElse(null);
  }
}
