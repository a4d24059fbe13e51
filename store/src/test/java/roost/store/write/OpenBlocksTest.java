package roost.store.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import roost.wire.Frames;
import roost.wire.proto.OpenedBlock;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteRequest;

class OpenBlocksTest {
  private static final int GROUPS = 8;
  private static final int MIB = 1 << 20;
  private static final WriteRequest ANY = WriteRequest.getDefaultInstance();

  private final OpenBlocks blocks = new OpenBlocks();
  private final Map<Integer, Long> bytesByGroup = new TreeMap<>();
  private int opened;
  private long now;

  @Test
  void tensOfMegabytesFillAllGroupsEvenlyWithFewBlocks() {
    for (int session = 0; session < 640; session++) {
      write(ANY, 100_000);
    }
    assertThat(bytesByGroup).hasSize(GROUPS);
    assertThat(Collections.max(bytesByGroup.values()) - Collections.min(bytesByGroup.values()))
        .isLessThan(2 * OpenBlocks.TURN_BYTES);
    assertThat(opened).isEqualTo(GROUPS + 1);
  }

  @Test
  void aSmallWriteWaitsForNoNewBlockWhileOneIsFree() {
    long block = write(ANY, 4 * MIB);
    assertThat(write(WriteRequest.newBuilder().setSmall(true).build(), 10)).isEqualTo(block);
    assertThat(write(ANY, 10)).isNotEqualTo(block);
  }

  @Test
  void aLentBlockIsLentToNobodyElse() {
    write(ANY, 10);
    assertThat(borrow(ANY).getBlock()).isNotEqualTo(borrow(ANY).getBlock());
  }

  @Test
  void aPreferredGroupOutranksTheRotation() {
    long block = write(ANY, 4 * MIB);
    write(ANY, 10);
    assertThat(write(WriteRequest.newBuilder().setPreferGroup(1).build(), 10)).isEqualTo(block);
  }

  @Test
  void avoidedWorkersAndSealedBlocksAreNotLent() {
    long block = write(ANY, 10);
    assertThat(blocks.lend(WriteRequest.newBuilder().addAvoid("mate1").build())).isNull();
    assertThat(blocks.ids()).containsExactly(block);
    assertThat(blocks.lend(WriteRequest.newBuilder().addSealedBlocks(block).build())).isNull();
    assertThat(blocks.ids()).isEmpty();
  }

  @Test
  void aBlockWithoutRoomForAFullFrameIsRetired() {
    write(ANY, 256 * MIB - Frames.FULL_BYTES + 1);
    assertThat(blocks.ids()).isEmpty();
  }

  @Test
  void aFailureRetiresItsBlockAndTheCulpritsOthers() {
    write(ANY, MIB);
    long unrelated = write(ANY, MIB);
    blocks.fail(borrow(ANY), List.of("mate1"));
    assertThat(blocks.ids()).containsExactly(unrelated);
  }

  @Test
  void anIdleHeadRetiresItsBlocksButASessionKeepsItsOwn() {
    WriteGrant held = borrow(ANY);
    write(ANY, 10);
    now += OpenBlocks.IDLE_BLOCK.toNanos() + 1;
    blocks.retireIdle(now);
    assertThat(blocks.ids()).containsExactly(held.getBlock());

    blocks.giveBack(held, 10, now);
    blocks.retireIdle(now + OpenBlocks.IDLE_HEAD.toNanos());
    assertThat(blocks.ids()).hasSize(1);
    blocks.retireIdle(now + OpenBlocks.IDLE_HEAD.toNanos() + 1);
    assertThat(blocks.ids()).isEmpty();
  }

  @Test
  void aBlockThatIsSealedWhileLentIsRetiredOnReturn() {
    WriteGrant grant = borrow(ANY);
    blocks.retireSealed(List.of(grant.getBlock()));
    blocks.giveBack(grant, 10, now);
    assertThat(blocks.ids()).isEmpty();
  }

  private long write(WriteRequest request, long bytes) {
    WriteGrant grant = borrow(request);
    blocks.giveBack(grant, grant.getOffset() + bytes, now);
    bytesByGroup.merge(Frames.group(grant.getBlock()), bytes, Long::sum);
    return grant.getBlock();
  }

  private WriteGrant borrow(WriteRequest request) {
    WriteGrant lent = blocks.lend(request);
    if (lent != null) {
      return lent;
    }
    int group = opened++ % GROUPS + 1;
    OpenedBlock block =
        OpenedBlock.newBuilder()
            .setBlock(Frames.blockId(group, opened))
            .setCapacity(256 * MIB)
            .addPipeline(WorkerInfo.newBuilder().setName("mate" + group))
            .build();
    return blocks.add(block, request, now);
  }
}
