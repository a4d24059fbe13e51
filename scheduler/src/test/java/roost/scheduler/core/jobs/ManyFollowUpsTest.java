package roost.scheduler.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.events.Event;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.ChangePlanner;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
import roost.wire.proto.Generation;
import roost.wire.proto.GenerationSummary;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptInput;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.MapInput;
import roost.wire.proto.Phase;
import roost.wire.proto.Reply;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;

/** The scheduler's work is counted by what it allocates, which no other load can change. */
class ManyFollowUpsTest {
  private static final int FOLLOW_UPS = 100;
  private static final int PARTITIONS_PER_WORKER = 4;
  private static final long DIGEST = 77;
  private static final MapInput INPUT =
      MapInput.newBuilder().setFiles(1000).setBytes(1L << 30).build();

  @TempDir Path scratch;

  @Test
  void aFollowUpThatWaitsCostsTheSchedulerNoMoreOnALargeCluster() throws IOException {
    long onFew = costOfWaiting(30);
    long onMany = costOfWaiting(600);

    assertThat(onMany).isLessThan(2 * onFew);
  }

  private long costOfWaiting(int workers) throws IOException {
    Cluster cluster = new Cluster(workers);
    cluster.submit(1);
    long alone = cluster.bytesOfTwoSeconds();
    for (int id = 2; id <= FOLLOW_UPS; id++) {
      cluster.submit(id);
    }
    return cluster.bytesOfTwoSeconds() - alone;
  }

  private static ByteString key(int number) {
    return ByteString.copyFromUtf8("%05d".formatted(number));
  }

  /** One of its workers is draining, and another is cut off. */
  private final class Cluster {
    private final List<String> names;
    private final Script script;
    private final KeptLayout layout;

    Cluster(int workers) {
      names = IntStream.range(0, workers).mapToObj(i -> "abc".charAt(i % 3) + "" + i / 3).toList();
      script = new Script(names.toArray(String[]::new));
      script.on(new Event.Draining(Set.of("c8")));
      script.on(new Event.CutOff(Set.of("c9")));
      List<ByteString> keys =
          IntStream.range(1, PARTITIONS_PER_WORKER * workers).mapToObj(i -> key(10 * i)).toList();
      layout = KeptLayout.newBuilder().setId(1).addAllKeys(keys).build();
    }

    long bytesOfTwoSeconds() {
      script.pass(Duration.ofSeconds(6));
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long before = threads.getCurrentThreadAllocatedBytes();
      script.pass(Duration.ofSeconds(2));
      return threads.getCurrentThreadAllocatedBytes() - before;
    }

    /** Most get as far as waiting for their home's records. */
    void submit(long id) throws IOException {
      JobSpec.Builder spec =
          Inputs.spec()
              .setMaps(1)
              .setReduces(1)
              .setRangePartitioned(true)
              .setKeptForm("form")
              .addKeyRanges(key(10 * (int) id + 1))
              .addKeyRanges(key(10 * (int) id + 2));
      KeptInput.Builder input =
          KeptInput.newBuilder().setFiles(INPUT.getFiles()).setBytes(INPUT.getBytes());
      JobRecord job = Inputs.job(id, spec).toBuilder().setKeptInput(input).build();
      GenerationSummary summary =
          GenerationSummary.newBuilder()
              .setDigest(DIGEST)
              .addSampledKeys(key(10 * (int) id + 1))
              .addKeyWeights(1)
              .setKeyShare(plan(job, null).keyShare())
              .build();
      script.on(new Event.JobChanged(job));
      script.on(new Event.Planned(id, plan(job, summary), List.<TaskResult>of()));
      names.forEach(worker -> answer(worker, id));
      script.pass(Event.Tick.INTERVAL);
      if (id % 10 != 0) {
        script.running(Phase.SAMPLE).stream()
            .filter(run -> run.id().getJob() == id)
            .forEach(script::finish);
      }
      while (!script.proposed.isEmpty()) {
        var boundaries = script.proposed.remove().getSetBoundaries().getBoundaries();
        JobRecord logged = job.toBuilder().setBoundaries(boundaries).build();
        script.on(new Event.Replied(id, Reply.newBuilder().setJob(logged).build()));
      }
    }

    private void answer(String worker, long id) {
      KeptAnswer.Builder answer = KeptAnswer.newBuilder().setJob(id);
      var holding = answer.addShufflesBuilder().setLayout(KeptLayout.newBuilder().setId(1));
      int first = names.indexOf(worker) * PARTITIONS_PER_WORKER;
      IntStream.range(first, first + PARTITIONS_PER_WORKER)
          .forEach(partition -> holding.putOutputsByPartition(partition, 1));
      script.say(worker, WorkerEvent.newBuilder().setKept(answer));
    }

    private Plan plan(JobRecord job, @Nullable GenerationSummary summary) throws IOException {
      Generation.Builder generation =
          Generation.newBuilder().setLayout(layout).setPartitionsWanted(layout.getKeysCount() + 1);
      generation.addMapsBuilder().setOutput(1).setGroup(1).setInput(INPUT);
      return ChangePlanner.plan(
          new Planner(scratch, 1 << 20),
          job,
          new Base(generation.build(), summary, List.of(), _ -> {}),
          _ -> {
            throw new AssertionError("The whole input was walked");
          });
    }
  }
}
