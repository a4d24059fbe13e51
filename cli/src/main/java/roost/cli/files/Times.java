package roost.cli.files;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Moments as listings show them: to the second, in UTC. */
final class Times {
  private Times() {}

  /** Null for 0, which stands for a time that was not kept. */
  static @Nullable String of(long millis) {
    return millis == 0 ? null : Instant.ofEpochSecond(millis / 1000).toString();
  }
}
