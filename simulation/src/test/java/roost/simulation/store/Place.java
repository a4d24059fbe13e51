package roost.simulation.store;

import java.util.ArrayList;
import java.util.List;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;

/** Where a frame starts. */
public record Place(long block, long offset) implements Comparable<Place> {
  /** Those of a file's frames, in order. */
  public static List<Place> of(FileData file) {
    List<Place> places = new ArrayList<>();
    for (Extent extent : file.getExtentsList()) {
      for (long at = extent.getOffset(); at < Frames.storedEnd(extent); at += Frames.FULL_BYTES) {
        places.add(new Place(extent.getBlock(), at));
      }
    }
    return places;
  }

  public int group() {
    return Frames.group(block);
  }

  @Override
  public int compareTo(Place other) {
    return block != other.block
        ? Long.compare(block, other.block)
        : Long.compare(offset, other.offset);
  }

  @Override
  public String toString() {
    return Frames.blockName(block) + "@" + offset;
  }
}
