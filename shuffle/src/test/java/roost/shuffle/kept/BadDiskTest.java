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
import roost.wire.proto.KeptLayout;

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

  @Test
  void aFolderThatCouldNotBeRemovedGoesOnceItCan(@TempDir Path root) throws IOException {
    Disks disks =
        new Disks(new SpaceLedger(List.of(root), _ -> new SpaceLedger.Gauge(1, 1)), Throttle.NONE);
    try (HomeMemory memory = new HomeMemory(1 << 20, 1)) {
      KeptShuffles kept = new KeptShuffles(disks, new Outputs(1 << 20), memory, 1 << 20);
      KeptShuffle shuffle = kept.acquire("form", KeptLayout.newBuilder().setId(1).build());
      Path folder = Files.createDirectories(shuffle.folder().paths().getFirst());
      Files.writeString(folder.resolve("run"), "genotypes");
      kept.releaseUnchanged(shuffle);
      Path top = WorkerFolder.kept(root);
      Path away = Files.move(top, root.resolve("away"));
      Files.createSymbolicLink(top, top);
      kept.trim();
      Files.delete(top);
      Files.move(away, top);
      assertThat(folder).exists();

      kept.trim();

      kept.close();
      assertThat(folder).doesNotExist();
    }
  }
}
