package roost.scan.joined;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import roost.api.BadInputException;

/**
 * Settles the {@link People.Doubt doubts}. One person can't have a variant twice, so two names that
 * meet at a variant are two people. Immutable.
 */
final class Meetings {
  /** The lists that have each of the two. Many doubts come to the same question. */
  private record Question(BitSet one, BitSet other) {}

  private final People people;
  private final List<Map.Entry<Question, People.Doubt>> questions;

  /**
   * @param chosen the rows that are written. Two that are left out need no answer
   */
  Meetings(People people, BitSet chosen) {
    this.people = people;
    Map<Integer, BitSet> listsByRow = new HashMap<>();
    for (People.Doubt doubt : people.doubts()) {
      listsByRow.put(doubt.row(), new BitSet());
      listsByRow.put(doubt.other(), new BitSet());
    }
    for (int list = 0; !listsByRow.isEmpty() && list < people.lists(); list++) {
      for (int row : people.rowsOf(list)) {
        BitSet lists = listsByRow.get(row);
        if (lists != null) {
          lists.set(list);
        }
      }
    }
    Map<Question, People.Doubt> distinct = new LinkedHashMap<>();
    for (People.Doubt doubt : people.doubts()) {
      BitSet one = listsByRow.get(doubt.row());
      BitSet other = listsByRow.get(doubt.other());
      if (one != null && other != null && (chosen.get(doubt.row()) || chosen.get(doubt.other()))) {
        distinct.putIfAbsent(new Question(one, other), doubt);
      }
    }
    questions = new ArrayList<>(distinct.entrySet());
  }

  /** Marks the questions that a variant of these lists settles. */
  void note(BitSet lists, BitSet settled) {
    for (int i = settled.nextClearBit(0); i < questions.size(); i = settled.nextClearBit(i + 1)) {
      Question question = questions.get(i).getKey();
      settled.set(i, lists.intersects(question.one()) && lists.intersects(question.other()));
    }
  }

  void refuseUnsettled(BitSet settled) throws BadInputException {
    int open = settled.nextClearBit(0);
    if (open < questions.size()) {
      throw people.unclear(questions.get(open).getValue());
    }
  }
}
