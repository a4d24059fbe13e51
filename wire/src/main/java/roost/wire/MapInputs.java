package roost.wire;

import java.util.SortedSet;
import java.util.TreeSet;
import roost.wire.proto.Extent;
import roost.wire.proto.InputSplit;
import roost.wire.proto.MapInput;

/** Adds up how much input some maps, or parts of them, cover. */
public final class MapInputs {
  /** Stands for the groups of a map that has only empty files. No group has this id. */
  public static final int NO_GROUP = 0;

  private MapInputs() {}

  /** Of one split that is no run. A file counts at its first split. */
  public static MapInput of(InputSplit split) {
    MapInput.Builder input =
        MapInput.newBuilder()
            .setFiles(split.getStart() == 0 ? 1 : 0)
            .setBytes(split.getEnd() - split.getStart());
    for (Extent extent : split.getFile().getData().getExtentsList()) {
      input.addGroups(Frames.group(extent.getBlock()));
    }
    return input.build();
  }

  public static MapInput sum(Iterable<MapInput> parts) {
    MapInput.Builder sum = MapInput.newBuilder();
    SortedSet<Integer> groups = new TreeSet<>();
    for (MapInput part : parts) {
      sum.setFiles(sum.getFiles() + part.getFiles())
          .setBytes(sum.getBytes() + part.getBytes())
          .setCellBytes(sum.getCellBytes() + part.getCellBytes())
          .setOutputs(sum.getOutputs() + part.getOutputs())
          .setLeansOnMirrors(sum.getLeansOnMirrors() || part.getLeansOnMirrors());
      groups.addAll(part.getGroupsList());
    }
    return sum.addAllGroups(groups).build();
  }
}
