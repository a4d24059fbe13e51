package roost.cli.terminal;

import roost.wire.proto.ErrorCode;

/** The exit codes that the help lists. */
public final class ExitCodes {
  private ExitCodes() {}

  public static int of(ErrorCode code) {
    return switch (code) {
      case INVALID -> 2;
      case NOT_FOUND -> 3;
      case ALREADY_EXISTS -> 4;
      case UNAVAILABLE, UNREACHABLE, NOT_LEADER, DENIED -> 5;
      case OUTCOME_UNKNOWN -> 6;
      default -> 1;
    };
  }
}
