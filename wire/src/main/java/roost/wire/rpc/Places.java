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
 * Shares out a server's connections. When all places for clients are taken, the party that has the
 * most gives one up, so a crowd keeps out only its own members. Nodes have as many, and those that
 * clients leave free. Thread-safe.
 */
final class Places {
  static final int USUAL_NUMBER = 6000;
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

    /** From now on it is as one that is {@link #reserved}. */
    void reserve() {
      free(this);
    }

    @Override
    public void close() {
      free(this);
    }
  }

  private final Map<Party, Set<Place>> byParty = new HashMap<>();
  private final Set<Place> ofNodes = new HashSet<>();
  private final int number;
  private int taken;

  Places(int number) {
    this.number = number;
  }

  /** Throws what the caller should be told, if there is no place for it. */
  synchronized Place take(Caller caller, Link link) throws RoostException {
    Place place = new Place(Party.of(caller), link);
    if (caller.role() == Role.NODE) {
      makeRoomForNode();
      ofNodes.add(place);
      return place;
    }
    if (taken == number) {
      Place given = toGiveUpFor(place.party);
      if (given == null) {
        throw refusal(
            "The node has too many connections of %s in use. Use fewer clients"
                .formatted(place.party.owner()));
      }
      free(given);
      given.link.close();
    }
    byParty.computeIfAbsent(place.party, unused -> new HashSet<>()).add(place);
    taken++;
    return place;
  }

  /** One that counts against nobody, and that nobody can take. */
  Place reserved(Caller caller, Link link) {
    return new Place(Party.of(caller), link);
  }

  private void makeRoomForNode() throws RoostException {
    if (ofNodes.size() + taken >= 2 * number) {
      Place given = longestIdle(ofNodes);
      if (given.idleSince == BUSY) {
        throw refusal("The node has too many connections of other nodes in use");
      }
      free(given);
      given.link.close();
    }
  }

  private static Place longestIdle(Set<Place> places) {
    return Collections.min(places, Comparator.comparingLong(each -> each.idleSince));
  }

  /** By callers other than nodes. */
  synchronized int taken() {
    return taken;
  }

  /** A request is broken off only if that makes the shares more even. */
  private @Nullable Place toGiveUpFor(Party newcomer) {
    Set<Place> own = byParty.getOrDefault(newcomer, Set.of());
    Set<Place> most = Collections.max(byParty.values(), Comparator.comparingInt(Set::size));
    boolean isAnothers = most.size() > own.size() + 1 || own.isEmpty();
    Place longestIdle = longestIdle(isAnothers ? most : own);
    return isAnothers || longestIdle.idleSince != BUSY ? longestIdle : null;
  }

  private synchronized void free(Place place) {
    ofNodes.remove(place);
    Set<Place> places = byParty.get(place.party);
    if (places != null && places.remove(place)) {
      taken--;
      if (places.isEmpty()) {
        byParty.remove(place.party);
      }
    }
  }

  private static RoostException refusal(String why) {
    return new RoostException(
        Failure.newBuilder()
            .setCode(ErrorCode.UNREACHABLE)
            .setHeldBack(true)
            .setRetryAfterMillis((int) COME_BACK_AFTER.toMillis())
            .setMessage(why)
            .build());
  }
}
