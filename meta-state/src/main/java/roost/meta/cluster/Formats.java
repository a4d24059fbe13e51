package roost.meta.cluster;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import java.util.List;
import roost.consensus.UnknownFormatException;
import roost.meta.blocks.Topology;
import roost.meta.stored.ClusterRecord;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.members.Rollout;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RaiseFormat;
import roost.wire.proto.WorkerInfo;

/**
 * Tells the format of an entry, and refuses what this build can't read. A member may replay an
 * entry after an upgrade that the others applied before it, and must reach their state.
 */
public final class Formats {
  /** From this format on, a leader logs no field that it doesn't know. */
  private static final int FIRST_STRICT = 5;

  /** From this format on, an entry says which was active. Replay needs this never to change. */
  private static final int FIRST_STAMPED_AS_ACTIVE = 5;

  private static final int DATED_FORMAT = 8;

  public static final Parser<Command> KNOWN_FIELDS =
      DiscardUnknownFieldsParser.wrap(Command.parser());

  private Formats() {}

  /**
   * Formats 1 to 3 didn't say. Each later one shows in the first registration after its upgrade,
   * and the state remembers the highest that has. An entry that was stamped just before a raise and
   * logged after it takes the new format, so that the rules never go back.
   */
  public static int of(Command command, int stored) {
    if (command.getFormat() >= FIRST_STAMPED_AS_ACTIVE) {
      return Math.max(command.getFormat(), stored);
    }
    if (command.getFormat() > 0) {
      return command.getFormat();
    }
    if (command.hasFloor() || command.hasSender()) {
      return 3;
    }
    return Math.clamp(stored, command.getRegisterWorker().getMountsCount() > 0 ? 2 : 1, 3);
  }

  /** The format of new entries, given the state's. A new cluster begins with the newest. */
  public static int active(int stored) {
    return stored == 0 ? Versions.format() : Math.max(stored, Versions.OLDEST_ACTIVE_FORMAT);
  }

  /**
   * Applies the checks of a {@link RaiseFormat}. The workers come first: after a refusal, a member
   * must still be able to go back to an older build and replay the entry.
   */
  public static int raised(RaiseFormat raise, int active, Topology topology) throws RoostException {
    // The leader has seen to the retired workers that still run.
    List<String> behind =
        topology.workersInUse().stream()
            .map(WorkerInfo::getName)
            .filter(name -> topology.worker(name).getSoftware().getFormat() < raise.getFormat())
            .toList();
    if (!behind.isEmpty()) {
      throw new RoostException(ErrorCode.UNAVAILABLE, Rollout.waitsFor(raise.getFormat(), behind));
    }
    requireKnown("The metadata", raise.getFormat());
    return Math.max(active, raise.getFormat());
  }

  /** By a {@link RaiseFormat}, or by an entry that is stamped with a newer one. It never falls. */
  public static ClusterRecord.Builder raise(
      ClusterRecord.Builder cluster, int format, long millis) {
    int before = cluster.getFormat();
    if (before > 0 && before < DATED_FORMAT && format >= DATED_FORMAT) {
      cluster.setFormat8SinceMillis(millis);
    }
    return cluster.setFormat(Math.max(before, format));
  }

  /** Throws unless this build understands all of the entry. */
  public static Command read(long index, byte[] entry) {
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

  public static void requireKnown(String subject, int format) {
    if (format > Versions.format()) {
      throw new UnknownFormatException(
          "%s has format %d, and this Roost reads up to format %d"
              .formatted(subject, format, Versions.format()));
    }
  }
}
