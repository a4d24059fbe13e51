package roost.wire;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import roost.wire.rpc.Rpc;

/** The member that a client takes for the leader. One search serves all its calls. Thread-safe. */
final class LeaderSearch {
  private static final long HEAD_START_MILLIS = 100;

  /** A guess is a member that has neither answered nor been named as the leader. */
  private record Target(String address, boolean guess) {}

  private final Rpc rpc;
  private final MemberList members;
  private final AtomicReference<Target> current;
  private final Lock searching = new ReentrantLock();

  LeaderSearch(Rpc rpc, MemberList members) {
    this.rpc = rpc;
    this.members = members;
    current = new AtomicReference<>(new Target(members.addresses().get(0), true));
  }

  /** Never blocks. */
  String current() {
    return current.get().address();
  }

  /** The member to ask next. A call that has waited for another's search takes its result. */
  String choose() throws InterruptedException {
    Target seen = current.get();
    if (!seen.guess()) {
      return seen.address();
    }
    searching.lockInterruptibly();
    try {
      Target now = current.get();
      if (now.equals(seen)) {
        current.compareAndSet(now, new Target(firstToRespond(seen.address()), false));
      }
      return current();
    } finally {
      searching.unlock();
    }
  }

  void follow(String leader) {
    current.set(new Target(leader, false));
  }

  /** Every so often ignores the hint, which may name a leader that this client can't reach. */
  void moveOn(String failed, String hint, int tries) {
    if (!hint.isEmpty()) {
      rpc.offerDetour(hint, failed);
    }
    Target seen = current.get();
    if (seen.address().equals(failed)) {
      boolean follow = !hint.isEmpty() && !hint.equals(failed) && tries % 4 != 3;
      List<String> all = members.addresses();
      String next = all.get((all.indexOf(failed) + 1) % all.size());
      current.compareAndSet(seen, follow ? new Target(hint, false) : new Target(next, true));
    }
  }

  /**
   * Knocks at one member after another, giving each a head start, so that a silent one costs no
   * timeout. No request is sent, so nothing can be applied twice.
   */
  private String firstToRespond(String start) throws InterruptedException {
    List<String> all = members.addresses();
    int from = Math.max(0, all.indexOf(start));
    BlockingQueue<String> responded = new ArrayBlockingQueue<>(all.size());
    for (int i = 0; i < all.size(); i++) {
      String address = all.get((from + i) % all.size());
      Threads.startDaemon("meta-probe", () -> probe(address, responded));
      String first = responded.poll(HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
      if (first != null) {
        return first;
      }
    }
    return responded.take();
  }

  private void probe(String address, Queue<String> responded) {
    try {
      rpc.knock(address, MetaClient.MEMBER_TIMEOUT);
    } catch (IOException ignored) {
      // The call itself meets the same failure, and reports it.
    } finally {
      responded.add(address);
    }
  }
}
