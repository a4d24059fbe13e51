package roost.consensus.notary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import roost.consensus.admission.History;
import roost.wire.proto.Attestation;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.NotaryInfo;
import roost.wire.proto.Panel;

/**
 * Every order in which one entry is copied, attested and committed, while nodes restart or forget,
 * and four members ask the notaries and vote. The fifth may be the leader, and still at work.
 */
class RaceSearchTest {
  private static final String NOTARIES =
      "pqrs".substring(0, Integer.getInteger("roost.search.notaries", 3));
  private static final Panel PANEL = Search.panel(NOTARIES, 2);
  private static final int MEMBERS = 5;
  private static final int LEADER = 0;

  // What a member or a notary has.
  private static final int HAS_ENTRY = 1;
  private static final int FAULTY = 2;

  // Of a member.
  private static final int RESTARTED = 4;
  private static final int PRESENT = 8;
  private static final int VOTED = 16;
  private static final int COUNTED = 512;

  // What the leader has heard of either.
  private static final int HEARD = 32;
  private static final int HEARD_AS_VOTER = 64;
  private static final int HEARD_AGAIN = 128;

  /**
   * Of a notary: it has told the candidate that it knows of no more. Other answers stop a start.
   */
  private static final int CLEARED = 256;

  enum Rule {
    WHOLE,
    THREE_MEMBERS_SUFFICE,
    ONE_NOTARY_SUFFICES,
    NO_SECOND_ANSWER,
    ANSWERS_OUTLAST_A_RESTART,
    NOTARIES_BESIDE_MEMBERS,
    THREE_FAULTS
  }

  @Test
  void noOrderLosesACommittedEntry() {
    Search<State> search = search(Rule.WHOLE, State::loses);

    assertThat(search.found()).isEmpty();
    assertThat(search.states()).isGreaterThan(10_000);
  }

  @Test
  void yetThreeCommitAndFourStart() {
    assertThat(search(Rule.WHOLE, state -> state.committed && state.count(HEARD) == 2).found())
        .isPresent();
    assertThat(search(Rule.WHOLE, state -> state.started() && state.count(FAULTY) == 2).found())
        .isPresent();
  }

  @ParameterizedTest
  @EnumSource(names = "WHOLE", mode = EnumSource.Mode.EXCLUDE)
  void aWeakerRuleLosesOne(Rule rule) {
    assertThat(search(rule, State::loses).found()).isPresent();
  }

  private static Search<State> search(Rule rule, Predicate<State> goal) {
    State start = new State(rule, new int[MEMBERS + NOTARIES.length()]).with(LEADER, HAS_ENTRY, 0);
    return Search.of(start, State::steps, State::key, goal);
  }

  private static final class State {
    private final Rule rule;
    private final int[] nodes;

    /** The leader's {@link Release} can't be copied, so it is told all of these again. */
    private List<Consumer<Release>> heard = List.of();

    private int round;
    private boolean committed;

    State(Rule rule, int[] nodes) {
      this.rule = rule;
      this.nodes = nodes;
    }

    /** Leaves out what can only hinder a loss, such as a copy of which the leader never hears. */
    List<State> steps() {
      List<State> next = new ArrayList<>();
      boolean proven = count(PRESENT) > 0 && isProven();
      for (int member = 0; member < MEMBERS; member++) {
        if (member != LEADER && nodes[member] == 0 && count(RESTARTED) == 0) {
          next.add(restart(member));
        }
        if (member != LEADER && !is(member, VOTED)) {
          next.add(acknowledge(member));
        }
        if (count(PRESENT) == 0) {
          next.add(surveyWithout(member));
        }
        // Only a candidate that lacks the entry can lose it.
        if (is(member, PRESENT) && !is(member, HAS_ENTRY) && proven) {
          next.add(with(member, VOTED | COUNTED, 0));
        }
      }
      for (int notary = MEMBERS; notary < nodes.length; notary++) {
        NotaryInfo info = PANEL.getNotaries(notary - MEMBERS);
        if (!is(notary, HAS_ENTRY)) {
          next.add(
              with(notary, HAS_ENTRY | HEARD, 0).tellLeader(release -> release.attested(info, 1)));
        }
        if (count(PRESENT) > 0 && !is(notary, HAS_ENTRY)) {
          next.add(with(notary, CLEARED, 0));
        }
      }
      long faults = Arrays.stream(nodes).filter(node -> (node & FAULTY) != 0).count();
      for (int node = 0; node < nodes.length; node++) {
        if (is(node, HAS_ENTRY | VOTED)
            && !is(node, FAULTY)
            && faults < (rule == Rule.THREE_FAULTS ? 3 : 2)) {
          next.add(forget(node));
        }
      }
      return next;
    }

