package roost.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import roost.folders.Presence;

/** Tells a disk that has gone or broken from one that is only full. */
final class DiskProbe {
  static final String FILE = "disk.probe";

  /** With less room than this, a failed write means a full disk and not a broken one. */
  private static final long FULL_BELOW_BYTES = 1 << 20;

  /** The kernel reads a page before it changes a part of it, and would fail on a bad sector. */
  private static final int PAGE_BYTES = 4096;

  private DiskProbe() {}

  /** Fails unless the folder is still there and can be written. Only a write reaches the device. */
  static void check(Presence folder, boolean write) throws IOException {
    if (folder.isGone()) {
      throw new IOException("it was emptied or unmounted");
    }
    Path root = folder.root();
    try (FileChannel file = FileChannel.open(root.resolve(FILE), CREATE, WRITE)) {
      if (write) {
        file.write(ByteBuffer.allocate(PAGE_BYTES), 0);
        file.force(false);
      }
    } catch (IOException e) {
      if (!Files.isWritable(root) || !isFull(root)) {
        throw e;
      }
    }
  }

  static boolean isFull(Path root) throws IOException {
    return Files.getFileStore(root).getUsableSpace() < FULL_BELOW_BYTES;
  }
}
