package roost.scheduler.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.wire.FileRuns;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.NamedFile;

/**
 * Consecutive files of the walk as pieces, numbered from 0. It needs nothing of other stretches.
 */
final class Stretch {
  private static final Extent NOWHERE = Extent.getDefaultInstance();

  private final List<Piece> pieces = new ArrayList<>();
  private final boolean splittable;
  private final int files;
  private @Nullable Extent lastPlace;

  Stretch(List<NamedFile> walked, boolean splittable) throws IOException {
    this.splittable = splittable;
    files = walked.size();
    for (int first = 0, end = 1; first < files; first = end++) {
      while (end < files && FileRuns.adjacent(walked.get(end - 1), walked.get(end))) {
        end++;
      }
      if (end - first == 1) {
        addFile(walked.get(first), first);
      } else {
        pieces.add(Piece.ofRun(walked.subList(first, end), first));
        lastPlace = walked.get(end - 1).getData().getExtents(0);
      }
    }
  }

  int files() {
    return files;
  }

  /** Its pieces, once it is known what came before. */
  List<Piece> piecesAfter(long earlierFiles, Extent earlierPlace) {
    return pieces.stream()
        .map(piece -> piece.block() == NOWHERE.getBlock() ? piece.at(earlierPlace) : piece)
        .map(piece -> piece.after(earlierFiles))
        .toList();
  }

  Extent lastPlaceOr(Extent earlierPlace) {
    return lastPlace == null ? earlierPlace : lastPlace;
  }

  private void addFile(NamedFile file, int index) {
    List<Extent> extents = file.getData().getExtentsList();
    // An empty file has no group, so it rides along with its neighbour in the walk.
    Piece whole = Piece.of(file, index, lastPlaceOr(NOWHERE));
    if (extents.isEmpty()) {
      pieces.add(whole);
    } else if (splittable || extents.size() == 1) {
      addByGroup(whole, extents);
    } else {
      add(whole, firstOfMainGroup(extents));
    }
  }

  /** Adds a piece for each run of extents in one group. */
  private void addByGroup(Piece whole, List<Extent> extents) {
    Extent first = extents.getFirst();
    long start = 0;
    long end = 0;
    for (Extent extent : extents) {
      if (groupOf(extent) != groupOf(first)) {
        add(whole.range(start, end), first);
        first = extent;
        start = end;
      }
      end += extent.getLength();
    }
    add(whole.range(start, end), first);
  }

  private void add(Piece piece, Extent place) {
    pieces.add(piece.at(place));
    lastPlace = place;
  }

  private static Extent firstOfMainGroup(List<Extent> extents) {
    Map<Integer, Long> bytesByGroup = new HashMap<>();
    extents.forEach(extent -> bytesByGroup.merge(groupOf(extent), extent.getLength(), Long::sum));
    Extent best = extents.getFirst();
    long bestBytes = 0;
    for (Extent extent : extents) {
      long bytes = bytesByGroup.getOrDefault(groupOf(extent), 0L);
      if (bytes > bestBytes) {
        best = extent;
        bestBytes = bytes;
      }
    }
    return best;
  }

  private static int groupOf(Extent extent) {
    return Frames.group(extent.getBlock());
  }
}