    private State acknowledge(int member) {
      boolean voter = !is(member, RESTARTED);
      int how = HAS_ENTRY | HEARD | (voter ? HEARD_AS_VOTER : 0) | (round > 0 ? HEARD_AGAIN : 0);
      var holding = new Release.Holding(1, rule == Rule.NO_SECOND_ANSWER ? 1 : round, voter);
      State next = with(member, how, HEARD_AS_VOTER);
      boolean repeats = rule != Rule.NO_SECOND_ANSWER && next.nodes[member] == nodes[member];
      return repeats ? this : next.tellLeader(release -> release.held("m" + member, holding));
    }

    private State forget(int node) {
      State next = with(node, FAULTY, HAS_ENTRY | VOTED);
      if (rule == Rule.NOTARIES_BESIDE_MEMBERS && node != LEADER && node <= NOTARIES.length()) {
        next = next.with(MEMBERS + node - 1, 0, HAS_ENTRY);
      }
      return node < MEMBERS ? next.restart(node) : next;
    }

    /** A ballot is of one set of processes. */
    private State restart(int member) {
      State next = with(member, RESTARTED, 0);
      if (is(member, PRESENT) && !is(member, COUNTED)) {
        int ended = PRESENT | COUNTED | (rule == Rule.ANSWERS_OUTLAST_A_RESTART ? 0 : CLEARED);
        Arrays.setAll(next.nodes, node -> next.nodes[node] & ~ended);
      }
      return next;
    }

    private State surveyWithout(int absent) {
      State next = this;
      for (int member = 0; member < MEMBERS; member++) {
        next = next.with(member, member == absent ? 0 : PRESENT, 0);
      }
      return next;
    }

    private State tellLeader(Consumer<Release> news) {
      if (!is(LEADER, RESTARTED) && !committed) {
        heard = Stream.concat(heard.stream(), Stream.of(news)).toList();
        round = 0;
        Release release = new Release(3, 0, () -> ++round);
        release.seat(
            switch (rule) {
              case THREE_MEMBERS_SUFFICE -> Panel.getDefaultInstance();
              case ONE_NOTARY_SUFFICES -> Search.panel(NOTARIES, 1);
              default -> PANEL;
            });
        heard.forEach(each -> each.accept(release));
        committed = release.limit() == 1;
      }
      return this;
    }

    private boolean isProven() {
      LogPosition before = Search.position(1, 0);
      Map<String, Attestation> answers = new HashMap<>();
      for (int notary = MEMBERS; notary < nodes.length; notary++) {
        if (is(notary, CLEARED)) {
          answers.put(
              PANEL.getNotaries(notary - MEMBERS).getName(), History.UNMARKED.attest(before));
        }
      }
      MemberStatus.Builder best = MemberStatus.newBuilder().setLastEntry(before);
      best.getSeatingBuilder().setSitting(PANEL);
      return ReleasedProof.doubt(best.build(), answers).isEmpty();
    }

    boolean started() {
      return count(COUNTED) == MEMBERS - 1;
    }

    boolean loses() {
      return committed && started();
    }

    /** Followers are interchangeable, and so are notaries. */
    List<Object> key() {
      int[] sorted = nodes.clone();
      if (committed || is(LEADER, RESTARTED)) {
        Arrays.setAll(sorted, node -> nodes[node] & ~(HEARD | HEARD_AS_VOTER | HEARD_AGAIN));
      }
      Arrays.sort(sorted, 1, MEMBERS);
      Arrays.sort(sorted, MEMBERS, sorted.length);
      return List.of(new String(sorted, 0, sorted.length), round, committed);
    }

    private boolean is(int node, int flag) {
      return (nodes[node] & flag) != 0;
    }

    int count(int flag) {
      int members = 0;
      for (int member = 0; member < MEMBERS; member++) {
        members += is(member, flag) ? 1 : 0;
      }
      return members;
    }

    private State with(int node, int set, int cleared) {
      State next = new State(rule, nodes.clone());
      next.nodes[node] = (nodes[node] & ~cleared) | set;
      next.heard = heard;
      next.round = round;
      next.committed = committed;
      return next;
    }

    @Override
    public String toString() {
      return Arrays.toString(nodes);
    }
  }
}
