package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.createFiles;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.share;
import static roost.meta.TestLog.toTrash;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.meta.audit.AuditTrail;
import roost.meta.audit.Deeds;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.AuditRequest;
import roost.wire.proto.NamedFile;

class AuditTrailTest {
  private final TestLog log = TestLog.withBlock();

  AuditTrailTest() throws IOException {
    log.countAll();
  }

  @Test
  void changesAndRefusalsAreFoundByTheirPaths() throws IOException {
    log.run(by("ann", createFiles(log.file("/ann//a/", 1), log.file("/ann/ab", 1))));
    log.run(
        by(
            "ann",
            createFiles(
                IntStream.range(0, 100)
                    .mapToObj(i -> log.file("/ann/many/" + i, 1))
                    .toArray(NamedFile[]::new))));
    log.apply(log.stamp(by("bob", toTrash("/ann/a"))));
    log.apply(log.stamp(by("ann", toTrash("/ann/a/none"))));
    log.run(by("ann", move("/ann", "/moved")));

    assertThat(trail("admin", "/ann/a"))
        .containsExactly(
            "ann write [/ann/a]", "bob remove [/ann/a] refused", "ann move [/ann, /moved]");
    assertThat(trail("admin", "/ann/many/7"))
        .containsExactly("ann write [/ann/many]", "ann move [/ann, /moved]");
  }

  @Test
  void anAnalystSeesOthersEntriesOnlyForWhatWasHersAtTheTime() throws IOException {
    log.run(by("ann", createFiles(log.file("/x/secret", 1))));
    log.run(by("ann", toTrash("/x")));
    log.run(by("bob", createFiles(log.file("/x/b", 1))));
    log.run(by("bob", share("/x", it -> it.addWrite("ann"))));
    log.run(by("ann", createFiles(log.file("/ann/name", 1))));
    log.run(by("ann", move("/ann/name", "/x/c")));

    assertThat(trail("bob", "/x"))
        .containsExactly("bob write [/x/b]", "bob share [/x]", "ann move [/x/c]");
    assertThat(trail("bob", "")).containsExactly("bob write [/x/b]", "bob share [/x]");
  }

  @Test
  void theOldestEntriesMakeRoom() throws IOException {
    for (int i = 0; i < 1000; i++) {
      AuditTrail.append(
          log.store, 100 + i, List.of(Deeds.deed("read", "/" + i).setWho("ann").build()), 5000);
    }

    assertThat(log.rows(Table.AUDIT)).isBetween(80, 110);
    assertThat(trail("admin", "")).endsWith("ann read [/998]", "ann read [/999]");
  }

  private List<String> trail(String reader, String path) throws RoostException {
    return AuditTrail.page(log.store, AuditRequest.newBuilder().setPath(path).build(), reader)
        .getEntriesList()
        .stream()
        .map(
            entry ->
                entry.getWho()
                    + " "
                    + entry.getAction()
                    + " "
                    + entry.getPathsList()
                    + (entry.getRefused() ? " refused" : ""))
        .toList();
  }
}
