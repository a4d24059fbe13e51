package roost.store.write;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.wire.Frames;
import roost.wire.proto.OpenedBlock;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteRequest;

/**
 * The blocks that a head has open, each lent to one session at a time. Does no I/O. Thread-safe.
 *
 * <p>Sessions stay in one group until it has taken a megabyte, so that small files lie side by
 * side. Then the group that has waited longest gets its turn, so that groups fill evenly: tasks are
 * cut by group. A small write opens no block for that. A retired block is simply forgotten, and the
 * metadata service seals it.
 */
public final class OpenBlocks {
  static final long TURN_BYTES = 1 << 20;
  static final Duration IDLE_HEAD = Duration.ofSeconds(10);

  /** A busy head on a slow disk takes longer than {@link #IDLE_HEAD} to go round its groups. */
  static final Duration IDLE_BLOCK = Duration.ofSeconds(60);

  /** Space in a block comes back only once it is sealed, so a trickle must not keep it open. */
  static final Duration LIFETIME = Duration.ofMinutes(10);

  private static final int LONGEST_ROTATION = 32;

  private static final class Block {
    final OpenedBlock opened;
    final long openedAt;
    long end;
    long returnedAt;
    boolean lent = true;
    boolean doomed;

    Block(OpenedBlock opened, long now) {
      this.opened = opened;
      this.openedAt = now;
    }

    int group() {
      return Frames.group(opened.getBlock());
    }

    boolean includesAny(List<String> workers) {
      return !Collections.disjoint(
          opened.getPipelineList().stream().map(WorkerInfo::getName).toList(), workers);
    }
  }

  /** When a group's last turn ended, counted in turns, and the bytes of its next turn so far. */
  private record Turn(long ended, long bytes) {}

  private static final Turn FIRST_TURN = new Turn(0, 0);

  private final Map<Long, Block> blocks = new LinkedHashMap<>();
  private final Map<Integer, Turn> turns = new HashMap<>();
  private long turnsEnded;
  private long lastReturn;
  private boolean hasEveryGroup;

  /** Lends a block, or returns null if the session should {@link #add} a new one. */
  public synchronized @Nullable WriteGrant lend(WriteRequest request) {
    retireSealed(request.getSealedBlocksList());
    int preferred = request.getPreferGroup();
    Block best =
        blocks.values().stream()
            .filter(block -> !block.lent && !block.includesAny(request.getAvoidList()))
            .filter(block -> preferred == 0 || block.group() == preferred)
            .min(Comparator.comparingLong(block -> turn(block).ended()))
            .orElse(null);
    boolean rotates = preferred == 0 && !request.getSmall();
    if (best == null || (rotates && turn(best).ended() > 0 && mayLackAGroup())) {
      return null;
    }
    best.lent = true;
    return grant(best);
  }

  /** Takes in a new block, lent to the session that asked for it. */
  public synchronized WriteGrant add(OpenedBlock opened, WriteRequest request, long now) {
    Block added = new Block(opened, now);
    // The metadata service goes round the head's groups, so a repeat means that we have them all.
    if (request.getPreferGroup() == 0) {
      hasEveryGroup = blocks.values().stream().anyMatch(block -> block.group() == added.group());
    }
    blocks.put(opened.getBlock(), added);
    return grant(added);
  }

  /** Ends a clean session, which left the block at {@code end}. */
  public synchronized void giveBack(WriteGrant grant, long end, long now) {
    Block block = blocks.get(grant.getBlock());
    if (block == null) {
      throw new IllegalStateException(Frames.blockName(grant.getBlock()) + " was not lent");
    }
    Turn turn = turn(block);
    long bytes = turn.bytes() + end - grant.getOffset();
    turns.put(
        block.group(),
        bytes < TURN_BYTES ? new Turn(turn.ended(), bytes) : new Turn(++turnsEnded, 0));
    block.end = end;
    block.lent = false;
    block.returnedAt = now;
    lastReturn = now;
    if (block.doomed || grant.getCapacity() - end < Frames.FULL_BYTES) {
      retire(block::equals);
    }
  }

  /** Ends a session that failed, and retires the other blocks that its culprits would break. */
  public synchronized void fail(WriteGrant grant, List<String> culprits) {
    blocks.remove(grant.getBlock());
    hasEveryGroup = false;
    retire(block -> block.includesAny(culprits));
  }

  public synchronized void retireSealed(List<Long> sealed) {
    retire(block -> sealed.contains(block.opened.getBlock()));
  }

  public synchronized void retireIdle(long now) {
    boolean headIdle =
        now - lastReturn > IDLE_HEAD.toNanos()
            && blocks.values().stream().noneMatch(block -> block.lent);
    retire(
        block ->
            headIdle
                || now - block.openedAt > LIFETIME.toNanos()
                || (!block.lent && now - block.returnedAt > IDLE_BLOCK.toNanos()));
  }

  public synchronized List<Long> ids() {
    return List.copyOf(blocks.keySet());
  }

  /** A block that is lent goes when it comes back. */
  private void retire(Predicate<Block> unwanted) {
    blocks.values().stream().filter(unwanted).forEach(block -> block.doomed = true);
    if (blocks.values().removeIf(block -> block.doomed && !block.lent)) {
      hasEveryGroup = false;
    }
  }

  private boolean mayLackAGroup() {
    return !hasEveryGroup && blocks.size() < LONGEST_ROTATION;
  }

  private Turn turn(Block block) {
    return turns.getOrDefault(block.group(), FIRST_TURN);
  }

  private static WriteGrant grant(Block block) {
    return WriteGrant.newBuilder()
        .setBlock(block.opened.getBlock())
        .setOffset(block.end)
        .setCapacity(block.opened.getCapacity())
        .addAllPipeline(block.opened.getPipelineList())
        .build();
  }
}
