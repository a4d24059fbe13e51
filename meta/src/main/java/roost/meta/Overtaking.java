package roost.meta;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Tree;
import roost.meta.stored.Link;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.NamedFile;

/**
 * Holds back a try of a command if one of its names has changed since it was last known to be
 * wanted. Its sender may have given it up, repeated it and gone on. One that still waits sends it
 * again. See journal/late-requests.md.
 */
public final class Overtaking {
  public static final int SINCE_FORMAT = 6;

  /** Larger saves replace nothing, and would always meet some other path's hash. */
  private static final int MOST_NAMES = 128;

  private static final int SLOTS = 1 << 16;

  private Overtaking() {}

  static boolean isOvertaken(Command command, View view) {
    long since = command.getWantedAt();
    if (since == 0) {
      return false;
    }
    List<FilePath> paths = pathsOf(command);
    return paths.stream()
            .flatMap(path -> slotsOnTheWayTo(path).stream())
            .distinct()
            .map(Table.TOUCHED::key)
            .map(view::get)
            .anyMatch(index -> index != null && ByteBuffer.wrap(index).getLong() > since)
        || paths.stream().anyMatch(path -> cameAfter(since, path, view));
  }

  /** Follows a command that succeeded. A new name needs no note, since its link has its index. */
  static void note(Command command, long index, Transaction store) {
    boolean leavesLinks =
        command.getChangeObject().hasMarkFolder()
            || (command.hasCreateFiles()
                && command.getCreateFiles().getFilesList().stream().noneMatch(NamedFile::hasPart));
    if (command.getFormat() >= SINCE_FORMAT && !leavesLinks) {
      byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(index).array();
      for (FilePath path : pathsOf(command)) {
        store.put(Table.TOUCHED.key(slotsOnTheWayTo(path).getLast()), value);
      }
    }
  }

  private static List<FilePath> pathsOf(Command command) {
    List<FilePath> paths = new ArrayList<>();
    try {
      for (String name : namesOf(command)) {
        paths.add(FilePath.parseNew(name));
      }
      return paths;
    } catch (RoostException refusedAnyway) {
      return List.of();
    }
  }

  private static List<String> namesOf(Command command) {
    return switch (command.getKindCase()) {
      case CREATE_FILES -> namesOf(command.getCreateFiles());
      case CHANGE_OBJECT -> {
        ChangeObject change = command.getChangeObject();
        yield change.hasBeginUpload() || change.hasAbortUpload()
            ? List.of()
            : List.of(change.getPath());
      }
      case REMOVE -> List.of(command.getRemove().getPath());
      case PURGE -> List.of(command.getPurge().getPath());
      case MOVE -> List.of(command.getMove().getFrom(), command.getMove().getTo());
      case CHOWN -> List.of(command.getChown().getPath());
      case SHARE -> List.of(command.getShare().getPath());
      case TAKE_SNAPSHOT -> List.of(command.getTakeSnapshot().getPath());
      // These have no path, and are so rare that one name serves for each kind.
      case CHANGE_GROUP, WITHDRAW, SET_QUOTA, SET_DRAINING ->
          List.of("/" + command.getKindCase().getNumber());
      // These go by ids that are never used again, or come from the nodes.
      case RESTORE,
          SUBMIT_JOB,
          END_JOB,
          RELOCATE,
          RAISE_FORMAT,
          JOINED,
          OPEN_BLOCK,
          REGISTER_WORKER,
          SET_BOUNDARIES,
          RECORD_RESULTS,
          LOG_GENERATION,
          RECORD_AUDIT,
          UPKEEP,
          REDO_OPEN_WORK,
          KIND_NOT_SET ->
          List.of();
    };
  }

  private static List<String> namesOf(CreateFiles save) {
    return save.getFilesCount() + save.getFoldersCount() > MOST_NAMES
        ? List.of()
        : Stream.concat(
                save.getFilesList().stream().map(Overtaking::nameOf),
                save.getFoldersList().stream())
            .toList();
  }

  /** The parts of one upload are no rivals. */
  private static String nameOf(NamedFile file) {
    return file.hasPart()
        ? "/" + file.getPart().getUpload() + "." + file.getPart().getNumber()
        : file.getPath();
  }

  /** A hash keeps the table small, and holds no purged name. A clash costs only another try. */
  private static List<Long> slotsOnTheWayTo(FilePath path) {
    List<Long> slots = new ArrayList<>(List.of(0L));
    CRC32C hash = new CRC32C();
    for (String name : path.names()) {
      hash.update(("/" + name).getBytes(UTF_8));
      slots.add(1 + hash.getValue() % (SLOTS - 1));
    }
    return slots;
  }

  /** Whether something is there that came later, by itself or with a folder. */
  private static boolean cameAfter(long index, FilePath path, View view) {
    Link link = Link.newBuilder().setFolder(Tree.ROOT).build();
    long latest = 0;
    for (String name : path.names()) {
      link =
          link.hasFile()
              ? null
              : Tree.current(view, link.getFolder()).find(new FilePath(List.of(name)));
      if (link == null) {
        return false;
      }
      latest = Math.max(latest, link.getBorn());
    }
    return latest > index;
  }
}
