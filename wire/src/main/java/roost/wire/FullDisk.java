package roost.wire;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The JDK and other programs tell a full disk only by the system's words. */
public final class FullDisk {
  private static final Set<String> WORDS = Set.of("No space left on device", "Disk quota exceeded");

  private FullDisk() {}

  public static boolean is(@Nullable String reason) {
    return reason != null && WORDS.contains(reason);
  }

  public static boolean isNamedIn(@Nullable String text) {
    return text != null && WORDS.stream().anyMatch(text::contains);
  }
}
