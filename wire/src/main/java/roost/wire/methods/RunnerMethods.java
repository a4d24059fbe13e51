package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.Empty;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.Pulled;
import roost.wire.proto.PutMapOutput;
import roost.wire.proto.ReadNotes;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.RunnerAttach;
import roost.wire.proto.RunnerOrder;
import roost.wire.proto.SectionPiece;
import roost.wire.rpc.Method;

/** What a worker serves to its runners. Ids 70 to 79. */
public final class RunnerMethods {
  /** A stream. */
  public static final Method<RunnerAttach, RunnerOrder> ATTACH =
      new Method<>(70, Role.STANDBY, RunnerAttach::parser, RunnerOrder::parser);

  /** A stream. */
  public static final Method<PutMapOutput, Empty> PUT_MAP_OUTPUT =
      new Method<>(71, Role.RUNNER, PutMapOutput::parser, Empty::parser);

  /** A stream. */
  public static final Method<ReadPartition, SectionPiece> READ_PARTITION =
      new Method<>(72, Role.RUNNER, ReadPartition::parser, SectionPiece::parser);

  /** The worker asks the request's sources about the job's kept shuffle. */
  public static final Method<FindKept, FoundKept> FIND_KEPT =
      new Method<>(73, Role.RUNNER, FindKept::parser, FoundKept::parser);

  /** A stream. */
  public static final Method<ReadNotes, Pulled> READ_NOTES =
      new Method<>(79, Role.RUNNER, ReadNotes::parser, Pulled::parser);

  private RunnerMethods() {}
}
