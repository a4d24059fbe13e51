package roost.meta.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Touches;
import roost.meta.namespace.Tree;
import roost.meta.stored.Link;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Replaces;

/**
 * Holds back a try of a command if one of its names has changed since it was last known to be
 * wanted. Its sender may have given it up, repeated it and gone on. One that still waits sends it
 * again. See journal/late-requests.md.
 */
public record Overtaking(Command command, Touched touched) {
  /** An import's start and its replacement of a file hold earlier imports back. */
  public static final int IMPORTS_SINCE_FORMAT = 8;

  private static final int RIGHTS_FIRST_SINCE_FORMAT = 7;

  public boolean hasHappened(View view) {
    long since = command.getWantedAt();
    if (since == 0) {
      return false;
    }
    if (takesOnlyFreeNames()) {
      return Touches.mayHaveAnyAfter(view, since) && Touches.anyAfter(view, paths(), since);
    }
    List<FilePath> paths = paths();
    return Touches.anyAfter(view, paths.stream().map(this::watchedFor).toList(), since)
        || paths.stream().anyMatch(path -> cameAfter(since, path, view));
  }

  /** Markers and changes of rights ignore that a name was only asked for again. */
  private FilePath watchedFor(FilePath path) {
    return switch (touched.way()) {
      case Touched.MarksFolder _ ->
          command.getFormat() >= Touches.MARKERS_SINCE_FORMAT ? Touches.marker(path) : path;
      case Touched.Governs _ when rightsComeFirst() -> path;
      default -> Touches.nameAlone(path);
    };
  }

  private boolean takesOnlyFreeNames() {
    return touched.way() instanceof Touched.MakesLater
        || (touched.way() instanceof Touched.Saves(CreateFiles save)
            && !(save.getUpdatesImport() && command.getFormat() >= IMPORTS_SINCE_FORMAT)
            && save.getFilesList().stream()
                .allMatch(file -> file.getReplaces() == Replaces.NO_FILE));
  }

  /** Follows a command that succeeded. */
  public void note(long index, Transaction store) {
    if (command.getFormat() < Touches.SINCE_FORMAT) {
      return;
    }
    switch (touched.way()) {
      case Touched.MakesLater _ -> {}
      case Touched.MarksFolder _ -> noteOldLinks(touched.names(), index, store);
      case Touched.Saves(CreateFiles save)
          when save.getFilesList().stream().noneMatch(NamedFile::hasPart) ->
          noteOldLinks(namesThatMayExist(save), index, store);
      case Touched.Saves _,
          Touched.Changes _,
          Touched.Removes _,
          Touched.Governs _,
          Touched.StandsIn _ ->
          paths().forEach(path -> Touches.note(store, path, index));
    }
  }

  /** A new name needs no note, since its link has its index. */
  private static void noteOldLinks(List<String> names, long index, Transaction store) {
    parse(names).stream()
        .filter(path -> !cameAfter(index - 1, path, store))
        .forEach(path -> Touches.note(store, Touches.nameAlone(path), index));
  }

  /** A folder, or another's empty file, that is asked for again keeps its old link. */
  private static List<String> namesThatMayExist(CreateFiles save) {
    return Stream.concat(
            save.getFoldersList().stream(),
            save.getFilesList().stream()
                .filter(file -> file.getReplaces() != Replaces.NO_FILE)
                .map(NamedFile::getPath))
        .toList();
  }

  public void noteRefused(RoostException refusal, long index, Transaction store) {
    if (refusal.code() == ErrorCode.NOT_FOUND
        && touched.way() instanceof Touched.Removes
        && parse(touched.names()).stream()
            .allMatch(path -> Tree.current(store).find(path) == null)) {
      note(index, store);
    }
  }

  private List<FilePath> paths() {
    // No analyst can make or remove a folder of such a name.
    return touched.way() instanceof Touched.StandsIn && rightsComeFirst()
        ? List.of(new FilePath(List.of("..", touched.names().getFirst())))
        : parse(touched.names());
  }

  /** Otherwise a writer who kept asking for a folder could hold off the end of her own rights. */
  private boolean rightsComeFirst() {
    return command.getFormat() >= RIGHTS_FIRST_SINCE_FORMAT;
  }

  private static List<FilePath> parse(List<String> names) {
    List<FilePath> paths = new ArrayList<>();
    try {
      for (String name : names) {
        paths.add(FilePath.parseNew(name));
      }
      return paths;
    } catch (RoostException refusedAnyway) {
      return List.of();
    }
  }

  /** Whether something is there that came later, by itself or with a folder. */
  private static boolean cameAfter(long index, FilePath path, View view) {
    List<Link> way = Tree.current(view).way(path);
    return way.size() == path.names().size()
        && way.stream().anyMatch(link -> link.getBorn() > index);
  }
}
