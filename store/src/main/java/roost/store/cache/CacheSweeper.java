package roost.store.cache;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import roost.store.reconcile.Range;
import roost.wire.Frames;
import roost.wire.proto.Manifest;

/**
 * Takes removed files out of the cache's folder. No order tells a cache of them, since it need not
 * hold their groups, so it asks about one group at a time. For one thread.
 */
final class CacheSweeper {
  static final Duration BETWEEN_LOOKS = Duration.ofSeconds(30);

  interface Manifests {
    Manifest of(int group) throws IOException;
  }

  private final ChunkCache cache;
  private final Manifests manifests;

  /** When each group that has chunks on disk was last asked about, the longest ago first. */
  private final SequencedMap<Integer, Long> lookedAt = new LinkedHashMap<>();

  CacheSweeper(ChunkCache cache, Manifests manifests) {
    this.cache = cache;
    this.manifests = manifests;
  }

  void sweepOneGroup(long now) throws IOException {
    Map<Integer, List<CachedChunk>> byGroup =
        cache.onDisk().stream()
            .collect(Collectors.groupingBy(entry -> Frames.group(entry.chunk().block())));
    lookedAt.keySet().retainAll(byGroup.keySet());
    byGroup.keySet().forEach(group -> lookedAt.putIfAbsent(group, now));
    Map.Entry<Integer, Long> oldest = lookedAt.firstEntry();
    if (oldest == null || now - oldest.getValue() < BETWEEN_LOOKS.toNanos()) {
      return;
    }
    int group = oldest.getKey();
    lookedAt.putLast(group, now);
    Map<Long, List<Range>> live = Range.liveByBlock(manifests.of(group));
    for (CachedChunk entry : byGroup.getOrDefault(group, List.of())) {
      Chunk chunk = entry.chunk();
      if (live.getOrDefault(chunk.block(), List.of()).stream()
          .noneMatch(range -> range.contains(chunk.start()))) {
        cache.discard(entry);
      }
    }
  }
}
