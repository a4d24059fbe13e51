package roost.wire.rpc;

import roost.wire.access.Caller;
import roost.wire.access.Role;

/** Those among whom a server is shared out. An analyst's jobs are apart from her own commands. */
record Party(String owner, Role role) {
  static Party of(Caller caller) {
    return new Party(caller.owner(), caller.role());
  }
}
