package roost.s3;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;

/**
 * Knows which requests have lately been repeated, since Amazon's SDKs number their tries. A repeat
 * shows that the earlier tries were given up, even if their closes never come. Thread-safe.
 */
final class Repeats {
  private static final int MOST_REMEMBERED = 50_000;
  private static final int LONGEST_ID = 64;
  private static final Pattern ATTEMPT = Pattern.compile("attempt=(\\d{1,9})");

  private record Invocation(String caller, String id) {}

  private final SequencedMap<Invocation, Integer> lastTries = new LinkedHashMap<>();

  /** Notes a request. What it returns tells whether a later try of it has come. */
  synchronized BooleanSupplier note(String caller, HttpFields headers) {
    String id = headers.get("amz-sdk-invocation-id");
    Matcher numbered = ATTEMPT.matcher(String.valueOf(headers.get("amz-sdk-request")));
    if (id == null || id.length() > LONGEST_ID || !numbered.find()) {
      return () -> false;
    }
    Invocation invocation = new Invocation(caller, id);
    int attempt = Integer.parseInt(numbered.group(1));
    if (attempt > 1) {
      lastTries.merge(invocation, attempt, Math::max);
      if (lastTries.size() > MOST_REMEMBERED) {
        lastTries.pollFirstEntry();
      }
    }
    return () -> lastTry(invocation) > attempt;
  }

  private synchronized int lastTry(Invocation invocation) {
    return lastTries.getOrDefault(invocation, 0);
  }
}
