package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.RoostException;

class ClientConfigTest {
  @TempDir Path folder;

  @Test
  void savesAFileThatOnlyItsOwnerCanRead() throws IOException {
    ClientConfig config = new ClientConfig(List.of("a:1", "b:2"), "s3\\cr=et");
    Path file = folder.resolve("client.conf");
    config.save(file);
    assertThat(ClientConfig.load(file)).isEqualTo(config);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(config.toString()).doesNotContain("s3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "meta=a:1", "meta=a\nsecret=s", "meta=a:1\nsecret=s\nmtea=b:2"})
  void refusesABadFileByName(String text) throws IOException {
    Path file = Files.writeString(folder.resolve("bad.conf"), text);
    assertThatThrownBy(() -> ClientConfig.load(file))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining("bad.conf");
  }
}
