package roost.meta.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Copies;
import roost.meta.liveness.CopyCounts;
import roost.meta.liveness.Roster;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;

/**
 * Which members of a group are to fetch each block that has too few copies. Members without room
 * for the whole group would otherwise all fill up with the same blocks. It doesn't change once
 * made.
 */
public final class Deal {
  public static final Deal NONE = new Deal(_ -> List.of());

  private final LongFunction<List<String>> takers;

  private Deal(LongFunction<List<String>> takers) {
    this.takers = takers;
  }

  public static Deal of(GroupRecord group, Roster roster, Copies copies) {
    CopyCounts counts = copies.counts(group);
    String joiner = group.getJoining();
    if (!joiner.isEmpty() && roster.isWorking(joiner) && !roster.serves(joiner, group)) {
      // It reports what it has got only after it has tried every block.
      return new Deal(block -> counts.of(block) < Frames.COPIES ? List.of(joiner) : List.of());
    }
    List<Hand> hands =
        Topology.members(group).stream()
            .filter(name -> roster.serves(name, group))
            .sorted(
                Comparator.comparing((String name) -> roster.cutOff().contains(name))
                    .thenComparing(name -> roster.lacksRoomForRest(name, group)))
            .map(name -> new Hand(name, group, roster))
            .toList();
    List<Long> fewestFirst =
        counts
            .lacked()
            .filter(block -> counts.of(block) > 0)
            .sorted(Comparator.comparingInt(counts::of).thenComparing(Comparator.naturalOrder()))
            .toList();
    Map<Long, List<String>> dealt = new HashMap<>();
    for (int copy = 2; copy <= Frames.COPIES; copy++) {
      for (long block : fewestFirst) {
        List<String> takers = dealt.computeIfAbsent(block, _ -> new ArrayList<>());
        for (Hand hand : hands) {
          if (counts.of(block) + takers.size() < copy && hand.take(block, copy == 2)) {
            takers.add(hand.name);
          }
        }
      }
    }
    return new Deal(block -> dealt.getOrDefault(block, List.of()));
  }

  public List<String> takersOf(long block) {
    return takers.apply(block);
  }

  /** What one member still lacks, and the room that it has left. */
  private static final class Hand {
    final String name;
    private final Roster roster;
    private final Map<Long, Long> lacking;
    private long takenBytes;

    Hand(String name, GroupRecord group, Roster roster) {
      this.name = name;
      this.roster = roster;
      lacking = new HashMap<>(roster.damagedSizes(name, group));
    }

    boolean take(long block, boolean lastCopy) {
      Long bytes = lacking.get(block);
      if (bytes == null || takenBytes + bytes > roster.space.repairRoom(name, lastCopy)) {
        return false;
      }
      lacking.remove(block);
      takenBytes += bytes;
      return true;
    }
  }
}
