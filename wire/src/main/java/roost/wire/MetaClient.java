package roost.wire;

import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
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

  private static final long LONGEST_PAUSE_MILLIS = 200;

  /** One try against one member. It may be run again, against another. */
  public interface Attempt<R> {
    R against(String address) throws IOException;

    /** False once an answer has shown that no earlier try was applied, or ever will be. */
    default boolean mayBeApplied() {
      return true;
    }
  }

  /** Names the follower that a call tries after a failure, or null for the leader. */
  private interface Diversion {
    Diversion NONE = (address, failure) -> null;

    @Nullable String after(String address, RoostException failure);
  }

  private final Rpc rpc;
  private final MemberList members;
  private final Duration patience;
  private final CommandDates dates;
  private final ReadSpread spread;
  private final LeaderSearch leader;
  private final Retries retries = new Retries();
  private final AtomicLong served = new AtomicLong();
  private volatile WorkerList lastPeers = WorkerList.getDefaultInstance();

  public MetaClient(Rpc rpc, List<String> members) {
    this(rpc, members, DEFAULT_PATIENCE);
  }

  /** A client that gives up on a call once it has gone unserved for {@code patience}. */
  public MetaClient(Rpc rpc, List<String> members, Duration patience) {
    this.rpc = rpc;
    this.members = new MemberList(rpc, members);
    this.patience = patience;
    this.dates = new CommandDates(rpc);
    this.spread = new ReadSpread(rpc, this.members);
    this.leader = new LeaderSearch(rpc, this.members);
    this.members.keepFresh(leader);
  }

  public Rpc rpc() {
    return rpc;
  }

  /** Where the metadata nodes are now, as far as this client has heard. */
  public List<String> members() {
    return members.addresses();
  }

  /** Takes another's word on who leads, and so needn't wait out the silence of one that did. */
  public void follow(String address) {
    leader.follow(address);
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
    return address.equals(leader.current()) || !spread.uses(address)
        ? MEMBER_TIMEOUT
        : ReadSpread.SLOW;
  }

  /** As {@link #retry}, for a conversation that every member serves. */
  public <R> R read(Attempt<R> attempt) throws IOException {
    String first = spread.choose(leader.current());
    Attempt<R> timed =
        address -> {
          long start = System.nanoTime();
          R reply = attempt.against(address);
          spread.answered(address, Duration.ofNanos(System.nanoTime() - start));
          return reply;
        };
    return retryRead(timed, first == null ? choose() : first, spread::after);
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

  /**
   * Makes a repeatable change. While a lost try may be applied, it fails only with OUTCOME_UNKNOWN.
   */
  public <R> R change(Attempt<R> attempt) throws IOException {
    return retry(
        attempt, ErrorCode.OUTCOME_UNKNOWN, choose(), Diversion.NONE, Patience.forChange(patience));
  }

  /** Runs a repeatable conversation, such as a stream, against whichever member serves it. */
  public <R> R retry(Attempt<R> attempt) throws IOException {
    return retryRead(attempt, choose(), Diversion.NONE);
  }

  private <R> R retryRead(Attempt<R> attempt, String first, Diversion diversion)
      throws IOException {
    return retry(attempt, ErrorCode.UNAVAILABLE, first, diversion, Patience.forRead(patience));
  }

  private <R> R retry(
      Attempt<R> attempt,
      ErrorCode afterLostReply,
      String first,
      Diversion diversion,
      Patience left)
      throws IOException {
    ErrorCode verdict = ErrorCode.UNAVAILABLE;
    String address = first;
    RoostException advice = null;
    Set<String> refusers = new HashSet<>();
    for (int tries = 0; ; tries++) {
      long tried = System.nanoTime();
      long servedBefore = served.get();
      try {
        R reply = attempt.against(address);
        noteServed(tries);
        return reply;
      } catch (RoostException e) {
        if (e.isRefusedConnection()) {
          refusers.add(address);
        }
        // A minority may have slept through an upgrade or a change of keys.
        boolean outvoted = e.isRefusedConnection() && refusers.size() <= members().size() / 2;
        switch (outvoted ? ErrorCode.UNREACHABLE : e.code()) {
          case NOT_LEADER, UNREACHABLE -> {}
          case CONNECTION_LOST, OUTCOME_UNKNOWN -> verdict = afterLostReply;
          default -> {
            if (isAnswer(e)) {
              noteServed(tries);
            }
            // A refusal now says nothing of an earlier try that may still be in a log.
            throw verdict == ErrorCode.OUTCOME_UNKNOWN && attempt.mayBeApplied()
                ? gaveUp(verdict, e)
                : e;
          }
        }
        if (e.failure().getNeedsOperator()) {
          passOn(e);
          advice = e;
        }
        long now = System.nanoTime();
        String follower = diversion.after(address, e);
        if (!e.failure().getHeldBack()) {
          leader.moveOn(address, e.failure().getLeader(), tries);
          left.memberFailed(now - tried, members().size());
        }
        if (served.get() != servedBefore) {
          left.othersWereServed(now);
        }
        int toldMillis = e.failure().getRetryAfterMillis();
        if (toldMillis > 0) {
          left.queued(now);
        }
        if (left.isOver(now)) {
          throw gaveUp(verdict, advice == null || e.failure().getHeldBack() ? e : advice);
        }
        try {
          if (toldMillis > 0) {
            Thread.sleep(follower == null || follower.equals(address) ? toldMillis : 0);
            address = follower == null ? address : follower;
          } else {
            Thread.sleep(pauseMillis(tries));
            retries.awaitTurn(left.nanosLeft(System.nanoTime()));
            address = follower == null ? leader.choose() : follower;
          }
        } catch (InterruptedException cause) {
          InterruptedIOException interrupt = interrupted();
          throw verdict == ErrorCode.OUTCOME_UNKNOWN ? gaveUp(verdict, interrupt) : interrupt;
        }
      }
    }
  }

  private void noteServed(int failedTries) {
    served.incrementAndGet();
    if (failedTries > 0) {
      retries.gotThrough();
    }
  }

  /** Such as "not found". The others may come without a word from the service. */
  private static boolean isAnswer(RoostException refusal) {
    return !refusal.isRefusedConnection()
        && refusal.code() != ErrorCode.UNAVAILABLE
        && refusal.code() != ErrorCode.FENCED;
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
    try {
      return leader.choose();
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private long pauseMillis(int tries) {
    return Numbers.clamp(10L * (tries - members().size()), 0, LONGEST_PAUSE_MILLIS);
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
