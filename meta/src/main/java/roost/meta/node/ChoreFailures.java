package roost.meta.node;

import java.time.Duration;
import java.util.OptionalLong;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * Says which refusals of one background chore an operator should hear of. It is tried again several
 * times a second, so one a minute is enough. For one thread.
 */
final class ChoreFailures {
  private static final long BETWEEN_WARNINGS_NANOS = Duration.ofMinutes(1).toNanos();

  private OptionalLong warnedAt = OptionalLong.empty();

  boolean deservesWarning(RoostException refusal, long now) {
    boolean endsEveryTerm =
        refusal.code() == ErrorCode.NOT_LEADER || refusal.code() == ErrorCode.OUTCOME_UNKNOWN;
    if (endsEveryTerm
        || (warnedAt.isPresent() && now - warnedAt.getAsLong() < BETWEEN_WARNINGS_NANOS)) {
      return false;
    }
    warnedAt = OptionalLong.of(now);
    return true;
  }
}
