package roost.wire;

import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.PeersRequest;
import roost.wire.proto.Reply;
import roost.wire.proto.WorkerList;
import roost.wire.rpc.Method;
import roost.wire.rpc.Rpc;

/**
 * Calls the metadata service, following its leader and retrying through failovers. A leader that is
 * out of reach is called through a member that names it. Thread-safe.
 */
public final class MetaClient {
  /** How long one member may stay silent before another is asked. */
  public static final Duration MEMBER_TIMEOUT = Rpc.SILENCE;

  private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(30);

  private static final Duration ADVICE_PAUSE = Duration.ofSeconds(20);
  private static final AtomicLong ADVICE_DUE_NANOS = new AtomicLong(System.nanoTime());

  private static final long HEAD_START_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 200;

  /** One try against one member. It may be run again, against another. */
  public interface Attempt<R> {
    R against(String address) throws IOException;
  }

  /** A guess is a member that has neither answered nor been named as the leader. */
  private record Target(String address, boolean guess) {}

  private final Rpc rpc;
  private final MemberList members;
  private final Duration patience;
  private final CommandDates dates;
  private final ReadSpread spread;
  private volatile Target current;
  private volatile WorkerList lastPeers = WorkerList.getDefaultInstance();

  public MetaClient(Rpc rpc, List<String> members) {
    this(rpc, members, DEFAULT_PATIENCE);
  }

  /** A client that gives up on a call after {@code patience}. */
  public MetaClient(Rpc rpc, List<String> members, Duration patience) {
    this.rpc = rpc;
    this.members = new MemberList(rpc, members);
    this.patience = patience;
    this.dates = new CommandDates(rpc);
    this.spread = new ReadSpread(rpc, this.members);
    this.current = new Target(members.get(0), true);
    this.members.keepFresh(() -> current.address());
  }

  public Rpc rpc() {
    return rpc;
  }

  /** Where the metadata nodes are now, as far as this client has heard. */
  public List<String> members() {
    return members.addresses();
  }

  /** Calls a method that is safe to repeat. Fails with UNAVAILABLE if no member serves it. */
  public <Q extends Message, R extends Message> R call(Method<Q, R> method, Q request)
      throws IOException {
    return retry(address -> rpc.call(address, method, request, MEMBER_TIMEOUT));
  }

  /** The same for a method that every member serves. */
  public <Q extends Message, R extends Message> R read(Method<Q, R> method, Q request)
      throws IOException {
    return read(address -> rpc.call(address, method, request, readTimeout(address)));
  }

  /** How long a member may stay silent in a {@link #read}. */
  public Duration readTimeout(String address) {
    return address.equals(current.address()) || !spread.uses(address)
        ? MEMBER_TIMEOUT
        : ReadSpread.SLOW;
  }

  /** As {@link #retry}, for a conversation that every member serves. */
  public <R> R read(Attempt<R> attempt) throws IOException {
    String first = spread.choose(current.address());
    Attempt<R> timed =
        address -> {
          long start = System.nanoTime();
          R reply = attempt.against(address);
          spread.answered(address, Duration.ofNanos(System.nanoTime() - start));
          return reply;
        };
    return retryRead(timed, first == null ? choose() : first);
  }

  /** The workers as the leader sees them now. The list is sent again only if it has changed. */
  public WorkerList peers() throws IOException {
    WorkerList known = lastPeers;
    WorkerList answer =
        call(
            MetaMethods.PEERS,
            PeersRequest.newBuilder().setKnownVersion(known.getVersion()).build());
    if (known.getVersion() != 0 && answer.getVersion() == known.getVersion()) {
      return known;
    }
    lastPeers = answer;
    return answer;
  }

  /**
   * Applies a command at most once, however often it has to be sent.
   *
   * @throws RoostException with the command's own failure; with UNAVAILABLE if no leader took it;
   *     or with OUTCOME_UNKNOWN
   */
  public Reply mutate(Command.Builder command) throws IOException {
    return mutate(command, Asker.CALLER);
  }

  /** The same for another. It undoes no change that is made after that one has given up. */
  public Reply mutate(Command.Builder command, Asker asker) throws IOException {
    Reply reply = change(dates.tries(command, asker));
    if (reply.hasFailure()) {
      throw new RoostException(reply.getFailure());
    }
    return reply;
  }

  /** Makes a repeatable change. After a lost reply, it fails only with OUTCOME_UNKNOWN. */
  public <R> R change(Attempt<R> attempt) throws IOException {
    return retry(attempt, ErrorCode.OUTCOME_UNKNOWN, choose(), Patience.forChange(patience));
  }

  /** Runs a repeatable conversation, such as a stream, against whichever member serves it. */
  public <R> R retry(Attempt<R> attempt) throws IOException {
    return retryRead(attempt, choose());
  }

  private <R> R retryRead(Attempt<R> attempt, String first) throws IOException {
    return retry(attempt, ErrorCode.UNAVAILABLE, first, Patience.forRead(patience));
  }

