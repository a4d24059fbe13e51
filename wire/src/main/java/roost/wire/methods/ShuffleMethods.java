package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.PieceBatch;
import roost.wire.proto.PushOffer;
import roost.wire.proto.PushReply;
import roost.wire.proto.RelayRequest;
import roost.wire.proto.SliceSet;
import roost.wire.rpc.Method;

/** What a worker serves to other workers about map output. Ids 80 to 99. */
public final class ShuffleMethods {
  /** A stream. */
  public static final Method<SliceSet, PieceBatch> FETCH =
      new Method<>(80, Role.NODE, SliceSet::parser, PieceBatch::parser);

  /** A stream. */
  public static final Method<PushOffer, PushReply> PUSH =
      new Method<>(81, Role.NODE, PushOffer::parser, PushReply::parser);

  /** A stream. */
  public static final Method<RelayRequest, PieceBatch> RELAY =
      new Method<>(82, Role.NODE, RelayRequest::parser, PieceBatch::parser);

  private ShuffleMethods() {}
}
