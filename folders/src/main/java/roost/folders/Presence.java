package roost.folders;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * Tells whether a worker's folder is still the one that it was. An identity file alone doesn't
 * prove that: a start without the disk leaves one on the bare mount point.
 */
public final class Presence {
  private final Path root;
  private final Object deviceAndInode;

  public Presence(Path root) throws IOException {
    this.root = root;
    deviceAndInode = deviceAndInode(root);
  }

  public Path root() {
    return root;
  }

  /** Whether it has been emptied or unmounted. */
  public boolean isGone() throws IOException {
    try {
      Files.size(root.resolve(WorkerFolder.IDENTITY));
      return !deviceAndInode.equals(deviceAndInode(root));
    } catch (NoSuchFileException e) {
      return true;
    }
  }

  public static String mountPointOf(Path folder) throws IOException {
    FileStore volume = Files.getFileStore(folder);
    // Java gives the mount point only in this text. The device's name may change at a boot.
    return volume.toString().replace(" (" + volume.name() + ")", "");
  }

  private static Object deviceAndInode(Path folder) throws IOException {
    return Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
  }
}
