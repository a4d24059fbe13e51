package roost.consensus.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.util.IOUtils;
import roost.wire.proto.RaftAnswer;

/**
 * Collects the votes for the next term before Ratis opens it. Ratis gives an election about a
 * second, and a vote on a slow disk takes longer. But it repeats a pre-vote for ever, so each
 * member's pre-vote is held back until its vote is in.
 *
 * <p>The votes are those that Ratis would ask for: for the same term, on the same last entry.
 */
final class Canvass {
  private final RequestVoteRequestProto opening;
  private final Map<String, Long> electorate;
  private final Asker asker;
  private final Tally preVotes;
  private final Tally votes;
  private final Map<String, CompletableFuture<RaftAnswer>> heldBack = new HashMap<>();
  private final Map<String, RaftAnswer> granted = new ConcurrentHashMap<>();

  interface Asker {
    RaftAnswer ask(String member, RequestVoteRequestProto request) throws IOException;
  }

  /**
   * @param electorate that of the ballot, or empty in an ordinary election
   */
  Canvass(RequestVoteRequestProto preVote, Map<String, Long> electorate, Peers peers, Asker asker) {
    this.opening = preVote;
    this.electorate = electorate;
    this.asker = asker;
    Set<String> asked = electorate.isEmpty() ? peers.names() : electorate.keySet();
    int needed = electorate.isEmpty() ? peers.quorum() : asked.size();
    preVotes = new Tally(needed - 1, asked.size() - 1);
    votes = new Tally(needed - 1, asked.size() - 1);
  }

  /** Whether the request belongs to this election. */
  boolean covers(RequestVoteRequestProto request, Map<String, Long> presentElectorate) {
    return request.getCandidateTerm() == opening.getCandidateTerm() + (request.getPreVote() ? 0 : 1)
        && request.getCandidateLastEntry().equals(opening.getCandidateLastEntry())
        && presentElectorate.equals(electorate);
  }

  boolean isLost() {
    return !votes.enough.getNow(true);
  }

  /** Waits until interrupted. A granted pre-vote is returned only with the vote in hand. */
  RaftAnswer preVote(String member, RequestVoteRequestProto request) throws IOException {
    return IOUtils.getFromFuture(begin(member, request), () -> "the vote of " + member);
  }

  RaftAnswer vote(String member) throws IOException {
    RaftAnswer answer = granted.get(member);
    if (answer == null) {
      throw new IOException(member + " has given no vote");
    }
    return answer;
  }

  private synchronized CompletableFuture<RaftAnswer> begin(
      String member, RequestVoteRequestProto preVote) {
    return heldBack.computeIfAbsent(
        member,
        _ -> {
          CompletableFuture<RaftAnswer> answer = new CompletableFuture<>();
          Thread.startVirtualThread(
              () -> {
                try {
                  answer.complete(solicit(member, preVote));
                } catch (IOException | RuntimeException e) {
                  answer.completeExceptionally(e);
                }
                preVotes.count(member, false);
                votes.count(member, granted.containsKey(member));
              });
          return answer;
        });
  }

  private RaftAnswer solicit(String member, RequestVoteRequestProto preVote) throws IOException {
    RaftAnswer answer = asker.ask(member, preVote);
    RequestVoteReplyProto reply = Transport.parse(answer);
    if (!reply.getServerReply().getSuccess() || reply.getTerm() > preVote.getCandidateTerm()) {
      return answer;
    }
    preVotes.count(member, true);
    if (!preVotes.enough.completeOnTimeout(false, 1, TimeUnit.MINUTES).join()) {
      throw new IOException("Too few would vote");
    }
    RaftAnswer vote =
        asker.ask(
            member,
            preVote.toBuilder()
                .setPreVote(false)
                .setCandidateTerm(preVote.getCandidateTerm() + 1)
                .build());
    if (!Transport.parse(vote).getServerReply().getSuccess()) {
      return vote;
    }
    granted.put(member, vote);
    return answer;
  }

  /** Only a member's first word counts. */
  private static final class Tally {
    final CompletableFuture<Boolean> enough = new CompletableFuture<>();
    private final Map<String, Boolean> words = new HashMap<>();
    private final int needed;
    private final int asked;

    Tally(int needed, int asked) {
      this.needed = needed;
      this.asked = asked;
    }

    synchronized void count(String member, boolean grants) {
      words.putIfAbsent(member, grants);
      long grantCount = words.values().stream().filter(word -> word).count();
      if (grantCount >= needed) {
        enough.complete(true);
      } else if (grantCount + asked - words.size() < needed) {
        enough.complete(false);
      }
    }
  }
}
