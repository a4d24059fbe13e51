package roost.meta;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import roost.consensus.UnknownFormatException;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.access.Role;
import roost.wire.methods.CommandRoles;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;

/**
 * Tells the format of an entry, and refuses what this build can't read. A member may replay an
 * entry after an upgrade that the others applied before it, and must reach their state.
 */
public final class Formats {
  /** From this format on, a leader logs no field that it doesn't know. */
  private static final int FIRST_STRICT = 5;

  private static final Parser<Command> KNOWN_FIELDS =
      DiscardUnknownFieldsParser.wrap(Command.parser());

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

  /**
   * A command's bytes for the log. A field from a newer sender must stay out of it, since only some
   * members would act on that field. A node does without it, but a user may be counting on it.
   */
  public static byte[] entry(Command command) throws RoostException {
    byte[] bytes = command.toByteArray();
    Command known = Values.parse(KNOWN_FIELDS, bytes);
    if (known.getSerializedSize() == bytes.length) {
      return bytes;
    }
    if (CommandRoles.needed(command) == Role.NODE) {
      return known.toByteArray();
    }
    throw new RoostException(
        ErrorCode.INVALID,
        "This request uses a feature that the cluster's Roost lacks. Nothing was changed. Ask an"
            + " admin to upgrade the cluster");
  }

  /** Throws unless this build understands all of the entry. */
  static Command read(long index, byte[] entry) {
    Command command = Values.parse(KNOWN_FIELDS, entry);
    requireKnown("A log entry", command.getFormat());
    boolean whole = command.getSerializedSize() == entry.length;
    if (command.getKindCase() == Command.KindCase.KIND_NOT_SET
        || (!whole && command.getFormat() >= FIRST_STRICT)) {
      throw new UnknownFormatException(
          "Log entry " + index + " has a command or a field that this Roost lacks");
    }
    return whole ? command : Values.parse(Command.parser(), entry);
  }

  static void requireKnown(String subject, int format) {
    if (format > Versions.format()) {
      throw new UnknownFormatException(
          "%s has format %d, and this Roost reads up to format %d"
              .formatted(subject, format, Versions.format()));
    }
  }
}
