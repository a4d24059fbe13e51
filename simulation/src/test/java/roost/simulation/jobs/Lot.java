package roost.simulation.jobs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.shuffle.home.Selection;
import roost.shuffle.records.Origin;
import roost.wire.proto.Bookmark;

/** Partitions that a home pulls together, and what has arrived for them. */
final class Lot {
  final Set<Integer> partitions;

  /** What jobs have read, by their digests. */
  final Map<Long, Selection> remembered = new HashMap<>();

  private final Map<Long, Bookmark> bookmarks = new HashMap<>();
  private final Map<Long, List<Output.Entry>> arrived = new LinkedHashMap<>();

  Lot(Set<Integer> partitions) {
    this.partitions = partitions;
  }

  Bookmark bookmark(long output) {
    return bookmarks.getOrDefault(output, Bookmark.getDefaultInstance());
  }

  int outputs() {
    return bookmarks.size();
  }

  void accept(Output output) {
    bookmarks.put(output.id(), Bookmark.newBuilder().setNextBatch(1).setWhole(true).build());
    arrived.put(
        output.id(),
        output.entries().stream().filter(each -> partitions.contains(each.partition())).toList());
  }

  List<Output.Entry> read(int partition, Selection selection) {
    List<Output.Entry> entries = new ArrayList<>();
    arrived.forEach(
        (output, all) ->
            all.stream()
                .filter(entry -> entry.partition() == partition)
                .filter(entry -> selection.test(new Origin(output, entry.cell(), 0, 0, 0, 0)))
                .forEach(entries::add));
    return entries;
  }
}
