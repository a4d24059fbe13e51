package roost.simulation.store;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.List;
import java.util.function.Consumer;
import roost.simulation.meta.MetaCaller;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.KeptBlocks;
import roost.wire.proto.WriteRequest;

/** Writes one file, moving on from broken pipelines, and keeps its blocks until it is closed. */
public final class Writer {
  private static final int MOST_FAILURES = 6;
  private static final long SESSION_TIMEOUT = 10 * SECOND;

  private final Machines machines;
  private final MetaCaller meta;
  private final List<Frame> frames;
  private final WriteRequest.Builder request = WriteRequest.newBuilder();
  private final FileData.Builder data = FileData.newBuilder();
  private final long id;
  private List<Long> stranded = List.of();
  private boolean closed;

  public Writer(Machines machines, MetaCaller meta, List<Frame> frames) {
    this.machines = machines;
    this.meta = meta;
    this.frames = frames;
    id = meta.node.world.random.nextLong() | 1;
  }

  /**
   * Writes the file from its start.
   *
   * @param sealed blocks that refused an earlier commit
   * @param done gets null if it failed
   */
  public void write(List<Long> sealed, Consumer<FileData> done) {
    if (data.getExtentsCount() == 0) {
      keepBlocks();
    }
    request.addAllSealedBlocks(sealed);
    data.clear();
    Machine own = machines.get(meta.node.name);
    proceed(own != null ? own : anyMachine(), done);
  }

  /** Its blocks that would refuse a commit, as of its last renewal. */
  public List<Long> stranded() {
    return stranded;
  }

  public void close() {
    closed = true;
  }

  private void proceed(Machine head, Consumer<FileData> done) {
    List<Frame> left = frames.stream().filter(frame -> frame.position() >= data.getSize()).toList();
    if (left.isEmpty() || request.getAvoidCount() > MOST_FAILURES) {
      done.accept(left.isEmpty() ? data.build() : null);
      return;
    }
    Store store = head.store();
    WriteRequest asked = request.build();
    meta.service.network.<Pipelines.Outcome>call(
        meta.node,
        store.node,
        SESSION_TIMEOUT,
        reply -> store.pipelines.head(asked, left, reply),
        outcome -> {
          if (outcome == null || outcome.extent() == null) {
            request.clearPreferGroup().addAvoid(outcome == null ? head.name() : outcome.culprit());
            meta.node.after(100 * MILLI, () -> proceed(anyMachine(), done));
          } else {
            Extent extent = outcome.extent();
            data.addExtents(extent).setSize(data.getSize() + extent.getLength());
            request.setPreferGroup(
                meta.node.world.chance(0.7) ? Frames.group(extent.getBlock()) : 0);
            proceed(head, done);
          }
        });
  }

  private Machine anyMachine() {
    return meta.node.world.pick(machines.all());
  }

  private void keepBlocks() {
    List<Long> blocks = data.getExtentsList().stream().map(Extent::getBlock).toList();
    if (!closed) {
      if (!blocks.isEmpty()) {
        KeepBlocks kept = KeepBlocks.newBuilder().setWriter(id).addAllBlocks(blocks).build();
        meta.<KeptBlocks>call(
            (leader, reply) -> leader.keep(kept, reply),
            answer -> stranded = answer == null ? stranded : answer.getStrandedList());
      }
      meta.node.after(2 * SECOND, this::keepBlocks);
    }
  }
}