  private <R> R retry(Attempt<R> attempt, ErrorCode afterLostReply, String first, Patience left)
      throws IOException {
    ErrorCode verdict = ErrorCode.UNAVAILABLE;
    String address = first;
    RoostException advice = null;
    Set<String> refusers = new HashSet<>();
    for (int tries = 0; ; tries++) {
      long tried = System.nanoTime();
      try {
        return attempt.against(address);
      } catch (RoostException e) {
        if (e.isRefusedConnection()) {
          refusers.add(address);
        }
        // A minority may have slept through an upgrade or a change of keys.
        boolean outvoted = e.isRefusedConnection() && refusers.size() <= members().size() / 2;
        switch (outvoted ? ErrorCode.UNREACHABLE : e.code()) {
          case NOT_LEADER, UNREACHABLE -> {}
          case CONNECTION_LOST, OUTCOME_UNKNOWN -> verdict = afterLostReply;
          // A refusal now says nothing of an earlier try that may still be in a log.
          default -> throw verdict == ErrorCode.OUTCOME_UNKNOWN ? gaveUp(verdict, e) : e;
        }
        if (e.failure().getNeedsOperator()) {
          passOn(e);
          advice = e;
        }
        long now = System.nanoTime();
        if (!e.failure().getHeldBack()) {
          spread.failed(address);
          moveOn(address, e.failure().getLeader(), tries);
          left.memberFailed(now - tried, members().size());
        }
        int toldMillis = e.failure().getRetryAfterMillis();
        if (toldMillis > 0) {
          left.queued(now);
        }
        if (left.isOver(now)) {
          throw gaveUp(verdict, advice == null || e.failure().getHeldBack() ? e : advice);
        }
        try {
          pause(toldMillis > 0 ? toldMillis : pauseMillis(tries));
          address = toldMillis > 0 ? address : choose();
        } catch (InterruptedIOException interrupt) {
          throw verdict == ErrorCode.OUTCOME_UNKNOWN ? gaveUp(verdict, interrupt) : interrupt;
        }
      }
    }
  }

  /** A process may have thousands of calls waiting, and tells its user only now and then. */
  private static void passOn(RoostException advice) {
    long now = System.nanoTime();
    long due = ADVICE_DUE_NANOS.get();
    if (now - due >= 0 && ADVICE_DUE_NANOS.compareAndSet(due, now + ADVICE_PAUSE.toNanos())) {
      // Not in a field, since starting the logging would slow every command.
      LoggerFactory.getLogger(MetaClient.class).warn("Still trying: {}", advice.getMessage());
    }
  }

  private String choose() throws InterruptedIOException {
    Target target = current;
    if (target.guess()) {
      target = new Target(firstToRespond(target.address()), false);
      current = target;
    }
    return target.address();
  }

  /**
   * Knocks at one member after another, giving each a head start, so that a silent one costs no
   * timeout. No request is sent, so nothing can be applied twice.
   */
  private String firstToRespond(String start) throws InterruptedIOException {
    List<String> members = members();
    int from = Math.max(0, members.indexOf(start));
    BlockingQueue<String> responded = new ArrayBlockingQueue<>(members.size());
    try {
      for (int i = 0; i < members.size(); i++) {
        String address = members.get((from + i) % members.size());
        Threads.startDaemon("meta-probe", () -> probe(address, responded));
        String first = responded.poll(HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
        if (first != null) {
          return first;
        }
      }
      return responded.take();
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private void probe(String address, Queue<String> responded) {
    try {
      rpc.knock(address, MEMBER_TIMEOUT);
    } catch (IOException ignored) {
      // The call itself meets the same failure, and reports it.
    } finally {
      responded.add(address);
    }
  }

  /** Every so often ignores the hint, which may name a leader that this client can't reach. */
  private void moveOn(String failed, String hint, int tries) {
    if (!hint.isEmpty()) {
      rpc.offerDetour(hint, failed);
    }
    if (current.address().equals(failed)) {
      boolean follow = !hint.isEmpty() && !hint.equals(failed) && tries % 4 != 3;
      List<String> members = members();
      String next = members.get((members.indexOf(failed) + 1) % members.size());
      current = follow ? new Target(hint, false) : new Target(next, true);
    }
  }

  private long pauseMillis(int tries) {
    return Numbers.clamp(10L * (tries - members().size()), 0, LONGEST_PAUSE_MILLIS);
  }

  private static void pause(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("Interrupted while waiting for the metadata service");
  }

  private static RoostException gaveUp(ErrorCode verdict, IOException last) {
    if (verdict == ErrorCode.UNAVAILABLE
        && last instanceof RoostException cause
        && cause.failure().getHeldBack()) {
      return new RoostException(verdict, cause.failure().getMessage(), cause);
    }
    String state =
        verdict == ErrorCode.OUTCOME_UNKNOWN
            ? "The metadata service did not confirm the change, which may or may not have happened"
            : "The metadata service is unavailable";
    return new RoostException(verdict, state + ". Last error: " + last.getMessage(), last);
  }
}
