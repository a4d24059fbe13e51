package roost.faults.nemesis;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;

/** One machine's ext4 file system, on a loop device. */
final class Disk {
  // The long commit interval leaves unsynced whatever Roost does not sync itself.
  private static final String MOUNT = "mount -o loop,discard,commit=600 \"$1.img\" \"$1\"";

  interface Step {
    void on(Disk disk) throws IOException, InterruptedException;
  }

  private final Path mount;

  Disk(Path mount) throws IOException, InterruptedException {
    this.mount = mount;
    Shell.run("mkdir \"$1\"; mkfs.ext4 -q -m 0 -J size=16 \"$1.img\" 2g; " + MOUNT, mount);
  }

  /** The node's folder. */
  Path folder() {
    return mount.resolve("node");
  }

  void empty() throws IOException, InterruptedException {
    Shell.run("rm -rf \"$1\"; sync -f \"$2\"", folder(), mount);
  }

  boolean hasBackup() {
    return Files.exists(Path.of(mount + ".old"));
  }

  void backUp() throws IOException, InterruptedException {
    Shell.run("rm -rf \"$2.old\"; cp -a \"$1\" \"$2.old\"", folder(), mount);
  }

  void restoreBackup() throws IOException, InterruptedException {
    Shell.run("rm -rf \"$1\"; cp -a \"$2.old\" \"$1\"; sync -f \"$2\"", folder(), mount);
  }

  /** Takes all free space. */
  void fill() throws IOException, InterruptedException {
    Shell.run(
        """
        touch "$1/filler" || exit 0
        for step in 256M 16M 1M 64K 4K; do
          while fallocate -o "$(stat -c %s "$1/filler")" -l $step "$1/filler"; do :; done
        done
        """,
        mount);
  }

  void fillAllBut(int mebibytes) throws IOException, InterruptedException {
    Shell.run("fallocate -l $2M \"$1/filler\"", mount, freeMib() - mebibytes);
  }

  long freeMib() throws IOException {
    return Files.getFileStore(mount).getUsableSpace() >> 20;
  }

  void unfill() throws IOException, InterruptedException {
    Shell.run("rm -f \"$1/filler\"; sync -f \"$1\"", mount);
  }

  /** Makes every write wait until {@link #thaw}. */
  void freeze() throws IOException, InterruptedException {
    Shell.run("fsfreeze --freeze \"$1\"", mount);
  }

  void thaw() throws IOException, InterruptedException {
    Shell.run("fsfreeze --unfreeze \"$1\"", mount);
  }

  /** Stops the file system without flushing its journal or its data, as a power cut does. */
  void dropUnsynced() throws IOException, InterruptedException {
    Shell.run("xfs_io -x -c shutdown \"$1\"", mount);
  }

  /** While a dying runner holds the stopped file system, a mount would get that one again. */
  void remount() throws IOException, InterruptedException {
    String unmount =
        """
        for _ in $(seq 100); do umount "$1" && break; sleep 0.1; done
        for _ in $(seq 100); do [ -z "$(losetup -j "$1.img")" ] && break; sleep 0.1; done
        """;
    Shell.run(unmount + MOUNT, mount);
  }

  /** Leaves the bare mount point, as when a device vanishes. */
  void detach() throws IOException, InterruptedException {
    Shell.run("umount --lazy \"$1\"", mount);
  }

  void attach() throws IOException, InterruptedException {
    Shell.run(MOUNT, mount);
  }

  /** The files in a subfolder that take space. They may vanish at any time. */
  List<Path> files(String subfolder) throws IOException, InterruptedException {
    String script =
        "find \"$1\" -type f -printf '%b %p\\n' 2>/dev/null | sed -n 's/^[1-9][0-9]* //p'";
    return Shell.run(script, folder().resolve(subfolder)).lines().map(Path::of).toList();
  }

  List<String> filesWith(String text, String subfolder) throws IOException, InterruptedException {
    return Shell.run("grep -rlsF \"$1\" \"$2\" || true", text, folder().resolve(subfolder))
        .lines()
        .toList();
  }

  /** Flips one bit, as rot does: without a trace in the file's time. False if the file is gone. */
  static boolean flipBit(Path file, Random random) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      FileTime modified = Files.getLastModifiedTime(file);
      long position = (long) (random.nextDouble() * channel.size());
      ByteBuffer one = ByteBuffer.allocate(1);
      if (channel.read(one, position) != 1) {
        return false;
      }
      one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(8))));
      channel.write(one.flip(), position);
      Files.setLastModifiedTime(file, modified);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }
}
