package roost.scheduler.core.shuffle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.scheduler.core.workers.Worker;
import roost.wire.MapDigests;
import roost.wire.proto.MapOutputs;

/** What each home is told in place of one list of map outputs. See journal/outlines.md. */
final class Outlines {
  private final MapOutputs common;
  private final Map<String, List<Long>> outputsBySource = new HashMap<>();

  Outlines(MapOutputs list) {
    MapOutputs.Builder outline =
        list.toBuilder().clearMapDigests().clearSources().clearWorkers().clearOutputs();
    outline
        .getOutlineBuilder()
        .setMaps(list.getMapDigestsCount())
        .setCheck(MapDigests.inOrder(list.getMapDigestsList()))
        .setRerunning(list.getSourcesList().contains(-1));
    common = list.getRecalled() ? list : outline.build();
    for (int map = 0; map < list.getSourcesCount() && !common.getOutline().getRerunning(); map++) {
      outputsBySource
          .computeIfAbsent(list.getWorkers(list.getSources(map)).getName(), _ -> new ArrayList<>())
          .add(list.getOutputs(map));
    }
  }

  MapOutputs of(Worker home) {
    List<Long> own = outputsBySource.get(home.name());
    return own == null
        ? common
        : common.toBuilder().setOutline(common.getOutline().toBuilder().addAllOwn(own)).build();
  }
}
