package roost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.store.disk.Disk;
import roost.wire.proto.Attestation;
import roost.wire.proto.LogPosition;
import roost.wire.proto.NotaryCall;

/** What a notary answers, across restarts and failing disks. */
class NotaryTest {
  private static final NotaryCall QUESTION = NotaryCall.newBuilder().setTo("w1").build();

  @TempDir Path root;
  @AutoClose private final Disk disk = new Disk();

  @Test
  void itKeepsTheFurthestPositionOfTheLatestOrigin() throws IOException {
    assertThat(start(root).serve(QUESTION).hasPosition()).isFalse();

    Notary notary = start(root);
    for (Attestation told : List.of(at(7, 2, 10), at(7, 3, 9), at(7, 2, 99))) {
      notary.serve(QUESTION.toBuilder().setAttestation(told).build());
    }
    assertThat(start(root).serve(QUESTION)).isEqualTo(at(7, 3, 9));

    notary.serve(QUESTION.toBuilder().setAttestation(at(-8, 1, 1)).build());
    assertThat(start(root).serve(QUESTION)).isEqualTo(at(-8, 1, 1));
  }

  @Test
  void itAnswersOnlyOnceSomeDiskHasThePosition() throws IOException {
    Path broken = root.resolve("missing");
    NotaryCall call = QUESTION.toBuilder().setAttestation(at(7, 2, 10)).build();

    assertThatThrownBy(() -> start(broken).serve(call)).hasMessageContaining("cannot write");
    start(broken, root).serve(call);

    assertThat(start(broken, root).serve(QUESTION)).isEqualTo(at(7, 2, 10));
  }

  @Test
  void itDoesNotSpeakForTheWorkerThatHadItsAddress() {
    assertThatThrownBy(() -> start(root).serve(QUESTION.toBuilder().setTo("w2").build()))
        .hasMessageContaining("meant for w2");
  }

  @Test
  void aFileOfAnotherVersionIsRefusedButADamagedOneIsNot() throws IOException {
    byte[] page = TwinPages.page(2, 1, 7, 5, 2, 10);
    Files.write(root.resolve(Notary.FILE), page);
    assertThatThrownBy(() -> start(root)).hasMessageContaining("attested has format 2");

    page[0] ^= 1;
    Files.write(root.resolve(Notary.FILE), page);
    assertThat(start(root).serve(QUESTION).hasPosition()).isFalse();
  }

  private Notary start(Path... folders) throws IOException {
    return new Notary("w1", List.of(folders), disk);
  }

  private static Attestation at(long origin, long term, long index) {
    LogPosition.Builder position = LogPosition.newBuilder().setTerm(term).setIndex(index);
    return Attestation.newBuilder().setOrigin(origin).setMark(5).setPosition(position).build();
  }
}
