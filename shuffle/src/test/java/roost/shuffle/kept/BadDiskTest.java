package roost.shuffle.kept;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.files.Disks;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.source.Outputs;
import roost.throttle.Throttle;

class BadDiskTest {
  @Test
  void aFolderThatCannotBeMadeOrListedStopsNoStart(@TempDir Path root) throws IOException {
    Path bad = Files.createDirectory(root.resolve("bad"));
    Files.createSymbolicLink(WorkerFolder.kept(bad), WorkerFolder.kept(bad));
    Path good = root.resolve("good");
    Path remains = Files.createDirectories(WorkerFolder.kept(good).resolve("remains"));
    Disks disks =
        new Disks(
            new SpaceLedger(List.of(bad, good), _ -> new SpaceLedger.Gauge(1, 1)), Throttle.NONE);

    try (HomeMemory memory = new HomeMemory(1 << 20, 1)) {
      KeptShuffles kept = new KeptShuffles(disks, new Outputs(1 << 20), memory, 1 << 20);
      kept.close();
      assertThat(kept.all()).isEmpty();
      assertThat(remains).doesNotExist();
    }
  }
}
