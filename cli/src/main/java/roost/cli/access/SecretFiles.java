package roost.cli.access;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** New files and folders that are their owner's alone from the start. Neither replaces anything. */
final class SecretFiles {
  private SecretFiles() {}

  static Path createFolder(Path folder) throws IOException {
    return Files.createDirectory(folder, asFileAttribute(fromString("rwx------")));
  }

  static void create(Path file, String text) throws IOException {
    try (Writer writer =
        Channels.newWriter(
            Files.newByteChannel(
                file, Set.of(CREATE_NEW, WRITE, SYNC), asFileAttribute(fromString("rw-------"))),
            StandardCharsets.UTF_8)) {
      writer.write(text);
    }
  }
}
