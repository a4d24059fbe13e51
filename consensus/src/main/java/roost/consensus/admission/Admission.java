package roost.consensus.admission;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import roost.wire.proto.MemberStatus;

/**
 * Decides what a member without a leader does, from what the members say of themselves.
 *
 * <p>A folder may be empty or old, and nothing in it tells. So every start is a new incarnation
 * that counts as dead: it takes entries, but neither its votes nor its acknowledgements count. It
 * becomes a voter by applying its own admission, an entry that the voters committed without it.
 * That entry follows all that an earlier incarnation acknowledged, and a candidate that an earlier
 * incarnation voted for lacks it, and so can't win.
 *
 * <p>Without a quorum of voters, a leader needs the vote of every member. Each checks the
 * candidate's log against its own, so the most up-to-date log goes on. Safety rests on that ballot
 * alone: the statuses read here may be stale.
 */
public final class Admission {
  private static final Comparator<MemberStatus> BEST_LOG_LAST =
      Comparator.<MemberStatus>comparingLong(member -> member.getLastEntry().getTerm())
          .thenComparingLong(member -> member.getLastEntry().getIndex())
          .thenComparing(MemberStatus::getName, Comparator.reverseOrder());

  private Admission() {}

  /** The next step. */
  public sealed interface Step {}

  /** Ask this leader for admission, unless already a voter. */
  public record Follow(String leader) implements Step {}

  /** The voters are a quorum, and will elect a leader as usual. */
  public record AwaitElection() implements Step {}

  /** The candidate stands, and needs the vote of each of these incarnations, by name. */
  public record Restart(String candidate, Map<String, Long> electorate) implements Step {}

  /** The best log's history and that of the rivals may each have entries that the other lacks. */
  public record AwaitChoice(String best, List<String> rivals) implements Step {
    public String reason() {
      return ("an operator to choose a history. The folders of %s and of %s went on separately, and"
              + " the nodes can't rule out that each history has saved files that the other lacks."
              + " If any node is down, start it first, which may settle this. Otherwise stop the"
              + " nodes of the history that you give up, move their folders aside, and start them"
              + " on empty ones")
          .formatted(best, String.join(", ", rivals));
    }
  }

  /**
   * Too few voters, and some members are away.
   *
   * @param foreign those of the absent that answered, but from a folder of another group
   * @param leader one of the absent whom another member follows, or empty
   * @param recoverable whether enough answered for a recovery
   */
  public record AwaitMembers(
      List<String> absent, List<String> foreign, String leader, boolean recoverable)
      implements Step {
    public boolean needOperator() {
      return recoverable && leader.isEmpty();
    }

    public String reason() {
      if (!leader.isEmpty()) {
        return "its link to " + leader + ", which leads";
      }
      String reason =
          String.join(", ", absent)
              + (recoverable
                  ? " to start, since any folder here may be out of date. If they are lost, run"
                      + " `roost meta recover`"
                  : " to answer. If they are running, this node is cut off from them");
      return foreign.isEmpty()
          ? reason
          : reason + ". Another cluster's folder is in use on " + String.join(", ", foreign);
    }
  }

  /**
   * Picks the step for one member.
   *
   * @param group the deciding member's group, or 0 if it has none yet
   * @param answers the statuses of the members that answered, the deciding one included
   * @param excused members that an operator has given up on
   */
  public static Step decide(
      Collection<String> members, long group, List<MemberStatus> answers, Set<String> excused) {
    Map<String, Long> electorate = new TreeMap<>();
    List<MemberStatus> present = new ArrayList<>();
    List<String> foreign = new ArrayList<>();
    for (MemberStatus member : answers) {
      if (!sameGroup(group, member.getGroup())) {
        foreign.add(member.getName());
      } else if (member.getFollows().equals(member.getName())) {
        return new Follow(member.getName());
      } else {
        present.add(member);
        electorate.put(member.getName(), member.getIncarnation());
      }
    }
    int quorum = quorum(members.size());
    if (present.stream().filter(MemberStatus::getVoter).count() >= quorum) {
      return new AwaitElection();
    }
    List<String> absent = members.stream().filter(name -> !electorate.containsKey(name)).toList();
    String leader =
        present.stream()
            .map(MemberStatus::getFollows)
            .filter(absent::contains)
            .findAny()
            .orElse("");
    if (present.size() < quorum || !excused.containsAll(absent) || !leader.isEmpty()) {
      return new AwaitMembers(absent, foreign, leader, present.size() >= quorum);
    }
    MemberStatus best = Collections.max(present, BEST_LOG_LAST);
    List<String> rivals =
        present.stream()
            .filter(member -> !mayFollow(member, best))
            .map(MemberStatus::getName)
            .sorted()
            .toList();
    return rivals.isEmpty()
        ? new Restart(best.getName(), electorate)
        : new AwaitChoice(best.getName(), rivals);
  }

  /** An absent member that has changes after a recovery's first entry keeps them, as a rival. */
  private static boolean mayFollow(MemberStatus member, MemberStatus best) {
    History logged = History.of(best.getLineage()).upTo(best.getLastEntry());
    History own = History.of(member.getLineage());
    History.Fate fate = own.fateUnder(logged, member.getLastEntry());
    return fate == History.Fate.CONTINUED
        || fate == History.Fate.GIVEN_UP
        || own.addsNothingTo(logged, member.getLastEntry());
  }

  public static int quorum(int members) {
    return members / 2 + 1;
  }

  /** Group 0, that of a new folder, fits any. */
  public static boolean sameGroup(long one, long other) {
    return one == 0 || other == 0 || one == other;
  }
}
