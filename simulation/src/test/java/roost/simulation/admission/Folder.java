package roost.simulation.admission;

import java.util.ArrayList;
import java.util.List;
import roost.wire.proto.LogPosition;

/** What a member has synced. A fault may put back an earlier copy. */
final class Folder {
  /** {@code id} tells apart entries that two leaders might log at one place. */
  record Logged(long term, long id) {}

  final List<Logged> log = new ArrayList<>();
  long term;
  String votedFor = "";

  Folder copy() {
    Folder copy = new Folder();
    copy.restore(this);
    return copy;
  }

  void restore(Folder backup) {
    log.clear();
    log.addAll(backup.log);
    term = backup.term;
    votedFor = backup.votedFor;
  }

  /** The term of the last of the first {@code length} entries. */
  long termAt(int length) {
    return length == 0 ? 0 : log.get(length - 1).term;
  }

  LogPosition last() {
    return LogPosition.newBuilder().setTerm(termAt(log.size())).setIndex(log.size() - 1).build();
  }

  boolean isAheadOf(LogPosition other) {
    LogPosition own = last();
    return own.getTerm() != other.getTerm()
        ? own.getTerm() > other.getTerm()
        : own.getIndex() > other.getIndex();
  }
}
