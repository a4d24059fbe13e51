package roost.meta;

import roost.wire.proto.Command;

/**
 * Tells which release logged an entry. A member may replay one after an upgrade that the others
 * applied before it, and must reach their state.
 */
final class Formats {
  private Formats() {}

  /**
   * Formats 1 to 3 didn't say. Each later one shows in the first registration after its upgrade,
   * and the state remembers the highest that has.
   */
  static int of(Command command, int stored) {
    if (command.getFormat() > 0) {
      return command.getFormat();
    }
    if (command.hasFloor() || command.hasSender()) {
      return 3;
    }
    return Math.clamp(stored, command.getRegisterWorker().getMountsCount() > 0 ? 2 : 1, 3);
  }
}
