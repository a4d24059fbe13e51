package roost.wire;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptQuestion;
import roost.wire.proto.MapStretch;

/**
 * Tells the scheduler how much a worker has kept for each map. It opens no file, so it is rough.
 */
public final class KeptSurvey {
  private KeptSurvey() {}

  /** Orders the bytes of one group's blocks. */
  public static long place(long block, long offset) {
    return (block << Integer.SIZE) + offset;
  }

  /** Each kept file counts for the map whose stretch holds the middle of its cells. */
  public static KeptAnswer answer(WorkerFolder folder, KeptQuestion question) {
    Map<Integer, NavigableMap<Long, MapStretch>> byGroup = new HashMap<>();
    for (MapStretch map : question.getMapsList()) {
      byGroup.computeIfAbsent(map.getGroup(), _ -> new TreeMap<>()).put(map.getFrom(), map);
    }
    Map<Integer, Long> bytesByMap = new HashMap<>();
    byGroup.forEach(
        (group, maps) -> {
          for (KeptFile file : KeptFile.list(folder, group)) {
            long middle = place(file.block(), (file.first() + file.last()) / 2);
            Map.Entry<Long, MapStretch> map = maps.floorEntry(middle);
            if (map != null
                && middle < map.getValue().getTo()
                && file.form() == question.getForm().hashCode()) {
              bytesByMap.merge(map.getValue().getMap(), file.path().toFile().length(), Long::sum);
            }
          }
        });
    return KeptAnswer.newBuilder().setJob(question.getJob()).putAllBytesByMap(bytesByMap).build();
  }
}
