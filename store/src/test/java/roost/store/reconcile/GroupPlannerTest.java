package roost.store.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import roost.store.reconcile.FolderPlan.Mend;
import roost.store.reconcile.FolderPlan.Punch;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.wire.RoostException;
import roost.wire.proto.BlockState;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Manifest;
import roost.wire.proto.WorkerInfo;

class GroupPlannerTest {
  private static final long DELAY = 10_000_000_000L;
  private static final long BLOCK = 5;

  private final GroupPlanner planner = new GroupPlanner("me", "ours");
  private final SortedMap<Long, Copy> copies = new TreeMap<>(Map.of(BLOCK, new Copy(1000, false)));
  private final Map<Long, Set<Long>> suspects = new HashMap<>();
  private final Manifest.Builder manifest =
      Manifest.newBuilder()
          .setClusterId("ours")
          .setEpoch(1)
          .setNextBlock(BLOCK + 1)
          .setDeleteDelayMillis(10_000)
          .setLocation(heldBy("me"));

  @Test
  void garbageGoesOnlyOnAManifestAskedForAfterTheDelay() throws RoostException {
    assertThat(plan(0).lookAgainAt()).isEqualTo(DELAY);
    assertThat(planner.plan(manifest.build(), copies, suspects, DELAY - 1, 2 * DELAY).deletes())
        .isEmpty();
    assertThat(plan(2 * DELAY).deletes()).containsExactly(BLOCK);
  }

  @Test
  void aBlockNewerThanTheManifestOrNotYetCollectableIsKept() throws RoostException {
    manifest.addBlocks(BlockState.newBuilder().setBlock(BLOCK).setSealed(true));
    copies.put(BLOCK + 1, new Copy(10, false));
    plan(0);
    FolderPlan later = plan(5 * DELAY);
    assertThat(later.deletes()).isEmpty();
    assertThat(later.punches()).isEmpty();
  }

  @Test
  void ofABlockThatWritersKeepOnlyThePurgedRangesGo() throws RoostException {
    manifest.addBlocks(BlockState.newBuilder().setBlock(BLOCK).addFreed(0).addFreed(100));
    assertThat(plan(0).punches()).isEmpty();

    FolderPlan later = plan(DELAY);

    assertThat(later.deletes()).isEmpty();
    assertThat(later.punches())
        .containsExactly(new FolderPlan.Punch(BLOCK, List.of(new Range(0, 100))));
  }

  @Test
  void aJoinerVerifiesALeftoverCopyOnceInEachEpoch() throws RoostException {
    manifest.setLocation(heldBy("other")).setJoining("me");
    manifest.addBlocks(
        BlockState.newBuilder().setBlock(BLOCK).setSealed(true).addLive(0).addLive(1000));
    assertThat(plan(0).mends()).hasSize(1);
    planner.mended(BLOCK);
    assertThat(plan(1).mends()).isEmpty();
    manifest.setEpoch(2);
    assertThat(plan(2).mends()).hasSize(1);
  }

  @Test
  void anotherClustersManifestIsRefused() {
    manifest.setClusterId("theirs");
    assertThatThrownBy(() -> plan(0)).hasMessageContaining("cluster theirs");
  }

  @Test
  void garbageThatAppearsLaterGetsItsOwnDelay() throws RoostException {
    live(100, 200, 500, 1000);
    plan(0);
    live(100, 200);
    FolderPlan first = plan(DELAY);
    assertThat(first.punches())
        .containsExactly(new Punch(BLOCK, List.of(new Range(0, 100), new Range(200, 500))));
    planner.punched(first.punches().getFirst());
    assertThat(plan(2 * DELAY - 1).punches()).isEmpty();

    Punch second = plan(2 * DELAY).punches().getFirst();
    assertThat(second.holes()).containsExactly(new Range(0, 100), new Range(200, 1000));
    planner.punched(second);
    assertThat(plan(3 * DELAY).lookAgainAt())
        .isEqualTo(3 * DELAY + GroupPlanner.QUIET_PERIOD.toNanos());
  }

  @Test
  void leavingAGroupAgainStartsTheDelayAgain() throws RoostException {
    live(0, 1000);
    manifest.setLocation(heldBy("other"));
    assertThat(plan(0).member()).isFalse();
    manifest.setEpoch(4);
    assertThat(plan(DELAY).deletes()).isEmpty();
    assertThat(plan(2 * DELAY).deletes()).containsExactly(BLOCK);
  }

