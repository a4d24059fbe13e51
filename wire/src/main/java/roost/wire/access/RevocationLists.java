package roost.wire.access;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import roost.wire.proto.EndedRight;
import roost.wire.proto.Revocations;

/**
 * Compares lists of what was ended, which may be of two histories of the metadata. The order in
 * which they arrive doesn't matter. See journal/what-a-restore-turns-back.md.
 */
public final class RevocationLists {
  /** From this format on, a list shows what it lacks even if its index is the higher one. */
  public static final int COMPARABLE_SINCE_FORMAT = 8;

  /** Each revocation sends them to every worker. */
  public static final int MOST_ENDED = 200;

  private static final int SERIALS_SINCE_FORMAT = 7;

  private RevocationLists() {}

  /** A list as workers remember it. */
  public static Revocations inFormat(Revocations list, int activeFormat) {
    return activeFormat >= COMPARABLE_SINCE_FORMAT
        ? list.toBuilder().setFormat(activeFormat).build()
        : list;
  }

  /** A format that is known to have been active when the list was made, or 0. */
  public static int formatOf(Revocations list) {
    return Math.max(list.getFormat(), list.getSerialsCount() > 0 ? SERIALS_SINCE_FORMAT : 0);
  }

  /** What one list has ended, and the other neither has nor has undone since. */
  public static Revocations lost(Revocations remembered, Revocations logged) {
    Revocations.Builder lost =
        Revocations.newBuilder()
            .addAllEnded(lost(endedBeside(remembered, logged), logged.getEndedList()));
    boolean turnedBack = remembered.getFormat() > logged.getFormat();
    if (turnedBack) {
      lost.setFormat(remembered.getFormat());
    }
    remembered.getWithdrawnList().stream()
        .filter(analyst -> !logged.getWithdrawnList().contains(analyst))
        .filter(analyst -> turnedBack || remembered.getIndex() > lastReadmission(analyst, logged))
        .forEach(lost::addWithdrawn);
    remembered
        .getSerialsMap()
        .forEach(
            (analyst, serial) -> {
              if (serial > logged.getSerialsOrDefault(analyst, 0)) {
                lost.putSerials(analyst, serial);
              }
            });
    return lost.build();
  }

  /** Those that the log lacks, though they are not too old for it. */
  public static List<EndedRight> lost(List<EndedRight> remembered, List<EndedRight> logged) {
    Set<EndedRight> known = new HashSet<>(logged);
    long forgotten = logged.size() < MOST_ENDED ? 0 : logged.get(0).getIndex();
    return remembered.stream()
        .filter(each -> each.getIndex() > forgotten && !known.contains(each))
        .toList();
  }

  /**
   * What a recovery lost in an earlier format was the admin's to repeat, and may have been given
   * again since. So a list's entries count only until that upgrade is finished.
   */
  private static List<EndedRight> endedBeside(Revocations list, Revocations other) {
    boolean outdated =
        list.getFormat() < COMPARABLE_SINCE_FORMAT && other.getFormat() >= COMPARABLE_SINCE_FORMAT;
    return outdated ? List.of() : list.getEndedList();
  }

  /** The latest index at which she may have been readmitted. */
  private static long lastReadmission(String analyst, Revocations list) {
    return list.getReadmittedOrDefault(
        analyst, list.hasReadmittedSince() ? list.getReadmittedSince() : list.getIndex());
  }

  /** The later list, with what it lacks of the earlier one. */
  public static Revocations union(Revocations one, Revocations other) {
    Revocations later = other.getIndex() > one.getIndex() ? other : one;
    Revocations earlier = other.getIndex() > one.getIndex() ? one : other;
    List<EndedRight> ended = endedBeside(later, earlier);
    return later.toBuilder()
        .mergeFrom(lost(earlier, later))
        .clearEnded()
        .addAllEnded(latest(ended, lost(endedBeside(earlier, later), ended)))
        .build();
  }

  /** As many as a list holds, the oldest first. */
  public static List<EndedRight> latest(List<EndedRight> some, List<EndedRight> more) {
    return Stream.concat(some.stream(), more.stream())
        .sorted(Comparator.comparingLong(EndedRight::getIndex))
        .skip(Math.max(0, some.size() + more.size() - MOST_ENDED))
        .toList();
  }
}
