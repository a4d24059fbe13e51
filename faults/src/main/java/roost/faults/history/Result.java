package roost.faults.history;

import java.io.IOException;
import roost.faults.history.Op.Outcome;
import roost.wire.RoostException;

/** How an operation ended. */
public record Result(Outcome outcome, String received, String detail) {
  public static final Result OK = ok("");

  public static Result ok(String received) {
    return new Result(Outcome.OK, received, "");
  }

  public static Result of(Outcome outcome, String detail) {
    return new Result(outcome, "", detail);
  }

  public static Result unless(boolean failed, String why) {
    return failed ? of(Outcome.FAILED, why) : OK;
  }

  public static Result of(IOException error) {
    if (!(error instanceof RoostException roost)) {
      return of(Outcome.FAILED, error.toString());
    }
    Outcome outcome =
        switch (roost.code()) {
          case NOT_FOUND -> Outcome.NOT_FOUND;
          case ALREADY_EXISTS -> Outcome.EXISTS;
          case UNAVAILABLE, UNREACHABLE, NOT_LEADER -> Outcome.REFUSED;
          case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
          default -> Outcome.FAILED;
        };
    return of(outcome, roost.code() + ": " + roost.getMessage());
  }

  public static Result ofExit(int code, String detail) {
    Outcome outcome =
        switch (code) {
          case 0 -> Outcome.OK;
          case 3 -> Outcome.NOT_FOUND;
          case 4 -> Outcome.EXISTS;
          case 5 -> Outcome.REFUSED;
          case 6 -> Outcome.UNKNOWN;
          default -> Outcome.FAILED;
        };
    return of(outcome, detail);
  }

  public boolean succeeded() {
    return outcome == Outcome.OK;
  }
}
