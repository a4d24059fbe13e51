package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestLog.createFiles;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import roost.meta.tables.Table;
import roost.wire.proto.Command;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Replaces;

/** Leaders of format 5 logged such entries. */
class JoinedReplacementsTest {
  @Test
  void upkeepOutlivesTwoReplacementsOfANameInOneEntry() throws IOException {
    TestLog log = new TestLog();
    log.format = 5;
    NamedFile marker =
        log.file("/in/_SUCCESS", 0).toBuilder().setReplaces(Replaces.EMPTY_FILE).build();
    log.run(createFiles(marker));
    log.countAll();
    long job = log.submit(JobSpec.newBuilder().setInput("/in")).getId();
    Command.Builder entry = Command.newBuilder();
    entry.getJoinedBuilder().addSaves(log.stamp(createFiles(marker)));
    entry.getJoinedBuilder().addSaves(log.stamp(createFiles(marker)));
    log.run(entry);

    log.cancel(job);
    log.reap(100);

    assertThat(log.paths()).containsExactly("/in/", "/in/_SUCCESS");
    assertThat(log.rows(Table.HISTORY)).isZero();
  }
}
