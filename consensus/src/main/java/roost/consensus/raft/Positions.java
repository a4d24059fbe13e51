package roost.consensus.raft;

import org.apache.ratis.server.protocol.TermIndex;
import roost.wire.proto.LogPosition;

/** Converts between Ratis's log positions and ours. */
final class Positions {
  private Positions() {}

  static LogPosition toWire(TermIndex position) {
    return LogPosition.newBuilder()
        .setTerm(position.getTerm())
        .setIndex(position.getIndex())
        .build();
  }

  static TermIndex fromWire(LogPosition position) {
    return TermIndex.valueOf(position.getTerm(), position.getIndex());
  }
}
