package roost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.wire.WorkerFolder;

class FolderClaimTest {
  @TempDir Path root;

  @Test
  void aFolderRemembersItsWorkerAndCluster() throws IOException {
    try (FolderClaim claim = acquire("w1")) {
      claim.join("ours");
    }
    assertThatThrownBy(() -> acquire("w2")).hasMessageContaining("belongs to worker w1, not to w2");
    try (FolderClaim claim = acquire("w1")) {
      assertThatThrownBy(() -> claim.join("theirs")).hasMessageContaining("cluster ours");
      assertThat(claim.clusterId()).isEqualTo("ours");
    }
  }

  @Test
  void aFolderInUseIsRefused() throws IOException {
    try (FolderClaim _ = acquire("w1")) {
      assertThatThrownBy(() -> acquire("w1")).hasMessageContaining("in use");
    }
  }

  @Test
  void aForeignFolderIsLeftAsItWas() throws IOException {
    Files.writeString(root.resolve("thesis.tex"), "");
    assertThatThrownBy(() -> acquire("w1")).hasMessageContaining("holds 'thesis.tex'");
    assertThat(root.toFile().list()).containsExactly("thesis.tex");
  }

  @Test
  void anUnknownFormatIsLeftAsItWas() throws IOException {
    Files.writeString(root.resolve("worker.properties"), "format=2\nname=w1\n");
    assertThatThrownBy(() -> acquire("w1")).hasMessageContaining("has format 2");
    assertThat(root.toFile().list()).containsExactly("worker.properties");
  }

  private FolderClaim acquire(String name) throws IOException {
    return FolderClaim.acquire(new WorkerFolder(root), name);
  }
}
