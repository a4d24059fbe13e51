package roost.meta.rules;

import java.util.List;
import roost.wire.access.RevocationLists;
import roost.wire.proto.EndedRight;

/**
 * What a command has done to others' rights. If any may have ended, so do the guests' shares and
 * the jobs that rested on them, and the workers check their readers again.
 */
public sealed interface RightsChange {
  RightsChange NONE = new None();

  record None() implements RightsChange {}

  /** An entry has come to another path, where other shares apply. */
  record Moved(String to, boolean endedAShare) implements RightsChange {}

  /**
   * Somebody may have fewer rights, or a withdrawal is undone.
   *
   * @param remembered what the workers keep, so that a restored backup can end it again
   */
  record Ended(Notice notice, List<EndedRight> remembered) implements RightsChange {}

  /** How the nodes learn of it. */
  enum Notice {
    /** Each checks again what it has allowed so far. */
    NEW_INDEX,
    /** Only the workers check their readers. */
    AS_A_MOVE,
    /** They know it already, from changes that were lost. */
    NONE
  }

  static RightsChange ended(Notice notice) {
    return new Ended(notice, List.of());
  }

  /** For what a worker remembers from changes that were lost. */
  static RightsChange endedAgain(int format) {
    // In earlier formats, a new index would hide the lists of workers that have yet to report.
    return ended(
        format >= RevocationLists.COMPARABLE_SINCE_FORMAT ? Notice.NEW_INDEX : Notice.NONE);
  }

  /** These analysts and groups have lost {@code right}, which lacks only their names. */
  static RightsChange endedFor(List<String> names, EndedRight.Builder right) {
    return names.isEmpty()
        ? NONE
        : new Ended(
            Notice.NEW_INDEX, names.stream().map(who -> right.setWho(who).build()).toList());
  }
}
