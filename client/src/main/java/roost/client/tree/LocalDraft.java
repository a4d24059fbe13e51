package roost.client.tree;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import roost.folders.Syncs;

/** Gives a finished local file its final name, beside it, and never replaces another file. */
public final class LocalDraft {
  private LocalDraft() {}

  /**
   * A rename replaces what has come since any check, while a link is refused.
   *
   * @throws FileAlreadyExistsException if the name is taken
   */
  public static void publish(Path draft, Path target) throws IOException {
    try {
      Files.createLink(target, draft);
    } catch (FileAlreadyExistsException e) {
      throw new FileAlreadyExistsException(target.toString());
    } catch (FileSystemException | UnsupportedOperationException noHardLinks) {
      renameIfFree(draft, target);
      return;
    }
    Files.delete(draft);
  }

  /** The same, so that a power cut leaves a file or a folder whole, or else absent. */
  public static void publishDurably(Path draft, Path target) throws IOException {
    Syncs.syncTree(draft);
    if (Files.isDirectory(draft)) {
      Files.move(draft, target); // A folder's rename can replace only an empty folder.
    } else {
      publish(draft, target);
    }
    try {
      Syncs.sync(target.toAbsolutePath().resolveSibling(""));
    } catch (AccessDeniedException ignored) {
      // A folder that can only be written to can't be opened. The file is whole if it is there.
    }
  }

  /**
   * Java's rename only looks for the target first, so rivals for a name take turns. A reserved name
   * would be left empty by a kill, while a lock goes with its process.
   */
  static synchronized void renameIfFree(Path draft, Path target) throws IOException {
    int name = String.valueOf(target.getFileName()).toLowerCase(Locale.ROOT).hashCode();
    Path lock = target.resolveSibling(".roost-%08x.lock".formatted(name));
    try (FileChannel file = FileChannel.open(lock, CREATE, WRITE)) {
      var unused = file.lock();
      Files.move(draft, target);
    } finally {
      Files.deleteIfExists(lock);
    }
  }
}
