package roost.wire;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Rpc;

/**
 * Finds a client that reads much a member of its own, which spares the leader. Any member's answers
 * are linearizable. It connects in the background, so no read waits for that. Thread-safe.
 */
final class ReadSpread {
  /** A command that makes fewer would not gain what another handshake costs. */
  static final int READS_BEFORE_SPREADING = 32;

  /** A member that takes this long is replaced, and one that is silent for so long is left. */
  static final Duration SLOW = Duration.ofMillis(150);

  private static final Duration BETWEEN_SEARCHES = Duration.ofSeconds(5);

  private final Rpc rpc;
  private final MemberList members;
  private @Nullable String member;

  /** It was left for a refusal, which an election or a swamped leader would explain too. */
  private @Nullable String refuser;

  private boolean wasSlow;
  private int reads;
  private long searchDueNanos = System.nanoTime();

  ReadSpread(Rpc rpc, MemberList members) {
    this.rpc = rpc;
    this.members = members;
  }

  /** Null if the read should go to {@code usual}, where the client's changes go. */
  synchronized @Nullable String choose(String usual) {
    reads = Math.min(reads + 1, READS_BEFORE_SPREADING);
    boolean wantsAnother = member == null || wasSlow || member.equals(usual);
    long now = System.nanoTime();
    if (reads == READS_BEFORE_SPREADING && wantsAnother && now - searchDueNanos >= 0) {
      searchDueNanos = now + BETWEEN_SEARCHES.toNanos();
      Threads.start(() -> search(usual));
    }
    return member;
  }

  synchronized boolean uses(String address) {
    return address.equals(member);
  }

  synchronized void answered(String address, Duration time) {
    if (address.equals(member)) {
      wasSlow = time.compareTo(SLOW) > 0;
    } else if (time.compareTo(SLOW) > 0) {
      takeBackRefuser(address);
    }
  }

  /** Returns where a read that has failed there should go next, or null for the leader. */
  synchronized @Nullable String after(String address, RoostException failure) {
    if (!address.equals(member)) {
      takeBackRefuser(address);
    } else if (!failure.failure().getHeldBack()) {
      refuser = failure.code() == ErrorCode.NOT_LEADER ? address : null;
      member = null;
      searchDueNanos = System.nanoTime() + BETWEEN_SEARCHES.toNanos();
    }
    return member;
  }

  /** If the leader does no better, every client's reads would only add to its trouble. */
  private void takeBackRefuser(String troubled) {
    if (member == null && !troubled.equals(refuser)) {
      member = refuser;
    }
  }

  private void search(String usual) {
    List<String> others = new ArrayList<>(members.addresses());
    others.remove(usual);
    if (others.isEmpty()) {
      return;
    }
    String drawn = others.get(ThreadLocalRandom.current().nextInt(others.size()));
    try {
      rpc.call(drawn, MemberMethods.MOVED, Empty.getDefaultInstance(), Rpc.SILENCE);
      adopt(drawn);
    } catch (RoostException away) {
      // The next search draws again.
    }
  }

  private synchronized void adopt(String address) {
    member = address;
    refuser = null;
    wasSlow = false;
  }
}
