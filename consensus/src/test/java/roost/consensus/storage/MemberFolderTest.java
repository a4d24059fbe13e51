package roost.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.Trees;

class MemberFolderTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  @TempDir Path root;

  @Test
  void anUnknownFormatIsRefusedAndLeftAlone() throws IOException {
    Path format = Files.writeString(root.resolve("format"), "roost metadata folder, format 2\n");
    assertThatThrownBy(() -> MemberFolder.open(root, MEMBERS))
        .hasMessageContaining("does not know");
    assertThat(Trees.list(root)).containsExactly(format);
    assertThat(format).hasContent("roost metadata folder, format 2");
  }

  @Test
  void otherMemberNamesAreRefused() throws IOException {
    MemberFolder.open(root, MEMBERS).close();
    assertThatThrownBy(() -> MemberFolder.open(root, List.of("a")))
        .hasMessageContaining("members a,b,c");
  }

  @Test
  void aFolderServesOneMemberAtATime() throws IOException {
    try (MemberFolder first = MemberFolder.open(root, MEMBERS)) {
      Path inUse = Files.createFile(first.scratch().resolve("in use"));
      assertThatThrownBy(() -> MemberFolder.open(root, MEMBERS)).hasMessageContaining("in use");
      assertThat(inUse).exists();
    }
    MemberFolder.open(root, MEMBERS).close();
  }

  @Test
  void aStartClearsWhatAnInterruptedInstallLeft() throws IOException {
    Path replaced;
    try (MemberFolder folder = MemberFolder.open(root, MEMBERS)) {
      replaced = folder.current().path();
      MemberFolder.ReplicaFolder staged =
          new MemberFolder.ReplicaFolder(folder.scratch().resolve("whole"));
      Files.writeString(Files.createDirectories(staged.state()).resolve("file"), "new");
      folder.promote(staged);
      Files.createDirectory(folder.scratch().resolve("partial"));
    }
    try (MemberFolder folder = MemberFolder.open(root, MEMBERS)) {
      assertThat(folder.current().state().resolve("file")).hasContent("new");
      assertThat(folder.scratch()).isEmptyDirectory();
      assertThat(replaced).doesNotExist();
    }
  }
}
