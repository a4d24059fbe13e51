package roost.client.write;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.StrayCopy;

/** Points files to the latest copies of their bytes. */
final class Forwarding {
  /** By block and offset. */
  private final Map<Long, NavigableMap<Long, Holdings.Move>> moves = new HashMap<>();

  private final Map<Long, NavigableMap<Long, List<StrayCopy>>> litter = new HashMap<>();

  Forwarding(Collection<Batch> batches) {
    for (Batch batch : batches) {
      for (Holdings.Move move : batch.holdings.moves()) {
        moves
            .computeIfAbsent(move.from().getBlock(), unused -> new TreeMap<>())
            .put(move.from().getOffset(), move);
      }
      for (Holdings.Litter left : batch.holdings.litter()) {
        litter
            .computeIfAbsent(left.of().getBlock(), unused -> new TreeMap<>())
            .computeIfAbsent(left.of().getOffset(), unused -> new ArrayList<>())
            .addAll(left.copies());
      }
    }
  }

  List<NamedFile> apply(List<NamedFile> files) {
    return moves.isEmpty() && litter.isEmpty() ? files : files.stream().map(this::apply).toList();
  }

  private NamedFile apply(NamedFile file) {
    Draft draft = new Draft();
    append(file.getData(), draft);
    FileData moved = draft.build();
    FileData.Builder data = file.getData().toBuilder().clearExtents().clearReceipts().clearStrays();
    data.addAllExtents(moved.getExtentsList()).addAllReceipts(moved.getReceiptsList());
    data.addAllStrays(moved.getStraysList());
    return file.toBuilder().setData(data).build();
  }

  /** A copy may have been moved in its turn. */
  private void append(FileData data, Draft draft) {
    data.getReceiptsList().forEach(draft::keep);
    data.getStraysList().forEach(draft::add);
    for (Extent extent : data.getExtentsList()) {
      within(extent, litter).forEach(copies -> copies.forEach(draft::add));
      Extent rest = extent;
      for (Holdings.Move move : within(extent, moves)) {
        // Only an extent's last frame is short.
        long before =
            (move.from().getOffset() - rest.getOffset()) / Frames.FULL_BYTES * Frames.DATA_BYTES;
        draft.append(rest.toBuilder().setLength(before).build());
        append(move.to(), draft);
        draft.add(Draft.stray(move.from()));
        rest =
            rest.toBuilder()
                .setOffset(Frames.storedEnd(move.from()))
                .setLength(rest.getLength() - before - move.from().getLength())
                .build();
      }
      draft.append(rest);
    }
  }

  private static <T> Collection<T> within(Extent extent, Map<Long, NavigableMap<Long, T>> places) {
    NavigableMap<Long, T> inBlock = places.get(extent.getBlock());
    return inBlock == null
        ? List.of()
        : inBlock.subMap(extent.getOffset(), Frames.storedEnd(extent)).values();
  }
}
