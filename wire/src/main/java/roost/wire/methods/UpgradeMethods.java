package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.Empty;
import roost.wire.proto.UpgradeState;
import roost.wire.rpc.Method;

/** What the metadata leader serves about upgrades. Ids 130 to 139. */
public final class UpgradeMethods {
  public static final Method<Empty, UpgradeState> STATE =
      new Method<>(130, Role.ANALYST, Empty::parser, UpgradeState::parser);

  /** Activates the newest stored format that any node reads, if all do. It is safe to repeat. */
  public static final Method<Empty, UpgradeState> FINISH =
      new Method<>(131, Role.ADMIN, Empty::parser, UpgradeState::parser);

  private UpgradeMethods() {}
}
