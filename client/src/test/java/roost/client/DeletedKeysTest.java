package roost.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.wire.proto.Removed;

class DeletedKeysTest {
  private final List<Removed.Builder> trash = new ArrayList<>();

  @Test
  void keysThatWentAfterTheFolderAreItsLastRemoval() {
    removed("/f").setFolder(true);
    key("/f/a");
    key("/f/b");
    key("/f").setFolder(true).setUnlisted(true);
    removed("/f/overwritten");

    assertThat(lastIds()).containsExactly(2L, 1L);
  }

  @Test
  void aFolderThatWentEmptyEndsTheDeletionBefore() {
    key("/f/earlier");
    key("/f").setFolder(true).setUnlisted(true);
    key("/f/later");

    assertThat(lastIds()).containsExactly(2L);
  }

  @Test
  void aKeyThatWentTwiceComesBackAsItLastWas() {
    key("/f/a");
    key("/f/a");

    assertThat(lastIds()).containsExactly(1L);
  }

  @Test
  void aLaterRemovalOfThePathItselfComesFirst() {
    key("/f/a");
    key("/f");

    assertThat(lastIds()).isEmpty();
  }

  private Removed.Builder key(String path) {
    return removed(path).setByKey(true);
  }

  private Removed.Builder removed(String path) {
    Removed.Builder removed = Removed.newBuilder().setRemovedBy("ann");
    removed.getPartBuilder().setId(trash.size()).setPath(path);
    trash.add(removed);
    return removed;
  }

  private List<Long> lastIds() {
    return DeletedKeys.lastOf("/f", trash.stream().map(Removed.Builder::build).toList()).stream()
        .map(removed -> removed.getPart().getId())
        .toList();
  }
}
