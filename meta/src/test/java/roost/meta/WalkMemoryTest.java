package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.namespace.WalkMemory;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Upkeep;

class WalkMemoryTest {
  private final List<JobRecord> jobs = new ArrayList<>();
  private final List<List<NamedFile>> inputs = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {50_000, 100_000_000})
  void everyJobSeesItsOwnInputWhateverEarlierWalksFound(int bytes) throws IOException {
    TestLog log = TestLog.withBlock();
    log.countAll();
    log.walks = new WalkMemory(bytes);
    log.put(
        IntStream.range(0, 20_000)
            .mapToObj(i -> "/in/b%d/r%d/f%d".formatted(i / 10_000, i / 5_000, i))
            .toArray(String[]::new));
    submitAndCheckAll(log);
    log.put("/in/b1/r3/z");
    submitAndCheckAll(log);
    log.run(TestLog.toTrash("/in/b0/r0/f999"));
    submitAndCheckAll(log);
    // The totals above stay as they were.
    log.run(TestLog.move("/in/b0/r1/f9999", "/in/b0/r1/g"));
    submitAndCheckAll(log);
    log.run(TestLog.move("/in/b1", "/in/b2"));
    submitAndCheckAll(log);
    log.run(TestLog.remove("/in/b0", true));
    submitAndCheckAll(log);
  }

  @Test
  void aRemovalBeforeTheTotalsAreCompleteIsAChangeToo() throws IOException {
    TestLog log = TestLog.withBlock();
    log.put("/in/only");
    log.upkeep(Upkeep.newBuilder().setCount(1));
    JobRecord earlier = log.submit(JobSpec.newBuilder().setInput("/in").setOutput("/earlier"));
    log.run(TestLog.remove("/in/only", false));
    log.countAll();

    assertThat(log.input(earlier)).hasSize(1);
    assertThat(log.input(log.submit(JobSpec.newBuilder().setInput("/in").setOutput("/later"))))
        .isEmpty();
  }

  private void submitAndCheckAll(TestLog log) throws IOException {
    jobs.add(log.submit(JobSpec.newBuilder().setInput("/in").setOutput("/out" + jobs.size())));
    inputs.add(
        log.entries().entrySet().stream()
            .filter(entry -> entry.getKey().startsWith("/in/") && !entry.getKey().endsWith("/"))
            .map(
                entry ->
                    NamedFile.newBuilder()
                        .setPath(entry.getKey())
                        .setData(entry.getValue())
                        .build())
            .toList());
    for (int job = 0; job < jobs.size(); job++) {
      assertThat(log.input(jobs.get(job)).equals(inputs.get(job)))
          .as("job %d of %d", job, jobs.size())
          .isTrue();
    }
  }
}
