package roost.folders;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TreesTest {
  @Test
  void aLockedFolderGoesThoughItsNameIsLatin1(@TempDir Path root) throws IOException {
    Path folder = Files.createDirectory(Path.of(URI.create(root.toUri() + "T%FCbingen")));
    Files.writeString(folder.resolve("genotypes"), "0/1");
    Files.setPosixFilePermissions(folder, Set.of());

    Trees.empty(root);

    assertThat(root).isEmptyDirectory();
  }
}
