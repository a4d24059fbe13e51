package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import roost.wire.proto.Boundaries;
import roost.wire.proto.HomesChanged;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerInfo;

class AmendmentsTest {
  private static final long JOB = 7;

  private final Random random = new Random(1);
  private final Amendments session = new Amendments();

  @Test
  void changedHomesGiveTheSchedulersList() {
    JobSetup old = expand(order().setSetup(randomSetup())).getSetup();
    for (int round = 0; round < 500; round++) {
      JobSetup latest = randomSetup();
      old = expand(order().setHomesChanged(Amendments.between(old, latest))).getSetup();
      assertThat(old).isEqualTo(latest);
    }
  }

  @Test
  void changedSourcesGiveTheSchedulersList() {
    MapOutputs old = expand(order().setMapOutputs(randomOutputs())).getMapOutputs();
    for (int round = 0; round < 500; round++) {
      MapOutputs latest = randomOutputs();
      old = expand(order().setSourcesChanged(Amendments.between(old, latest))).getMapOutputs();
      assertThat(old).isEqualTo(latest);
    }
  }

  @Test
  void aCutComesWithoutThePartitionsKeys() {
    JobSetup.Builder setup = randomSetup().toBuilder();
    Boundaries.Builder boundaries = setup.getJobBuilder().getBoundariesBuilder().setUncut(true);
    boundaries.getKeptBuilder().addKeys(ByteString.copyFrom(new byte[1000]));
    JobSetup old = expand(order().setSetup(setup)).getSetup();
    boundaries.clearUncut().addKeys(ByteString.copyFromUtf8("part"));
    setup.setReduces(2);

    assertThat(Amendments.isCutOf(old.getJob(), setup.getJob())).isTrue();
    HomesChanged change = Amendments.between(old, setup.build());
    assertThat(change.getSerializedSize()).isLessThan(100);
    assertThat(expand(order().setHomesChanged(change)).getSetup()).isEqualTo(setup.build());
  }

  @Test
  void aChangeToAForgottenJobIsRefused() {
    MapOutputs outputs = randomOutputs();
    expand(order().setMapOutputs(outputs));
    expand(order().setForgetJob(JOB));

    assertThatIllegalStateException()
        .isThrownBy(() -> expand(order().setSourcesChanged(Amendments.between(outputs, outputs))));
  }

  private SchedulerOrder expand(SchedulerOrder.Builder order) {
    return session.expand(order.build());
  }

  private static SchedulerOrder.Builder order() {
    return SchedulerOrder.newBuilder();
  }

  private JobSetup randomSetup() {
    Map<String, PartitionHome.Builder> homes = new LinkedHashMap<>();
    for (int partition = 0; partition < 3; partition++) {
      WorkerInfo home = randomWorker();
      homes
          .computeIfAbsent(home.getName(), _ -> PartitionHome.newBuilder().setWorker(home))
          .addPartitions(partition);
    }
    JobSetup.Builder setup = JobSetup.newBuilder().setJob(JobRecord.newBuilder().setId(JOB));
    homes.values().forEach(setup::addHomes);
    for (int mapper = 0; mapper < 4; mapper++) {
      if (random.nextBoolean()) {
        setup.addMappers(randomWorker().toBuilder().setName("w" + mapper));
      }
    }
    return setup.build();
  }

  private MapOutputs randomOutputs() {
    MapOutputs.Builder outputs = MapOutputs.newBuilder().setJob(JOB).setDigest(99);
    List<WorkerInfo> sources = new ArrayList<>();
    for (int map = 0; map < 8; map++) {
      WorkerInfo source = randomWorker();
      if (random.nextInt(4) > 0 && !sources.contains(source)) {
        sources.add(source);
      }
      outputs.addMapDigests(map).addSources(sources.indexOf(source)).addOutputs(random.nextInt(2));
    }
    return outputs.addAllWorkers(sources).build();
  }

  /** A worker may come back at another address. */
  private WorkerInfo randomWorker() {
    return WorkerInfo.newBuilder()
        .setName("w" + random.nextInt(3))
        .setAddress("host:" + random.nextInt(2))
        .build();
  }
}
