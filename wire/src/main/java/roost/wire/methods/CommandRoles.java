package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.Command;
import roost.wire.proto.JobState;

/** Who may put what in the log. The switch has no default, so a new kind can't be overlooked. */
public final class CommandRoles {
  private CommandRoles() {}

  public static Role needed(Command command) {
    return switch (command.getKindCase()) {
      case CREATE_FILES -> Role.TASK;
      case REMOVE, CHANGE_OBJECT, PURGE, RESTORE, MOVE, SHARE, TAKE_SNAPSHOT, SUBMIT_JOB ->
          Role.ANALYST;
      case CHOWN, SET_QUOTA, CHANGE_GROUP, WITHDRAW, SET_DRAINING, RELOCATE -> Role.ADMIN;
      case END_JOB ->
          command.getEndJob().getState() == JobState.CANCELLED ? Role.ANALYST : Role.NODE;
      case OPEN_BLOCK,
          REGISTER_WORKER,
          RECORD_AUDIT,
          SET_BOUNDARIES,
          LOG_GENERATION,
          RECORD_RESULTS,
          JOINED,
          UPKEEP,
          REDO_OPEN_WORK,
          RAISE_FORMAT ->
          Role.NODE;
      // A kind from a later version, which the leader refuses in its own words.
      case KIND_NOT_SET -> Role.ANALYST;
    };
  }
}
