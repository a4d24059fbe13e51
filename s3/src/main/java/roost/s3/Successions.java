package roost.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * Knows which change each client has last had acknowledged for a key. One that it sent before that
 * has been held up, and may have been given up. A client is a caller at one address, since only one
 * machine's dates can be compared. Thread-safe.
 */
final class Successions {
  private static final int MOST_REMEMBERED = 50_000;

  /** The digest is of the address and the key, which may be long. */
  private record Subject(String caller, String digest) {}

  private record Change(Instant signed, long beganNanos, long doneNanos) {}

  private final SequencedMap<Subject, Change> lastChanges = new LinkedHashMap<>();

  /** One request's place among its client's. */
  final class Place {
    private final String caller;
    private final Request request;
    private final @Nullable Instant signed;

    /** A presigned URL has no date of sending. */
    Place(String caller, Request request, @Nullable Instant signed) {
      this.caller = caller;
      this.request = request;
      this.signed = signed;
    }

    boolean isOutdated(String key) {
      Change last = lastOf(subject(key));
      // Dates have whole seconds, so rivals that are sent together may differ by one.
      return last != null
          && ((signed != null && signed.plusSeconds(1).isBefore(last.signed)) || wasPassedBy(last));
    }

    /** Whether it left before the other, and came only after that one's answer. */
    private boolean wasPassedBy(Change other) {
      boolean leftBefore =
          (signed != null && signed.isBefore(other.signed))
              || other.beganNanos - request.getBeginNanoTime() > 0;
      // Rivals for a lock come together, and their conditions decide.
      return leftBefore
          && request.getHeadersNanoTime() - other.doneNanos > 0
          && !request.getHeaders().contains(HttpHeader.IF_NONE_MATCH)
          && !request.getHeaders().contains(HttpHeader.IF_MATCH);
    }

    /** Comes before the answer. */
    void noteDone(String key) {
      Instant date = signed == null ? Instant.MIN : signed;
      note(subject(key), new Change(date, request.getBeginNanoTime(), System.nanoTime()));
    }

    private Subject subject(String key) {
      // A caller who forges a proxy's header only loses the order of her own requests.
      List<String> proxied = request.getHeaders().getCSV(HttpHeader.X_FORWARDED_FOR, false);
      String address = proxied.isEmpty() ? Request.getRemoteAddr(request) : proxied.getFirst();
      return new Subject(caller, Signer.sha256((address + "\n" + key).getBytes(UTF_8)));
    }
  }

  private synchronized @Nullable Change lastOf(Subject subject) {
    return lastChanges.get(subject);
  }

  private synchronized void note(Subject subject, Change change) {
    Change before = lastChanges.remove(subject);
    Instant signed =
        before != null && before.signed.isAfter(change.signed) ? before.signed : change.signed;
    lastChanges.put(subject, new Change(signed, change.beganNanos, change.doneNanos));
    if (lastChanges.size() > MOST_REMEMBERED) {
      lastChanges.pollFirstEntry();
    }
  }
}
