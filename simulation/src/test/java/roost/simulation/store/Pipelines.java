package roost.simulation.store;

import static roost.simulation.world.World.SECOND;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import roost.simulation.world.RarePath;
import roost.store.write.OpenBlocks;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Era;
import roost.wire.proto.Extent;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteRequest;

/**
 * A store's part in writes. The production {@link OpenBlocks} decides which block a writer gets.
 */
final class Pipelines {
  private static final long HOP_TIMEOUT = 3 * SECOND;
  private static final String NO_ONE = "";

  /** A session wrote an extent, or {@code culprit} failed it. */
  record Outcome(Extent extent, String culprit) {}

  final OpenBlocks openBlocks = new OpenBlocks();
  private final Store store;

  /** Where each copy ends that this process began, and whose sessions all ended cleanly. */
  private final Map<Long, Long> resting = new HashMap<>();

  Pipelines(Store store) {
    this.store = store;
  }

  List<Long> openBlocks() {
    openBlocks.retireIdle(now());
    return openBlocks.ids();
  }

  /** Writes as many of the frames as fit one block. */
  void head(WriteRequest request, List<Frame> frames, Consumer<Outcome> done) {
    WriteGrant lent = openBlocks.lend(request);
    if (lent != null) {
      fill(lent, frames, done);
      return;
    }
    OpenBlock.Builder open =
        OpenBlock.newBuilder()
            .setHead(store.node.name)
            .setIncarnation(store.incarnation)
            .addAllAvoid(request.getAvoidList())
            .setPreferGroup(request.getPreferGroup());
    store.meta.mutate(
        Command.newBuilder().setOpenBlock(open),
        reply -> {
          if (reply.hasOpenedBlock()) {
            note(reply.getOpenedBlock().getEra());
            fill(openBlocks.add(reply.getOpenedBlock(), request, now()), frames, done);
          } else {
            store.node.world.reach(RarePath.WRITE_REFUSED);
            done.accept(new Outcome(null, store.node.name));
          }
        });
  }

  private void fill(WriteGrant grant, List<Frame> frames, Consumer<Outcome> done) {
    Map<Place, Frame> placed = new TreeMap<>();
    Extent.Builder extent =
        Extent.newBuilder().setBlock(grant.getBlock()).setOffset(grant.getOffset());
    for (Frame frame : frames) {
      long offset = Frames.storedEnd(extent.build());
      if (offset + Frames.FULL_BYTES <= grant.getCapacity()) {
        placed.put(new Place(grant.getBlock(), offset), frame);
        extent.setLength(extent.getLength() + frame.length());
      }
    }
    Extent written = extent.build();
    relay(
        written,
        placed,
        grant.getPipelineList().subList(1, grant.getPipelineCount()),
        culprit -> {
          if (culprit.equals(NO_ONE)) {
            openBlocks.giveBack(grant, Frames.storedEnd(written), now());
            done.accept(new Outcome(written, NO_ONE));
          } else {
            store.node.world.reach(RarePath.PIPELINE_BROKEN);
            openBlocks.fail(grant, culprit.equals(store.node.name) ? List.of() : List.of(culprit));
            done.accept(new Outcome(null, culprit));
          }
        });
  }

  /** Writes, passes on, syncs, and then names the member that failed, if any. */
  private void relay(
      Extent extent, Map<Place, Frame> frames, List<WorkerInfo> rest, Consumer<String> done) {
    long block = extent.getBlock();
    boolean appendable =
        extent.getOffset() == 0
            ? !store.disk.blocks().contains(block)
            : resting.remove(block, extent.getOffset()) && store.disk.blocks().contains(block);
    if (!appendable || store.disk.isFull() || store.incarnation == 0) {
      done.accept(store.node.name);
      return;
    }
    frames.forEach(store.disk::write);
    store.written(block);
    Consumer<String> sync =
        culprit ->
            store.node.after(
                store.diskDelay(),
                () -> {
                  if (store.shunned) {
                    store.node.world.reach(RarePath.SLOW_MEMBER_BROKE_OFF);
                    done.accept(store.node.name);
                    return;
                  }
                  if (culprit.equals(NO_ONE)) {
                    store.disk.sync(block);
                    resting.put(block, Frames.storedEnd(extent));
                  }
                  done.accept(culprit);
                });
    if (rest.isEmpty()) {
      sync.accept(NO_ONE);
      return;
    }
    Era era = store.disk.ids().eraOf(Frames.number(block));
    Store next = store.machines.get(rest.getFirst().getName()).store();
    store.machines.meta.network.<String>call(
        store.node,
        next.node,
        HOP_TIMEOUT * rest.size(),
        reply -> {
          next.pipelines.note(era);
          next.pipelines.relay(extent, frames, rest.subList(1, rest.size()), reply);
        },
        culprit -> sync.accept(culprit == null ? next.node.name : culprit));
  }

  private void note(Era era) {
    try {
      store.disk.ids().note(era);
    } catch (RoostException idsCameAgain) {
      throw new UncheckedIOException(idsCameAgain);
    }
  }

  private long now() {
    return store.node.world.now();
  }
}
