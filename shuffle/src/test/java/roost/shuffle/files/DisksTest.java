package roost.shuffle.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.throttle.Throttle;

class DisksTest {
  @Test
  void ofCrowdedDisksThoseWithRoomTakeTurns(@TempDir Path parent) throws IOException {
    List<Long> freeMib = List.of(1024L, 1800L, 1900L, 1030L);
    List<Path> roots = new ArrayList<>();
    for (long free : freeMib) {
      roots.add(Files.createDirectory(parent.resolve(free + " free")));
      Files.createFile(roots.getLast().resolve(WorkerFolder.IDENTITY));
    }
    Disks disks =
        new Disks(
            new SpaceLedger(
                roots,
                root -> new SpaceLedger.Gauge(1L << 40, freeMib.get(roots.indexOf(root)) << 20)),
            Throttle.NONE);

    assertThat(IntStream.range(0, 8).map(_ -> disks.choose())).containsOnly(1, 2);
  }
}
