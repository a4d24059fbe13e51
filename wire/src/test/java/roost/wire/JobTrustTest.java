package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;

class JobTrustTest {
  private static final String SCANS = form("ann", _ -> {});

  @Test
  void analystsShareWhatTheScanKeeps() {
    assertThat(form("bob", _ -> {})).isEqualTo(SCANS);
  }

  @Test
  void noOtherCodeOrShapeKeepsOutputUnderTheScansForm() {
    assertThat(
            Stream.<Consumer<JobSpec.Builder>>of(
                    spec -> spec.setJar("own.jar"),
                    spec -> spec.setJar("own.jar").setKeptForm(SCANS),
                    spec -> spec.setJobClass("roost.stream.StreamJob"),
                    spec -> spec.setHasGatherer(true),
                    spec -> spec.setSplittable(true))
                .map(change -> form("ann", change)))
        .doesNotContain(SCANS);
  }

  @Test
  void aJarsOutputIsKeptForItsOwnerAlone() {
    String anns = form("ann", spec -> spec.setJar("own.jar"));

    assertThat(form("bob", spec -> spec.setJar("own.jar"))).isNotEqualTo(anns);
    assertThat(form("bob", spec -> spec.setKeptForm(anns))).isNotEqualTo(anns);
  }

  private static String form(String owner, Consumer<JobSpec.Builder> change) {
    JobRecord.Builder job = JobRecord.newBuilder().setOwner(owner);
    change.accept(job.getSpecBuilder().setJobClass("roost.scan.ScanJob").setKeptForm("form"));
    return JobTrust.keptForm(job.build());
  }
}
