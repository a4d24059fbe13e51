package roost.runner.attempt;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.wire.RoostException;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.ErrorCode;

/** Decides who is to blame for a failed attempt, which decides whether it is tried again. */
final class Verdict {
  private static final int MOST_MESSAGE_CHARS = 8000;
  private static final int MOST_CAUSES = 20;

  private Verdict() {}

  /**
   * A cluster fault outranks the rest, since it may be what made the input look bad.
   *
   * @param place what the task was reading, or empty
   */
  static AttemptFailure of(Throwable error, @Nullable IOException clusterFault, String place) {
    if (clusterFault != null) {
      Blame blame =
          switch (clusterFault instanceof RoostException e ? e.code() : ErrorCode.INTERNAL) {
            // What the cluster calls invalid, it would refuse for ever.
            case INVALID -> Blame.TASK;
            default -> lacksSpace(clusterFault) ? Blame.SPACE : Blame.CLUSTER;
          };
      return failure(blame, describe(clusterFault));
    }
    BadInputException badInput = find(error, BadInputException.class);
    if (badInput != null) {
      return failure(Blame.INPUT, String.valueOf(badInput.getMessage()));
    }
    return failure(
        Blame.TASK, describe(error) + (place.isEmpty() ? "" : "\nIt was reading " + place));
  }

  private static boolean lacksSpace(Throwable fault) {
    RoostException known = find(fault, RoostException.class);
    return known != null
        && (known.code() == ErrorCode.NO_SPACE
            || (known.getCause() != null && lacksSpace(known.getCause())));
  }

  static AttemptFailure failure(Blame blame, String message) {
    return AttemptFailure.newBuilder()
        .setBlame(blame)
        .setMessage(LogTail.shorten(message, MOST_MESSAGE_CHARS))
        .build();
  }

  static <T extends Throwable> @Nullable T find(Throwable error, Class<T> type) {
    Throwable cause = error;
    for (int depth = 0; cause != null && depth < MOST_CAUSES; depth++) {
      if (type.isInstance(cause)) {
        return type.cast(cause);
      }
      cause = cause.getCause();
    }
    return null;
  }

  /** Whether the message is all that there is to say: a plain IOException's is meant for people. */
  static boolean speaksForItself(Throwable error) {
    return error.getClass() == IOException.class
        && error.getMessage() != null
        && error.getCause() == null;
  }

  private static String describe(Throwable error) {
    Throwable shown = error instanceof UncheckedIOException wrapper ? wrapper.getCause() : error;
    return shown != null && speaksForItself(shown) ? "" + shown.getMessage() : "" + shown;
  }
}
