package roost.throttle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/**
 * A file in memory for a worker's budgets. On a disk they would hang with it, or crash the
 * processes that have them mapped.
 */
public record SharedMemory(Path path) implements Closeable {
  /** The name follows from the owner's, so a worker replaces the file that it left when killed. */
  public static SharedMemory create(String owner) throws IOException {
    Path path = Path.of("/dev/shm/roost-devices-" + UUID.nameUUIDFromBytes(owner.getBytes(UTF_8)));
    Files.deleteIfExists(path);
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    path.toFile().deleteOnExit();
    return new SharedMemory(path);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
