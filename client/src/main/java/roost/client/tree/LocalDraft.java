package roost.client.tree;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      reserveAndRename(draft, target);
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

  private static void reserveAndRename(Path draft, Path target) throws IOException {
    Files.createFile(target);
    try {
      Files.move(draft, target, ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(target);
      throw e;
    }
  }
}
