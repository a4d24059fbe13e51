package roost.consensus.notary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import roost.consensus.admission.History;
import roost.wire.Attestations;
import roost.wire.proto.Attestation;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.Panel;
import roost.wire.proto.Seating;

/**
 * Every way in which three leaders in turn change the panel, and leave entries uncommitted. In each
 * state the power is cut, one member stays away, and two come back with any log that there ever
 * was.
 */
class PanelSearchTest {
  private static final int MOST_TERMS = 3;
  private static final int MOST_ENTRIES = Integer.getInteger("roost.search.entries", 4);
  private static final List<Panel> PANELS =
      List.of(
          Search.panel("p", 1),
          Search.panel("q", 1),
          Search.panel("r", 1),
          Panel.getDefaultInstance());

  enum Rule {
    WHOLE,
    NO_INCOMING_ENTRY,
    NO_OUTGOING_ENTRY,
    A_CHANGE_MAY_TURN_ELSEWHERE,
    NO_WAIT_FOR_THE_LAST_SEATING,
    // The release had both of these, which is why four no longer start by themselves.
    AN_OPERATOR_MAY_DISMISS_THE_PANEL,
    THREE_MAY_RECOVER_FROM_OLD_FOLDERS
  }

  @Test
  void noChangeOfPanelsLosesACommittedEntry() {
    Search<State> search = search(Rule.WHOLE);

    assertThat(search.found()).isEmpty();
    assertThat(search.states()).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @EnumSource(names = "WHOLE", mode = EnumSource.Mode.EXCLUDE)
  void aWeakerRuleLosesOne(Rule rule) {
    assertThat(search(rule).found()).isPresent();
  }

  private static Search<State> search(Rule rule) {
    Entry first = new Entry(null, 1, Seating.newBuilder().setSitting(PANELS.getFirst()).build());
    State start =
        new State(
            List.of(first),
            Collections.nCopies(4, first),
            first,
            Map.of("p", first, "q", first, "r", first));
    return Search.of(start, state -> state.steps(rule), state -> state, State::loses);
  }

  /** It stands for the log that ends with it. Equal logs are one object. */
  private static final class Entry {
    static final Comparator<Entry> ORDER =
        Comparator.comparing(entry -> entry.position, Attestations.ORDER);

    final @Nullable Entry previous;
    final LogPosition position;
    final Seating seating;
    private final Map<List<Object>, Entry> successors = new HashMap<>();

    Entry(@Nullable Entry previous, long term, Seating seating) {
      this.previous = previous;
      this.seating = seating;
      position = Search.position(term, previous == null ? 0 : previous.position.getIndex() + 1);
    }

    Entry then(long term, Seating next) {
      return successors.computeIfAbsent(List.of(term, next), _ -> new Entry(this, term, next));
    }

    boolean contains(Entry other) {
      return equals(other) || (previous != null && previous.contains(other));
    }

    Entry lastSeating() {
      return previous != null && previous.seating.equals(seating) ? previous.lastSeating() : this;
    }
  }

  /**
   * One moment.
   *
   * @param logged all entries so far. The last ends the leader's log
   * @param followers their logs, the worst first
   */
  private record State(
      List<Entry> logged, List<Entry> followers, Entry committed, Map<String, Entry> notaries) {
    List<State> steps(Rule rule) {
      List<State> next = new ArrayList<>();
      Entry last = logged.getLast();
      long term = last.position.getTerm();
      boolean room = logged.size() <= MOST_ENTRIES;
      for (int follower = 0; follower < followers.size(); follower++) {
        Entry own = followers.get(follower);
        for (Entry sent = last; sent != null && !own.contains(sent); sent = sent.previous) {
          next.add(new State(logged, replace(follower, sent), committed, notaries));
        }
        if (room && term < MOST_TERMS && follower >= 2) {
          next.add(
              new State(logged, replace(follower, last), committed, notaries)
                  .log(own.then(term + 1, own.seating)));
        }
      }
      if (room) {
        next.add(log(last.then(term, last.seating)));
        seatingsAfter(last, rule).forEach(seating -> next.add(log(last.then(term, seating))));
      }
      if (room && rule == Rule.AN_OPERATOR_MAY_DISMISS_THE_PANEL) {
        next.add(log(last.then(term, Seating.getDefaultInstance())));
      }
      if (room && rule == Rule.THREE_MAY_RECOVER_FROM_OLD_FOLDERS) {
        // What the recovery itself gives up is no loss.
        Entry old = logged.getFirst();
        List<Entry> logs = List.of(old, old, followers.get(2), followers.get(3));
        next.add(new State(logged, logs, old, notaries).log(old.then(term + 1, old.seating)));
      }
      Entry onThree = followers.get(2);
      if (onThree.position.getTerm() == term && !committed.contains(onThree)) {
        // A commit may be under way when a seating is logged, and a panel sits just before that.
        next.add(attest(onThree, onThree.seating));
        next.add(attest(onThree, last.seating));
        seatingsAfter(last, rule).forEach(seating -> next.add(attest(onThree, seating)));
      }
      Entry onFour = followers.get(1);
      if (onFour.position.getTerm() == term && !committed.contains(onFour)) {
        next.add(new State(logged, followers, onFour, notaries));
      }
      return next;
    }

    private Stream<Seating> seatingsAfter(Entry last, Rule rule) {
      if (rule != Rule.NO_WAIT_FOR_THE_LAST_SEATING && !committed.contains(last.lastSeating())) {
        return Stream.empty();
      }
      Stream<Seating> from =
          rule == Rule.A_CHANGE_MAY_TURN_ELSEWHERE
              ? Stream.of(last.seating, last.seating.toBuilder().clearIncoming().build())
              : Stream.of(last.seating);
      return from.flatMap(
              seating -> PANELS.stream().flatMap(wanted -> Panels.next(seating, wanted).stream()))
          .map(
              next ->
                  isSkipped(next, rule)
                      ? Panels.next(next, next.getSitting()).orElseThrow()
                      : next);
    }

    private static boolean isSkipped(Seating seating, Rule rule) {
      return (rule == Rule.NO_INCOMING_ENTRY && seating.hasIncoming())
          || (rule == Rule.NO_OUTGOING_ENTRY && seating.hasOutgoing());
    }

    private State attest(Entry entry, Seating seating) {
      Map<String, Entry> told = new HashMap<>(notaries);
      seating.getSitting().getNotariesList().forEach(notary -> told.put(notary.getName(), entry));
      return new State(logged, followers, entry, Map.copyOf(told));
    }

    private State log(Entry entry) {
      return new State(
          Stream.concat(logged.stream(), Stream.of(entry)).toList(),
          followers,
          committed,
          notaries);
    }

    private List<Entry> replace(int follower, Entry log) {
      List<Entry> logs = new ArrayList<>(followers);
      logs.set(follower, log);
      logs.sort(Entry.ORDER);
      return logs;
    }

    /** The best log of four is no worse than those of the two members that forgot nothing. */
    boolean loses() {
      return logged.stream()
          .filter(
              best -> Entry.ORDER.compare(best, followers.get(1)) >= 0 && !best.contains(committed))
          .anyMatch(this::isProven);
    }

    private boolean isProven(Entry best) {
      Map<String, Attestation> answers = new HashMap<>();
      notaries.forEach((name, entry) -> answers.put(name, History.UNMARKED.attest(entry.position)));
      MemberStatus status =
          MemberStatus.newBuilder().setLastEntry(best.position).setSeating(best.seating).build();
      return ReleasedProof.doubt(status, answers).isEmpty();
    }
  }
}
