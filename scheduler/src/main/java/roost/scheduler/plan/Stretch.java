package roost.scheduler.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.NamedFile;

/**
 * Consecutive files of the walk as pieces, numbered from 0. It needs nothing of other stretches.
 */
final class Stretch implements FileSink.Collector {
  private static final Extent NOWHERE = Extent.getDefaultInstance();

  private final List<Piece> pieces = new ArrayList<>();
  private final boolean splittable;
  private final Consumer<Stretch> taker;
  private int files;
  private @Nullable RunBuilder run;
  private @Nullable Extent lastPlace;

  Stretch(boolean splittable, Consumer<Stretch> taker) {
    this.splittable = splittable;
    this.taker = taker;
  }

  @Override
  public void add(NamedFile file) {
    if (file.getData().getExtentsCount() == 1) {
      Extent only = file.getData().getExtents(0);
      add(file.getPathBytes().toByteArray(), only.getBlock(), only.getOffset(), only.getLength());
    } else {
      endRun();
      addFile(file, files++);
    }
  }

  @Override
  public void add(byte[] path, long block, long offset, long length) {
    if (run == null || !run.endsAt(block, offset)) {
      endRun();
      run = new RunBuilder(files, block, offset);
    }
    run.add(path, length);
    files++;
  }

  @Override
  public Runnable finish() {
    endRun();
    return () -> taker.accept(this);
  }

  private void endRun() {
    if (run != null) {
      pieces.add(run.build());
      lastPlace = run.lastPlace();
      run = null;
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
    } else if (splittable) {
      addByGroup(whole, extents);
    } else {
      place(whole, firstOfMainGroup(extents));
    }
  }

  /** Adds a piece for each run of extents in one group. */
  private void addByGroup(Piece whole, List<Extent> extents) {
    Extent first = extents.getFirst();
    long start = 0;
    long end = 0;
    for (Extent extent : extents) {
      if (groupOf(extent) != groupOf(first)) {
        place(whole.range(start, end), first);
        first = extent;
        start = end;
      }
      end += extent.getLength();
    }
    place(whole.range(start, end), first);
  }

  private void place(Piece piece, Extent place) {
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
