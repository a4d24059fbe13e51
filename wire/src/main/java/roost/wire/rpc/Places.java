package roost.wire.rpc;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Role;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;

/**
 * Shares out a server's connections among callers other than nodes. When all places are taken, the
 * party that has the most gives one up, so a crowd keeps out only its own members. Thread-safe.
 */
final class Places {
  private static final int PLACES = 6000;
  private static final Duration COME_BACK_AFTER = Duration.ofSeconds(1);
  private static final long BUSY = Long.MAX_VALUE;

  /** One connection's. It counts as busy until its first request has ended. */
  final class Place implements AutoCloseable {
    private final Party party;
    private final Link link;
    private volatile long idleSince = BUSY;

    private Place(Party party, Link link) {
      this.party = party;
      this.link = link;
    }

    void busy() {
      idleSince = BUSY;
    }

    void idle() {
      idleSince = Watchdog.now();
    }

    @Override
    public void close() {
      free(this);
    }
  }

  private final Map<Party, Set<Place>> byParty = new HashMap<>();
  private int taken;

  /** Throws what the caller should be told, if there is no place for it. */
  synchronized Place take(Caller caller, Link link) throws RoostException {
    Place place = new Place(Party.of(caller), link);
    if (caller.role() == Role.NODE) {
      return place;
    }
    if (taken == PLACES) {
      Place given = toGiveUpFor(place.party);
      if (given == null) {
        throw refusal(place.party);
      }
      free(given);
      given.link.close();
    }
    byParty.computeIfAbsent(place.party, unused -> new HashSet<>()).add(place);
    taken++;
    return place;
  }

  synchronized int taken() {
    return taken;
  }

  /** A request is broken off only if that makes the shares more even. */
  private @Nullable Place toGiveUpFor(Party newcomer) {
    Set<Place> own = byParty.getOrDefault(newcomer, Set.of());
    Set<Place> most = Collections.max(byParty.values(), Comparator.comparingInt(Set::size));
    boolean isAnothers = most.size() > own.size() + 1 || own.isEmpty();
    Place longestIdle =
        Collections.min(isAnothers ? most : own, Comparator.comparingLong(each -> each.idleSince));
    return isAnothers || longestIdle.idleSince != BUSY ? longestIdle : null;
  }

  private synchronized void free(Place place) {
    Set<Place> places = byParty.get(place.party);
    if (places != null && places.remove(place)) {
      taken--;
      if (places.isEmpty()) {
        byParty.remove(place.party);
      }
    }
  }

  private static RoostException refusal(Party party) {
    return new RoostException(
        Failure.newBuilder()
            .setCode(ErrorCode.UNREACHABLE)
            .setHeldBack(true)
            .setRetryAfterMillis((int) COME_BACK_AFTER.toMillis())
            .setMessage(
                "The node has too many connections of %s in use. Use fewer clients"
                    .formatted(party.owner()))
            .build());
  }
}
