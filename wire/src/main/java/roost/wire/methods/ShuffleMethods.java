package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.AskOutputs;
import roost.wire.proto.CopyPull;
import roost.wire.proto.Empty;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.LiveOutputs;
import roost.wire.proto.MirrorOffer;
import roost.wire.proto.Pull;
import roost.wire.proto.Pulled;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.SectionPiece;
import roost.wire.rpc.Method;

/** What a worker serves to other workers about map output. Ids 80 to 99. */
public final class ShuffleMethods {
  /** A stream. */
  public static final Method<Pull, Pulled> PULL =
      new Method<>(80, Role.NODE, Pull::parser, Pulled::parser);

  /** A stream. */
  public static final Method<ReadPartition, SectionPiece> READ_SECTION =
      new Method<>(81, Role.NODE, ReadPartition::parser, SectionPiece::parser);

  public static final Method<FindKept, FoundKept> FIND_KEPT =
      new Method<>(82, Role.NODE, FindKept::parser, FoundKept::parser);

  public static final Method<AskOutputs, LiveOutputs> ASK_OUTPUTS =
      new Method<>(83, Role.NODE, AskOutputs::parser, LiveOutputs::parser);

  /** A stream. */
  public static final Method<MirrorOffer, AskOutputs> MIRROR =
      new Method<>(84, Role.NODE, MirrorOffer::parser, AskOutputs::parser);

  /** A stream. */
  public static final Method<CopyPull, Empty> COPY =
      new Method<>(85, Role.NODE, CopyPull::parser, Empty::parser);

  private ShuffleMethods() {}
}
