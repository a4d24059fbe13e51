package roost.wire.methods;

import roost.wire.proto.Empty;
import roost.wire.proto.MemberStatus;
import roost.wire.rpc.Method;

/** What a metadata node serves as a member of the Raft group. Ids 20 to 39. */
public final class MemberMethods {
  public static final Method<Empty, MemberStatus> STATUS =
      new Method<>(20, Empty::parser, MemberStatus::parser);

  private MemberMethods() {}
}
