package roost.shuffle.held;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The pieces that a job's next spill will hold. Not thread-safe. */
final class Unspilled {
  private final SortedMap<Integer, List<HeldPiece>> shelves = new TreeMap<>();

  void add(HeldPiece piece, int shelf) {
    shelves.computeIfAbsent(shelf, _ -> new ArrayList<>()).add(piece);
  }

  /** Takes back what a failed spill left in memory. */
  void restore(Unspilled earlier) {
    earlier.shelves.forEach(
        (shelf, pieces) -> {
          pieces.removeIf(piece -> piece.bytes == null);
          shelves.computeIfAbsent(shelf, _ -> new ArrayList<>()).addAll(0, pieces);
        });
  }

  void dropBytes() {
    shelves.values().forEach(shelf -> shelf.forEach(piece -> piece.bytes = null));
  }

  /** Shelf by shelf, with each map's pieces together and the maps in order of arrival. */
  List<HeldPiece> inSpillOrder() {
    List<HeldPiece> ordered = new ArrayList<>();
    for (List<HeldPiece> shelf : shelves.values()) {
      Map<Integer, List<HeldPiece>> byMap = new LinkedHashMap<>();
      shelf.forEach(piece -> byMap.computeIfAbsent(piece.map(), _ -> new ArrayList<>()).add(piece));
      byMap.values().forEach(ordered::addAll);
    }
    return ordered;
  }
}
