package roost.runner.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.InputSplit;

/**
 * The unit of reuse. Each job's plan cuts files in other places, but cells lie on a grid within
 * each extent, so all jobs have the same ones.
 *
 * @param block the block in which it starts
 * @param offset the frame at which it does
 * @param reading see {@link roost.runner.attempt.InputFiles#reading}
 */
public record Cell(InputSplit split, long block, long offset, long reading) {
  /** The block of an empty file. */
  static final long NO_BLOCK = 0;

  /** Large enough to hide what a format spends on finding its first record. */
  static final long BYTES = 4 << 20;

  private Cell(InputSplit split, long block, long offset) {
    this(split, block, offset, 0);
  }

  public Cell withReading(long digest) {
    return new Cell(split, block, offset, digest);
  }

  /** Gives each cell to the one split that holds its middle. */
  static List<Cell> of(InputSplit split, boolean splittable) {
    List<Extent> extents = split.getFile().getData().getExtentsList();
    if (split.getFile().getData().getSize() == 0) {
      return List.of(new Cell(split, NO_BLOCK, 0));
    }
    if (!splittable) {
      return List.of(
          new Cell(split, extents.getFirst().getBlock(), extents.getFirst().getOffset()));
    }
    List<Cell> cells = new ArrayList<>();
    long extentStart = 0;
    for (Extent extent : extents) {
      long from = Math.max(0, split.getStart() - extentStart) / BYTES * BYTES;
      for (; from < Math.min(extent.getLength(), split.getEnd() - extentStart); from += BYTES) {
        long start = extentStart + from;
        long end = extentStart + Math.min(from + BYTES, extent.getLength());
        long middle = (start + end) / 2;
        if (split.getStart() <= middle && middle < split.getEnd()) {
          InputSplit range = split.toBuilder().setStart(start).setEnd(end).build();
          cells.add(new Cell(range, extent.getBlock(), Frames.frameOffset(extent, from)));
        }
      }
      extentStart += extent.getLength();
    }
    return cells;
  }

  public boolean isStored() {
    return split.getFile().getData().getSize() > 0;
  }

  public long bytes() {
    return split.getEnd() - split.getStart();
  }

  /** A place in a block is never given to two files, so this only guards against a mistake. */
  public int check() {
    int hash = Long.hashCode(split.getStart());
    for (Extent extent : split.getFile().getData().getExtentsList()) {
      hash =
          31 * hash
              + Arrays.hashCode(
                  new long[] {extent.getBlock(), extent.getOffset(), extent.getLength()});
    }
    return hash;
  }
}
