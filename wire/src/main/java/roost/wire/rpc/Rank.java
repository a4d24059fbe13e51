package roost.wire.rpc;

import roost.wire.access.Role;

/**
 * Whose handshakes go first. A caller states its own before it has proved anything, so it gives no
 * right. It keeps the honest crowds of one rank out of another's way.
 */
enum Rank {
  NODE,
  ADMIN,
  CLIENT;

  static Rank of(Role role) {
    return role == Role.NODE ? NODE : role == Role.ADMIN ? ADMIN : CLIENT;
  }
}
