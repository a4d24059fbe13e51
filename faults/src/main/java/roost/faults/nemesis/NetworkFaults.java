package roost.faults.nemesis;

import static roost.faults.nemesis.Cluster.each;

import java.util.List;

/** Faults of the network. Packets vanish, and no connection is reset. */
final class NetworkFaults {
  private NetworkFaults() {}

  static void partition(Stage stage) throws InterruptedException {
    partition(stage, stage.victims());
  }

  static void partitionLeader(Stage stage) throws InterruptedException {
    partition(stage, List.of(stage.leader()));
  }

  static void partitionRack(Stage stage) throws InterruptedException {
    partition(stage, stage.rack());
  }

  private static void partition(Stage stage, List<Machine> victims) throws InterruptedException {
    stage.awaitMoment();
    stage.part(victims);
    stage.tolerate(victims);
  }

  static void oneWay(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.victims();
    stage.awaitMoment();
    if (stage.random().nextBoolean()) {
      stage.cut(victims, stage.allBut(victims));
      stage.tolerate(victims + " unheard");
    } else {
      stage.cut(stage.allBut(victims), victims);
      stage.tolerate(victims + " deaf");
    }
  }

  /** One worker can't reach the other workers, yet looks well to the metadata service. */
  static void partial(Stage stage) throws InterruptedException {
    List<Machine> workers = stage.cluster().workers();
    List<Machine> drawn = stage.pick(workers, stage.random().nextInt(2, workers.size() + 1));
    List<Machine> others = drawn.subList(1, drawn.size());
    stage.awaitMoment();
    stage.cut(others, drawn.subList(0, 1));
    stage.tolerate(drawn.getFirst() + " from " + others);
  }

  static void lossy(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.victims();
    int percent = stage.random().nextInt(5, 30);
    each(victims, machine -> machine.losePackets(percent));
    stage.tolerate(victims + " lose " + percent + "%", 6);
  }

  /** Splits that shift faster than Roost can settle, with kills among them. */
  static void storm(Stage stage) throws InterruptedException {
    List<Machine> all = stage.cluster().all;
    for (int i = 0; i < 8; i++) {
      List<Machine> side = stage.pick(all, stage.random().nextInt(1, all.size() / 2 + 1));
      List<Machine> killed = stage.pick(all, stage.random().nextInt(2));
      stage.part(side);
      each(killed, Machine::kill);
      each(killed, Machine::start);
      stage.endure(side + " parted, " + killed + " restarted", stage.random().nextInt(1, 5));
      each(all, Machine::hearAll);
    }
  }
}
