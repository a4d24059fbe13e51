package roost.consensus.raft;

import java.io.IOException;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.RaftAnswer;
import roost.wire.proto.RaftCall;
import roost.wire.rpc.RpcServer;

/** A voter that grants every vote and accepts every entry. */
final class WillingMember {
  private WillingMember() {}

  static RpcServer start(
      String secret,
      Consumer<RequestVoteRequestProto> beforeVote,
      Consumer<AppendEntriesRequestProto> beforeAppend)
      throws IOException {
    RpcServer server = new RpcServer("127.0.0.1:0", secret);
    server.handle(MemberMethods.VOTE, call -> grant(call, beforeVote));
    server.handle(MemberMethods.APPEND, call -> accept(call, beforeAppend));
    server.start();
    return server;
  }

  private static RaftAnswer grant(RaftCall call, Consumer<RequestVoteRequestProto> beforeVote)
      throws IOException {
    var request = RequestVoteRequestProto.parseFrom(call.getBody().toByteArray());
    beforeVote.accept(request);
    var reply =
        RequestVoteReplyProto.newBuilder()
            .setTerm(request.getPreVote() ? 0 : request.getCandidateTerm())
            .setLastEntry(request.getCandidateLastEntry());
    reply
        .getServerReplyBuilder()
        .setSuccess(true)
        .setReplyId(request.getServerRequest().getReplyId())
        .setRequestorId(request.getServerRequest().getRequestorId());
    return answer(reply.build());
  }

  private static RaftAnswer accept(RaftCall call, Consumer<AppendEntriesRequestProto> beforeAppend)
      throws IOException {
    var request = AppendEntriesRequestProto.parseFrom(call.getBody().toByteArray());
    beforeAppend.accept(request);
    return answer(
        AppendEntriesReplyProto.newBuilder()
            .setTerm(request.getLeaderTerm())
            .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
            .build());
  }

  private static RaftAnswer answer(MessageLite reply) {
    return RaftAnswer.newBuilder().setVoter(true).setBody(Transport.wrap(reply)).build();
  }
}
