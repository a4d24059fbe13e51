package roost.folders;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoomTest {
  @Test
  void keysTakeTurnsAmongTheFoldersThatHaveRoom(@TempDir Path root) {
    Path full = Path.of("/proc/no/room");
    List<Path> folders = List.of(full, root.resolve("a/new"), root.resolve("b/new"));

    assertThat(LongStream.range(0, 4).mapToObj(key -> Room.inTurn(folders, key)))
        .containsExactly(folders.get(1), folders.get(2), folders.get(1), folders.get(2));
  }
}
