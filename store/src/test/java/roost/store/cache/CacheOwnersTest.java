package roost.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.WorkerInfo;

class CacheOwnersTest {
  private static final List<WorkerInfo> WORKERS =
      IntStream.range(0, 600)
          .mapToObj(i -> WorkerInfo.newBuilder().setName("w" + i).setRack("r" + i / 30).build())
          .toList();
  private static final GroupLocation LOCATION =
      GroupLocation.newBuilder()
          .addAllHolders(List.of(WORKERS.get(0), WORKERS.get(1), WORKERS.get(30)))
          .build();
  private static final List<Chunk> CHUNKS =
      IntStream.range(0, 3000)
          .mapToObj(i -> new Chunk(7, (long) i * Chunk.FULL_BYTES, (i + 1L) * Chunk.FULL_BYTES))
          .toList();

  private final CacheOwners cacheOwners = new CacheOwners(WORKERS);

  @Test
  void noRackSendsMuchMoreThanItReceives() {
    Map<String, Integer> sent = new HashMap<>();
    for (Chunk chunk : CHUNKS) {
      for (int rack = 2; rack < 20; rack++) {
        List<String> ancestors = cacheOwners.ancestors(chunk, "r" + rack, LOCATION);
        assertThat(ancestors).hasSizeBetween(1, 4).last().isIn("r0", "r1");
        sent.merge(ancestors.getFirst(), 1, Integer::sum);
      }
    }
    assertThat(sent.values()).allMatch(chunks -> chunks <= CHUNKS.size() * 1.05);
  }

  @Test
  void aRackWithACopyAsksNoOtherRack() {
    assertThat(cacheOwners.ancestors(CHUNKS.getFirst(), "r1", LOCATION)).isEmpty();
  }

  @Test
  void ownershipIsEvenAndALossMovesOnlyTheLostWorkersChunks() {
    CacheOwners smaller = new CacheOwners(WORKERS.subList(1, 600));
    Map<WorkerInfo, Integer> owned = new HashMap<>();
    for (Chunk chunk : CHUNKS) {
      List<WorkerInfo> owners = cacheOwners.owners(chunk, "r0").toList();
      owned.merge(owners.getFirst(), 1, Integer::sum);
      assertThat(smaller.owners(chunk, "r0").findFirst())
          .contains(owners.get(owners.getFirst().equals(WORKERS.getFirst()) ? 1 : 0));
    }
    assertThat(owned.values()).hasSize(30).allMatch(chunks -> chunks > 60 && chunks < 140);
  }
}
