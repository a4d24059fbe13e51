package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import roost.wire.proto.InputSplit;
import roost.wire.proto.MapStretch;

/** A map or sample task: splits of one group, in block order. Immutable. */
public final class PlannedTask {
  /** The group of a task that has no stored bytes to be near. */
  public static final int NO_GROUP = 0;

  private final MapStretch stretch;
  private final long cost;
  private final String label;
  private final Spool.Stored pieces;

  PlannedTask(MapStretch stretch, long cost, String label, Spool.Stored pieces) {
    this.label = label;
    this.stretch = stretch;
    this.cost = cost;
    this.pieces = pieces;
  }

  static PlannedTask withoutInput(long cost) {
    return new PlannedTask(
        MapStretch.newBuilder().setGroup(NO_GROUP).build(), cost, "", () -> ByteString.EMPTY);
  }

  public int group() {
    return stretch.getGroup();
  }

  /** From its first byte to its last. Other files may lie in between. */
  public MapStretch stretch() {
    return stretch;
  }

  /** Its bytes, and an allowance for each file. */
  public long cost() {
    return cost;
  }

  /** Names its first files, for people. */
  public String label() {
    return label;
  }

  /**
   * Its splits, with runs of files still packed. This may read the scratch folder, so the core
   * never calls it.
   */
  public List<InputSplit> splits() throws IOException {
    List<InputSplit> splits = new ArrayList<>();
    for (Piece piece : Piece.unpack(pieces.read())) {
      splits.add(piece.toSplit());
    }
    return splits;
  }
}
