package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import roost.meta.cluster.Trust;
import roost.meta.loss.LossWatch;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Relocate;
import roost.wire.proto.SetDraining;
import roost.wire.proto.Upkeep;

/**
 * A new leader can't tell whether its log lacks the last saves until one of their witnesses
 * reports.
 */
class AbsentWitnessesTest {
  private TestCluster cluster;
  private LossWatch watch;
  private List<String> panel;

  @Test
  void nothingIsDeletedUntilOneIsBackAndShowsTheLoss() throws RoostException {
    electWithout(3, 8);
    assertThat(trust().mayDelete()).isFalse();

    // Neither later saves nor a later leader end the wait.
    save();
    elect();
    assertThat(trust()).isEqualTo(Trust.UNWITNESSED);

    watch.hear(report(panel.getFirst()).setAppliedIndex(cluster.log.index + 1_000_000).build());
    assertThat(trust()).isEqualTo(Trust.SUSPECT);
    logWhatIsDue();
    assertThat(Trust.of(cluster.log.store, 0)).isEqualTo(Trust.SUSPECT);
  }

  @Test
  void oneThatShowsNoLossEndsTheHoldAndTheWorkersLearnOfThat() throws RoostException {
    electWithout(3, 8);
    long revision = revision();

    watch.hear(report(panel.getLast()).build());
    assertThat(trust()).isEqualTo(Trust.NORMAL);
    logWhatIsDue();

    assertThat(Trust.of(cluster.log.store, 0)).isEqualTo(Trust.NORMAL);
    assertThat(revision()).isGreaterThan(revision);
  }

  @Test
  void soDoesAResume() throws RoostException {
    electWithout(3, 8);

    run(Command.newBuilder().setRelocate(Relocate.newBuilder().setResume(true)));
    elect();

    assertThat(trust()).isEqualTo(Trust.NORMAL);
  }

  @Test
  void twoFailuresHoldNothing() throws RoostException {
    electWithout(2, 8);
    assertThat(trust()).isEqualTo(Trust.NORMAL);
  }

  @Test
  void norDoWitnessesThatWereDrained() throws RoostException {
    electWithout(0, 8);
    cluster.log.run(
        Command.newBuilder()
            .setSetDraining(SetDraining.newBuilder().addAllWorkers(panel).setDraining(true)));
    panel.forEach(cluster::stop);
    elect();

    assertThat(trust()).isEqualTo(Trust.NORMAL);
  }

  @Test
  void format7LogsNoWitnesses() throws RoostException {
    electWithout(3, 7);
    assertThat(cluster.log.state.cluster().getWitnessesList()).isEmpty();
  }

  private void electWithout(int witnesses, int format) throws RoostException {
    cluster = new TestCluster(2, 4, 1, format);
    cluster.write("r1w1");
    elect();
    save();
    panel = cluster.leader.witnessNames(List.of());
    panel.subList(0, witnesses).forEach(cluster::stop);
    elect();
  }

  private void elect() throws RoostException {
    cluster.failOver();
    watch = new LossWatch(cluster.log.state, cluster.log.term, () -> 0, cluster.random);
    cluster.workers.values().stream()
        .filter(worker -> worker.up)
        .forEach(worker -> watch.hear(report(worker.name).build()));
    cluster.run(TestCluster.REPAIR_SECONDS / 2);
    logWhatIsDue();
  }

  private void save() throws RoostException {
    assertThat(cluster.leader.witnesses(Set.of())).hasSize(3);
    logWhatIsDue();
    run(Command.newBuilder().setUpkeep(Upkeep.getDefaultInstance()));
  }

  private void run(Command.Builder command) throws RoostException {
    assertThat(watch.setFloor(command)).isTrue();
    cluster.log.run(command);
  }

  private void logWhatIsDue() throws RoostException {
    for (int tick = 0; tick < 5; tick++) {
      Command.Builder due = watch.due(cluster.log.store, cluster.leader).orElse(null);
      if (due != null) {
        cluster.log.run(due);
        watch.logged(due);
      }
    }
  }

  private Heartbeat.Builder report(String worker) {
    return Heartbeat.newBuilder().setWorker(worker).setIncarnation(cluster.log.incarnation(worker));
  }

  private Trust trust() {
    return watch.trustIn(cluster.log.store);
  }

  private long revision() {
    return cluster.log.state.topology().groups().iterator().next().getRevision();
  }
}
