package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.Empty;
import roost.wire.proto.Piece;
import roost.wire.proto.PutMapOutput;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.RunnerAttach;
import roost.wire.proto.RunnerOrder;
import roost.wire.rpc.Method;

/** What a worker serves to its runners. Ids 70 to 79. */
public final class RunnerMethods {
  /** A stream. */
  public static final Method<RunnerAttach, RunnerOrder> ATTACH =
      new Method<>(70, Role.RUNNER, RunnerAttach::parser, RunnerOrder::parser);

  /** A stream. */
  public static final Method<PutMapOutput, Empty> PUT_MAP_OUTPUT =
      new Method<>(71, Role.RUNNER, PutMapOutput::parser, Empty::parser);

  /** A stream. */
  public static final Method<ReadPartition, Piece> READ_PARTITION =
      new Method<>(72, Role.RUNNER, ReadPartition::parser, Piece::parser);

  private RunnerMethods() {}
}
