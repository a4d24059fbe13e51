package roost.shuffle.files;

import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;
import roost.throttle.Throttle;

/** What this process's shuffle has moved. The log gets the totals, so that they outlive a kill. */
public enum Moved {
  WRITTEN,
  /** The part of {@link #WRITTEN} that went to sources' logs. */
  LOGGED,
  READ,
  IN_RACK,
  CROSS_RACK;

  private static final Duration INTERVAL = Duration.ofMillis(500);

  @SuppressWarnings("ImmutableEnumChecker")
  private final AtomicLong bytes = new AtomicLong();

  static {
    Thread.ofPlatform().daemon().name("shuffle-totals").start(Moved::logChanges);
  }

  public void add(long more) {
    bytes.addAndGet(more);
  }

  private static void logChanges() {
    String last = "";
    while (true) {
      Throttle.awaitTime(System.nanoTime() + INTERVAL.toNanos());
      String totals =
          Arrays.stream(values())
              .map(kind -> kind.name().toLowerCase(Locale.ROOT) + "=" + kind.bytes)
              .collect(Collectors.joining(" "));
      if (!totals.equals(last)) {
        LoggerFactory.getLogger(Moved.class).info("Shuffle moved: {}", totals);
        last = totals;
      }
    }
  }
}
