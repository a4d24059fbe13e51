package roost.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFactsTest {
  @TempDir Path folder;

  @Test
  void foldersHaveTheSameDeviceOnlyOnOneFileSystem() throws IOException {
    Path beside = Files.createDirectory(folder.resolve("beside"));

    assertThat(devicesOf(folder)).isEqualTo(devicesOf(beside));
    assertThat(devicesOf(folder)).isNotEqualTo(devicesOf(Path.of("/dev")));
    assertThat(devicesOf(folder.resolve("gone"))).isEmpty();
  }

  private static List<Long> devicesOf(Path disk) {
    return DiskFacts.of(List.of(disk)).getDevicesList();
  }
}
