package roost.simulation.store;

import static roost.simulation.world.World.SECOND;

import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.store.reconcile.FolderPlan;
import roost.store.reconcile.FolderPlan.Mend;
import roost.store.reconcile.FolderPlan.Punch;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.store.reconcile.GroupState;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.WorkerInfo;

/** Carries out the production plans for one group, with time for other events between steps. */
final class Keeper {
  final GroupState state;
  private final Store store;
  private final int group;
  private final World world;
  private final Disk disk;
  private boolean busy;

  Keeper(Store store, int group) {
    this.store = store;
    this.group = group;
    world = store.node.world;
    disk = store.disk;
    state = new GroupState(group, store.machine.name(), store.clusterId);
  }

  void wake() {
    if (!busy && state.isDue(world.now())) {
      busy = true;
      state.begin();
      long askedAt = world.now();
      ManifestRequest request = state.manifestRequest();
      store.meta.<Manifest>call(
          (leader, reply) -> leader.manifest(request, reply), manifest -> plan(manifest, askedAt));
    }
  }

  private void plan(Manifest manifest, long askedAt) {
    if (manifest == null) {
      breakOff();
      return;
    }
    try {
      Round round =
          new Round(manifest, state.plan(manifest, disk.list(group), askedAt, world.now()));
      tellNews();
      boolean lingers = !round.plan.deletes().isEmpty() && world.chance(0.1);
      store.node.after(
          lingers ? world.between(SECOND, 20 * SECOND) : store.diskDelay(), round::returnSpace);
    } catch (RoostException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void breakOff() {
    state.fail(world.now());
    rest();
  }

  private void rest() {
    busy = false;
    tellNews();
    wake();
  }

  private void tellNews() {
    if (state.takeNews()) {
      store.hurry();
    }
  }

  private final class Round {
    private final Manifest manifest;
    private final FolderPlan plan;
    private final Iterator<Mend> mends;
    private final long term = store.machines.meta.term();

    Round(Manifest manifest, FolderPlan plan) {
      this.manifest = manifest;
      this.plan = plan;
      mends = plan.mends().iterator();
    }

    void returnSpace() {
      for (long block : plan.deletes()) {
        world.note(() -> store.node.name + " deletes " + Frames.blockName(block));
        disk.delete(block);
        if (!plan.member()) {
          world.reach(RarePath.SURPLUS_COPY_DELETED);
        }
        if (term != store.machines.meta.term()) {
          world.reach(RarePath.DELETE_OUTLIVED_ITS_LEADER);
        }
      }
      for (Punch punch : plan.punches()) {
        disk.punch(punch.block(), punch.holes());
        state.punched(punch);
        world.reach(RarePath.HOLE_PUNCHED);
      }
      mendNext();
    }

    private void mendNext() {
      if (!mends.hasNext()) {
        finish();
      } else if (state.isOutdated(manifest)) {
        world.reach(RarePath.ROUND_OUTDATED);
        state.abandon(world.now());
        rest();
      } else {
        Mend mend = mends.next();
        List<WorkerInfo> sources =
            world.shuffled(GroupParts.sourcesOf(mend.block(), manifest.getLocation()));
        sources.removeIf(holder -> holder.getName().equals(store.node.name));
        fetch(mend, sources.iterator());
      }
    }

    private void fetch(Mend mend, Iterator<WorkerInfo> sources) {
      if (isWhole(mend) || !sources.hasNext() || disk.isFull()) {
        store.node.after(store.diskDelay() + store.machine.mendNanos, () -> sync(mend));
        return;
      }
      state.markDamaged(mend.block());
      tellNews();
      disk.setUnfinished(mend.block(), true);
      Reader.ask(
          store.meta,
          store.machines.get(sources.next().getName()),
          mend.block(),
          mend.ranges(),
          frames -> {
            frames.keySet().removeIf(place -> disk.read(place) != null);
            frames.forEach(disk::write);
            state.gained(frames.size());
            fetch(mend, sources);
          });
    }

    private void sync(Mend mend) {
      disk.sync(mend.block());
      world.note(
          () -> store.node.name + " tried " + Frames.blockName(mend.block()) + mend.ranges());
      if (isWhole(mend)) {
        if (mend.sealed()) {
          disk.setUnfinished(mend.block(), false);
        }
        state.mended(mend.block());
        world.reach(RarePath.BLOCK_MENDED);
      } else {
        state.mendFailed(mend.block());
        world.reach(RarePath.MEND_FAILED);
      }
      mendNext();
    }

    private boolean isWhole(Mend mend) {
      return mend.ranges().stream().allMatch(range -> disk.covers(mend.block(), range));
    }

    private void finish() {
      SortedMap<Long, Copy> left = disk.list(group);
      state.finish(manifest, plan, left, world.now());
      if (!plan.member() && left.isEmpty() && state.assignment() == null) {
        store.dismiss(group);
      } else {
        rest();
      }
    }
  }
}
