package roost.cli.terminal;

import java.util.stream.Collectors;
import roost.wire.SpaceUses;
import roost.wire.proto.SpaceUse;

/** Words for the space that a job or a worker uses. */
public final class SpaceText {
  private SpaceText() {}

  /** Empty if it uses none. */
  public static String of(SpaceUse use) {
    return SpaceUses.byKind(use).entrySet().stream()
        .map(kind -> kind.getKey() + " " + ProgressLine.size(kind.getValue()))
        .collect(Collectors.joining(", "));
  }
}