  @Test
  void standInsThatComeAndGoPutOffNoPurge() throws RoostException {
    live(100, 1000);
    manifest.getLocationBuilder().setParts(2).addStandInsBuilder().addParts(1);
    plan(0);
    manifest.setEpoch(4);
    assertThat(plan(DELAY).punches()).containsExactly(new Punch(BLOCK, List.of(new Range(0, 100))));
  }

  @Test
  void aFormerMemberThatStandsInAgainStartsTheDelayAgain() throws RoostException {
    live(0, 1000);
    manifest.setLocation(heldBy("other"));
    plan(0);
    manifest.setEpoch(2).clearBlocks();
    manifest
        .getLocationBuilder()
        .setParts(1)
        .addStandInsBuilder()
        .addParts(0)
        .getWorkerBuilder()
        .setName("me");
    assertThat(plan(DELAY).deletes()).isEmpty();
    assertThat(plan(2 * DELAY).deletes()).containsExactly(BLOCK);
  }

  @Test
  void aStandInAsksAboutBlocksOutsideItsPartsBeforeItDeletesThem() throws RoostException {
    manifest.setLocation(heldBy("other"));
    manifest
        .getLocationBuilder()
        .setParts(2)
        .addStandInsBuilder()
        .addParts(0)
        .getWorkerBuilder()
        .setName("me");
    assertThat(plan(0).deletes()).isEmpty();
    assertThat(planner.hasOnlyOwnParts()).isFalse();

    live(0, 1000);
    manifest.getBlocksBuilder(0).setScarce(true);
    assertThat(plan(DELAY).deletes()).isEmpty();
    assertThat(planner.keptForOthers()).containsExactly(BLOCK);
  }

  @Test
  void aFormerMemberSoonLearnsThatDeletionHasResumed() throws RoostException {
    manifest.setLocation(heldBy("other")).setDeletionHeld(true);
    assertThat(plan(0).lookAgainAt()).isEqualTo(GroupPlanner.WHILE_HELD.toNanos());
  }

  @Test
  void aHoldOutlastsTheDelay() throws RoostException {
    manifest.setDeletionHeld(true);
    plan(0);
    FolderPlan held = plan(2 * DELAY);
    assertThat(held.deletes()).isEmpty();
    assertThat(held.lookAgainAt()).isGreaterThan(2 * DELAY);

    manifest.setDeletionHeld(false);
    assertThat(plan(3 * DELAY).deletes()).containsExactly(BLOCK);
  }

  @Test
  void theBlocksWithTheFewestCopiesComeFirst() throws RoostException {
    live(0, 100);
    manifest.addBlocks(manifest.getBlocks(0).toBuilder().setBlock(BLOCK + 1).setCopies(2));
    manifest.addBlocks(manifest.getBlocks(0).toBuilder().setBlock(BLOCK + 2).setCopies(1));
    assertThat(plan(0).mends()).extracting(Mend::block).containsExactly(BLOCK + 2, BLOCK + 1);
  }

  @Test
  void aWorkerThatIsAskedBackInTimeKeepsItsCopy() throws RoostException {
    live(0, 1000);
    manifest.setLocation(heldBy("other"));
    plan(0);
    manifest.setJoining("me");
    FolderPlan plan = plan(DELAY);
    assertThat(plan.member()).isTrue();
    assertThat(plan.deletes()).isEmpty();
    assertThat(plan.mends()).as("to verify").hasSize(1);
  }

  @Test
  void onlyLiveRangesThatAreShortOrSuspectAreMended() throws RoostException {
    live(0, 100, 300, 400, 900, 1100);
    suspects.put(BLOCK, Set.of(200L, 300L));
    assertThat(plan(0).mends())
        .containsExactly(
            new Mend(BLOCK, List.of(new Range(300, 400), new Range(900, 1100)), true, 100, 0));
  }

  @Test
  void anUnfinishedCopyIsVerifiedWhateverItsLength() throws RoostException {
    live(0, 1000);
    copies.put(BLOCK, new Copy(1000, true));
    assertThat(plan(0).mends())
        .containsExactly(new Mend(BLOCK, List.of(new Range(0, 1000)), true, 0, 0));
  }

  private void live(long... bounds) {
    BlockState.Builder state =
        BlockState.newBuilder().setBlock(BLOCK).setSealed(true).setCollectable(true);
    for (long bound : bounds) {
      state.addLive(bound);
    }
    manifest.clearBlocks().addBlocks(state);
  }

  private FolderPlan plan(long now) throws RoostException {
    return planner.plan(manifest.build(), copies, suspects, now, now);
  }

  private static GroupLocation heldBy(String worker) {
    return GroupLocation.newBuilder().addHolders(WorkerInfo.newBuilder().setName(worker)).build();
  }
}
