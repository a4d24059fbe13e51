package roost.wire.methods;

import com.google.protobuf.BoolValue;
import roost.wire.access.Role;
import roost.wire.proto.Empty;
import roost.wire.proto.JoinRequest;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberRoute;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.MovedMembers;
import roost.wire.proto.RaftAnswer;
import roost.wire.proto.RaftCall;
import roost.wire.proto.RecoverReply;
import roost.wire.proto.ReplaceRequest;
import roost.wire.proto.StatePage;
import roost.wire.rpc.Method;

/** What a metadata node serves as a member of the Raft group. Ids 20 to 39. */
public final class MemberMethods {
  public static final Method<Empty, MemberStatus> STATUS =
      new Method<>(20, Role.ANALYST, Empty::parser, MemberStatus::parser);

  /** Goes on without the members that don't answer. Any running member serves it. */
  public static final Method<Empty, RecoverReply> RECOVER =
      new Method<>(21, Role.ADMIN, Empty::parser, RecoverReply::parser);

  /** Gives a lost member's place to a node at a new address. The leader serves it. */
  public static final Method<ReplaceRequest, Empty> REPLACE =
      new Method<>(22, Role.ADMIN, ReplaceRequest::parser, Empty::parser);

  public static final Method<RaftCall, RaftAnswer> VOTE =
      new Method<>(23, Role.NODE, RaftCall::parser, RaftAnswer::parser);

  public static final Method<RaftCall, RaftAnswer> APPEND =
      new Method<>(24, Role.NODE, RaftCall::parser, RaftAnswer::parser);

  /** A stream: the caller sends SnapshotChunks, and gets one reply once they are installed. */
  public static final Method<MemberRoute, Empty> SNAPSHOT =
      new Method<>(25, Role.NODE, MemberRoute::parser, Empty::parser);

  /** The leader's commit point, once a quorum has confirmed that it still leads. */
  public static final Method<MemberRoute, LogPosition> READ_INDEX =
      new Method<>(26, Role.NODE, MemberRoute::parser, LogPosition::parser);

  /** Logs an admission. The caller is a voter once it has applied the position in the reply. */
  public static final Method<JoinRequest, LogPosition> JOIN =
      new Method<>(27, Role.NODE, JoinRequest::parser, LogPosition::parser);

  /** A stream of the whole state, which any member serves. */
  public static final Method<Empty, StatePage> BACKUP =
      new Method<>(28, Role.ADMIN, Empty::parser, StatePage::parser);

  /** Any member that has caught up serves it. */
  public static final Method<Empty, MovedMembers> MOVED =
      new Method<>(29, Role.TASK, Empty::parser, MovedMembers::parser);

  /** Whether large packets pass between the member and enough others for it to lead. */
  public static final Method<Empty, BoolValue> HEARS_QUORUM =
      new Method<>(30, Role.NODE, Empty::parser, BoolValue::parser);

  private MemberMethods() {}
}
