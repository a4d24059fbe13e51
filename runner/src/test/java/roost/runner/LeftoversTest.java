package roost.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftoversTest {
  @Test
  void aJvmsFolderIsNoLeftoverUntilSomethingIsInIt(@TempDir Path temporary) throws IOException {
    Path folder =
        Files.createDirectory(temporary.resolve("hsperfdata_" + System.getProperty("user.name")));
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    assertThat(Leftovers.isLeftByEveryJvm(folder)).isTrue();

    Files.createFile(folder.resolve("marker"));
    assertThat(Leftovers.isLeftByEveryJvm(folder)).isFalse();
  }
}
