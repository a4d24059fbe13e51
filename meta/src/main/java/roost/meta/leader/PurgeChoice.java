package roost.meta.leader;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import roost.meta.repair.RoomNeeds;
import roost.meta.repair.RoomNeeds.Need;
import roost.meta.repair.Shortfall;
import roost.wire.proto.RemovedPart;

/**
 * Chooses the removals whose purge lets stuck repairs go on, by where their bytes lie. For each
 * repair it takes the oldest, none that the repair can do without, and none unless they are enough.
 */
final class PurgeChoice {
  private final RoomNeeds needs;
  private final SequencedSet<RemovedBytes> left;
  private final List<RemovedBytes> chosen = new ArrayList<>();
  private final Map<Integer, Long> trashByGroup = new HashMap<>();

  /** The room that the repairs which are provided for will take. */
  private final Map<String, Long> taken = new HashMap<>();

  private PurgeChoice(List<RemovedBytes> trash, RoomNeeds needs) {
    this.needs = needs;
    left = new LinkedHashSet<>(trash);
    for (RemovedBytes removal : trash) {
      for (int group : removal.groups()) {
        trashByGroup.merge(group, removal.returnedFrom(Set.of(group)), Long::sum);
      }
    }
  }

  /** {@code trash} has the oldest first. */
  static List<RemovedPart> of(List<RemovedBytes> trash, RoomNeeds needs) {
    PurgeChoice choice = new PurgeChoice(trash, needs);
    List<Need> inOrder = new ArrayList<>(needs.needs());
    inOrder.sort(
        Comparator.comparing(
            Need::shortfall,
            Comparator.comparingInt(Shortfall::copies).thenComparingLong(Shortfall::bytes)));
    Set<Integer> providedFor = new HashSet<>();
    for (Need need : inOrder) {
      int group = need.shortfall().group();
      if (!providedFor.contains(group) && choice.provideFor(need)) {
        providedFor.add(group);
      }
    }
    return choice.chosen.stream().map(removal -> removal.part).toList();
  }

  private boolean provideFor(Need need) {
    Balance balance = new Balance(need);
    chosen.forEach(balance::add);
    // A copy of nothing but trash is not worth any of it.
    if (left.stream().mapToLong(each -> each.storedIn(need.shortfall())).sum() >= balance.toCopy) {
      return false;
    }
    List<RemovedBytes> oldest = new ArrayList<>();
    for (Iterator<RemovedBytes> next = left.iterator(); !balance.fits(); ) {
      if (!next.hasNext()) {
        return false;
      }
      oldest.add(next.next());
      balance.add(oldest.getLast());
    }
    for (RemovedBytes removal : oldest.reversed()) {
      balance.subtract(removal);
      if (!balance.fits()) {
        balance.add(removal);
        chosen.add(removal);
        left.remove(removal);
      }
    }
    balance.takeRoom();
    return true;
  }

  private long roomOn(String worker) {
    return needs.place(worker).roomBytes() - taken.getOrDefault(worker, 0L);
  }

  private long roomWithoutAnyTrash(String worker) {
    return roomOn(worker)
        + needs.place(worker).groups().stream()
            .mapToLong(group -> trashByGroup.getOrDefault(group, 0L))
            .sum();
  }

  /** What one repair has to copy, and the room on its best workers, if some removals go. */
  private final class Balance {
    private final Shortfall shortfall;
    private final Map<String, Long> rooms = new LinkedHashMap<>();
    private long toCopy;

    Balance(Need need) {
      shortfall = need.shortfall();
      toCopy = shortfall.bytes();
      long extra = shortfall.hasLastCopy() ? needs.reserveBytes() : 0;
      need.workers().stream()
          .map(worker -> Map.entry(worker, roomWithoutAnyTrash(worker)))
          .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
          .limit(need.mostWorkers())
          .forEach(best -> rooms.put(best.getKey(), roomOn(best.getKey()) + extra));
    }

    void add(RemovedBytes removal) {
      change(removal, 1);
    }

    void subtract(RemovedBytes removal) {
      change(removal, -1);
    }

    private void change(RemovedBytes removal, int sign) {
      toCopy -= sign * removal.storedIn(shortfall);
      rooms.replaceAll(
          (worker, room) -> room + sign * removal.returnedFrom(needs.place(worker).groups()));
    }

    /** Blocks don't split, so each worker but one may leave almost a block's room unused. */
    boolean fits() {
      List<Long> largestFirst = rooms.values().stream().sorted(Comparator.reverseOrder()).toList();
      long onOthers =
          largestFirst.stream()
              .skip(1)
              .mapToLong(room -> Math.max(0, room - needs.blockBytes()))
              .sum();
      return !rooms.isEmpty() && largestFirst.getFirst() + onOthers >= toCopy;
    }

    void takeRoom() {
      rooms.forEach(
          (worker, room) -> {
            long part = Math.max(0, Math.min(room, toCopy));
            taken.merge(worker, part, Long::sum);
            toCopy -= part;
          });
    }
  }
}
