package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.wire.proto.Command;
import roost.wire.proto.Replaces;

class SavesTest {
  @ParameterizedTest
  @CsvSource({"NO_FILE, true", "EMPTY_FILE, false", "ANY_FILE, false"})
  void onlyASaveThatReplacesNothingSharesAnEntry(Replaces replaces, boolean joins) {
    Command.Builder save = Command.newBuilder();
    save.getCreateFilesBuilder().addFilesBuilder().setPath("/a");
    save.getCreateFilesBuilder().addFilesBuilder().setPath("/b").setReplaces(replaces);

    assertThat(Saves.mayJoin(save.build())).isEqualTo(joins);
  }
}
