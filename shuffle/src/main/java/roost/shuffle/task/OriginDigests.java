package roost.shuffle.task;

import java.util.HashMap;
import java.util.Map;
import roost.shuffle.records.Origin;
import roost.shuffle.records.Stretch;

/**
 * Hashes what each origin gave, in each partition's order. Nothing in it depends on the attempt, on
 * the cell's number in it, or on where its batches end.
 */
final class OriginDigests {
  private record Open(Origin origin, Digest digest) {}

  private final Map<Integer, Open> openByPartition = new HashMap<>();
  private final Map<Origin, Long> closed = new HashMap<>();

  void add(int partition, Stretch stretch) {
    Open open = openByPartition.get(partition);
    if (open == null || !open.origin.equals(stretch.origin())) {
      if (open != null) {
        close(partition, open);
      }
      open = new Open(stretch.origin(), new Digest());
      openByPartition.put(partition, open);
    }
    open.digest.add(stretch.bytes());
  }

  private void close(int partition, Open open) {
    Origin from = open.origin;
    closed.merge(
        from,
        open.digest.boundTo(partition, from.major(), from.minor(), from.start(), from.label()),
        Long::sum);
  }

  /** Of all that has been added since the last call. */
  Map<Origin, Long> take() {
    openByPartition.forEach(this::close);
    openByPartition.clear();
    Map<Origin, Long> taken = new HashMap<>(closed);
    closed.clear();
    return taken;
  }
}
