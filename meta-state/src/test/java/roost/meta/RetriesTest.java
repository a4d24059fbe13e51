package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.remove;
import static roost.meta.TestLog.snapshot;
import static roost.wire.proto.ErrorCode.ALREADY_EXISTS;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.JobTrust;
import roost.wire.proto.Command;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.SubmitJob;

class RetriesTest {
  private final TestLog log = TestLog.withBlock();

  RetriesTest() throws IOException {
    log.countAll();
    log.put("/in/a/1.vcf", "/in/a/2.vcf", "/one/x.bed", "/one/x.bim", "/table", "/other/table");
  }

  private static JobSpec.Builder night() {
    return JobSpec.newBuilder()
        .setInput("/in")
        .addMoreInputs("/one/x.bed")
        .addReferences("/table")
        .addArgs("--min-mac=20")
        .setOutput("/out");
  }

  private NamedFile shipped(int crc) {
    NamedFile.Builder file = log.file("tool.py", 12).toBuilder();
    file.getDataBuilder().setCrc32C(crc);
    return file.build();
  }

  @Test
  void theSameJobJoinsAndItsShippedFilesAreFreed() throws IOException {
    JobRecord first = log.submit(night().setDeadlineMillis(5), shipped(1));
    long live = log.liveBytes();
    log.put("/one/y.bim", "/unrelated");
    long unrelated = log.liveBytes() - live;

    JobRecord retry =
        log.submit(night().setOutput("/out/").setCommand("again").setDeadlineMillis(9), shipped(1));

    assertThat(retry).isEqualTo(first.toBuilder().setJoined(true).build());
    assertThat(log.jobChanges).containsExactly(first);
    assertThat(log.liveBytes()).isEqualTo(live + unrelated);
  }

  @Test
  void anImportJoinsNoOtherSinceItsSourceMayHaveChanged() throws IOException {
    JobSpec.Builder spec = JobSpec.newBuilder().setJobClass(JobTrust.IMPORT).setOutput("/report");
    log.submit(spec.addArgs("/mnt").addArgs("/in"));

    assertRefused(ALREADY_EXISTS, "changed in the source", () -> log.submit(spec));
  }

  @Test
  void otherOptionsOwnersAndShippedFilesAreRefused() throws IOException {
    log.openToEveryone();
    long first = log.submit(night(), shipped(1)).getId();

    assertRefused(
        ALREADY_EXISTS,
        "Job " + first + " is already making /out, and has other options",
        () -> log.submit(night().addArgs("--more"), shipped(1)));
    assertRefused(ALREADY_EXISTS, "have changed", () -> log.submit(night(), shipped(2)));
    SubmitJob.Builder hers = SubmitJob.newBuilder().setSpec(night()).addAttachments(shipped(1));
    assertRefused(
        ALREADY_EXISTS,
        "belongs to",
        () -> log.run(by("ann", Command.newBuilder().setSubmitJob(hers))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/in/a/2.vcf", "/one/x.bed", "/one/x.bim", "/table"})
  void aReplacedFileOfTheSameSizeIsNoticed(String path) throws IOException {
    log.submit(night());
    log.run(remove(path, false));
    log.run(move("/other/table", path));

    assertRefused(ALREADY_EXISTS, "have changed", () -> log.submit(night()));
  }

  @Test
  void aSideFileIsNoticedAmongManyWithItsStem() throws IOException {
    for (int i = 0; i < 30; i++) {
      log.put("/one/x.a" + i);
    }
    log.submit(night());
    log.run(remove("/one/x.bim", false));

    assertRefused(ALREADY_EXISTS, "have changed", () -> log.submit(night()));
  }

  @Test
  void aSnapshotIsTheSameWhateverBecomesOfItsSource() throws IOException {
    log.run(snapshot("/in", "/frozen"));
    long first = log.submit(night().setInput("/frozen/a")).getId();
    log.put("/in/a/3.vcf");

    assertThat(log.submit(night().setInput("/frozen/a")).getId()).isEqualTo(first);
    log.run(remove("/in/a/1.vcf", false));
    assertRefused(ALREADY_EXISTS, "have changed", () -> log.submit(night().setInput("/frozen/a")));
  }

  @Test
  void anEndedJobLeavesItsOutputFree() throws IOException {
    long first = log.cancel(log.submit(night()).getId()).getId();

    assertThat(log.submit(night().addArgs("--more")).getId()).isGreaterThan(first);
  }
}
