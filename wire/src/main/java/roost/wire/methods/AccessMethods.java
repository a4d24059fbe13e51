package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.Account;
import roost.wire.proto.AuditPage;
import roost.wire.proto.AuditRequest;
import roost.wire.proto.Empty;
import roost.wire.proto.PathRights;
import roost.wire.proto.People;
import roost.wire.proto.RightConfirmed;
import roost.wire.proto.RightHeld;
import roost.wire.proto.RightsRequest;
import roost.wire.proto.SnapshotList;
import roost.wire.proto.Uses;
import roost.wire.rpc.Method;

/** What any metadata node serves about rights, use and snapshots. Ids 140 to 149. */
public final class AccessMethods {
  public static final Method<RightsRequest, PathRights> RIGHTS =
      new Method<>(140, Role.ANALYST, RightsRequest::parser, PathRights::parser);

  public static final Method<Empty, People> PEOPLE =
      new Method<>(141, Role.ANALYST, Empty::parser, People::parser);

  /** Fails with DENIED unless it holds. */
  public static final Method<RightHeld, RightConfirmed> CHECK_RIGHT =
      new Method<>(142, Role.NODE, RightHeld::parser, RightConfirmed::parser);

  public static final Method<AuditRequest, AuditPage> AUDIT =
      new Method<>(143, Role.ANALYST, AuditRequest::parser, AuditPage::parser);

  /** For a path, each folder on its way that has a quota. For no account, every owner. */
  public static final Method<Account, Uses> USE =
      new Method<>(144, Role.ANALYST, Account::parser, Uses::parser);

  public static final Method<Empty, SnapshotList> SNAPSHOTS =
      new Method<>(145, Role.ANALYST, Empty::parser, SnapshotList::parser);

  /** Does nothing, but its refusal goes into the audit trail. */
  public static final Method<Empty, Empty> MAY_RESUME =
      new Method<>(146, Role.ADMIN, Empty::parser, Empty::parser);

  private AccessMethods() {}
}
