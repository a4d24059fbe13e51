package roost.scheduler.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.Inputs.extent;
import static roost.scheduler.Inputs.file;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.simulation.Timeline.SECOND;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** How close costly reduces come to all cores ending together, on the simulated clock. */
class LongReducesTest {
  private static final int SLOTS = 8;
  private static final double KEPT_BYTES_PER_WORKER = 33e9;

  /** A worker's share of the leader's 400,000, among 600. */
  private static final int KEYS_PER_WORKER = 666;

  @Test
  void aLateDeathCostsLittleMoreThanItsShareOfTheCores() {
    double clean = seconds(4, 3, 300, true, false);

    assertThat(clean).isLessThan(1.1 * 300);
    assertThat(seconds(4, 3, 300, true, true)).isLessThan(clean * (1 + 0.2 / 11 + 0.05));
    assertThat(seconds(4, 3, 300, false, true)).isGreaterThan(2 * clean);
  }

  @Test
  void dearKeysInOneRegionCostLittleMoreThanSpreadOut() {
    assertCrowdingCostsLittle(4, 3, 300);
  }

  /** A measurement, for -Dracks=20 -DidealSeconds=2400. */
  @Test
  @EnabledIfSystemProperty(named = "racks", matches = ".+")
  void alsoOnALargeCluster() {
    assertCrowdingCostsLittle(
        Integer.getInteger("racks"), 30, Integer.getInteger("idealSeconds", 2400));
  }

  /** A fiftieth of the work lies in a 600th of the keys, as the HLA's hits do. */
  private static void assertCrowdingCostsLittle(int racks, int perRack, int ideal) {
    double nanos = 0.02 * ideal * SECOND * SLOTS * racks * perRack;
    double spread = seconds(racks, perRack, ideal, true, false, new EvenKeys.Dear(0, 1, nanos));
    assertThat(
            seconds(
                racks,
                perRack,
                ideal,
                true,
                false,
                new EvenKeys.Dear(0.35, 0.35 + 1.0 / 600, nanos)))
        .isLessThan(1.1 * spread);
  }

  /** A measurement, for -Dracks=20 -DidealSeconds=720. */
  @Test
  @EnabledIfSystemProperty(named = "racks", matches = ".+")
  void soItDoesOnALargeCluster() {
    int ideal = Integer.getInteger("idealSeconds", 7200);
    assertThat(seconds(Integer.getInteger("racks"), 30, ideal, true, true)).isLessThan(1.2 * ideal);
  }

  private static double seconds(
      int racks, int perRack, int ideal, boolean inPieces, boolean death) {
    return seconds(racks, perRack, ideal, inPieces, death, EvenKeys.Dear.NONE);
  }

  @Test
  void aSlowHomeCostsNoMoreThanADeadOne() {
    assertSlowIsNoWorseThanDead(4, 3);
  }

  /** A measurement, for -Dracks=20. */
  @Test
  @EnabledIfSystemProperty(named = "racks", matches = ".+")
  void norDoesItOnALargeCluster() {
    assertSlowIsNoWorseThanDead(Integer.getInteger("racks"), 30);
  }

  /**
   * A night of one phenotype, which the homes' disks would end in 157 s. The trouble begins at 30.
   */
  private static void assertSlowIsNoWorseThanDead(int racks, int perRack) {
    double dead = secondsWith(racks, perRack, "dead", worker -> worker.setRunning(false));
    for (int factor : new int[] {4, 16, 256}) {
      assertThat(
              secondsWith(
                  racks, perRack, "slower by " + factor, worker -> worker.slowDownDisk(factor)))
          .isLessThan(1.05 * dead);
    }
    // Only its reducers' waits show it, once others have ended.
    assertThat(
            secondsWith(
                racks,
                perRack,
                "slow and unaware",
                worker -> {
                  worker.knowsItsSpeed = false;
                  worker.slowDownDisk(16);
                }))
        .isLessThan(2 * dead);
  }

  @Test
  void aCongestedHomeCostsLittleMoreThanADeadOne() {
    assertCongestedIsLittleWorseThanDead(4, 3);
  }

  /** A measurement, for -Dracks=20. */
  @Test
  @EnabledIfSystemProperty(named = "racks", matches = ".+")
  void norDoesThatOnALargeCluster() {
    assertCongestedIsLittleWorseThanDead(Integer.getInteger("racks"), 30);
  }

  /** The homes' links differ up to twofold, and need 165 s or more. The trouble begins at 30. */
  private static void assertCongestedIsLittleWorseThanDead(int racks, int perRack) {
    double dead = secondsToPull(racks, perRack, "dead", worker -> worker.setRunning(false));
    assertThat(
            secondsToPull(racks, perRack, "congested", worker -> worker.linkBytesPerSecond /= 50))
        .isLessThan(1.1 * dead);
  }

  private static double secondsToPull(
      int racks, int perRack, String name, Consumer<FakeWorker> trouble) {
    return seconds(
        racks,
        perRack,
        100,
        true,
        EvenKeys.Dear.NONE,
        name,
        world -> {
          world.pullsTakeTime = true;
          world.reportSpeeds();
          world.workers.forEach(each -> each.linkBytesPerSecond /= world.random.nextDouble(1, 2));
          world.time.after(30 * SECOND, () -> trouble.accept(world.workers.getFirst()));
        });
  }

  private static double secondsWith(
      int racks, int perRack, String name, Consumer<FakeWorker> trouble) {
    return seconds(
        racks,
        perRack,
        100,
        true,
        EvenKeys.Dear.NONE,
        name,
        world -> {
          world.refillsTakeTime = true;
          world.reportSpeeds();
          world.time.after(30 * SECOND, () -> trouble.accept(world.workers.getFirst()));
        });
  }

  private static double seconds(
      int racks, int perRack, int ideal, boolean inPieces, boolean death, EvenKeys.Dear dear) {
    return seconds(
        racks,
        perRack,
        ideal,
        inPieces,
        dear,
        death ? "dead" : "sound",
        world -> {
          if (death) {
            world.time.after(
                ideal * SECOND / 5 * 4, () -> world.workers.getFirst().setRunning(false));
          }
        });
  }

  private static double seconds(
      int racks,
      int perRack,
      int ideal,
      boolean inPieces,
      EvenKeys.Dear dear,
      String name,
      Consumer<Simulation> trouble) {
    Simulation world = new Simulation(1, racks, perRack, 8, SLOTS, 200 * MIB);
    world.boundByCores = true;
    int workers = world.workers.size();
    int groups = world.groups.size();
    world.keys =
        new EvenKeys(
            workers * KEPT_BYTES_PER_WORKER,
            (double) ideal * SECOND * SLOTS / KEPT_BYTES_PER_WORKER,
            groups,
            Math.min(KEYS_PER_WORKER * workers, 400_000) / groups,
            dear);
    world.runFor(SECOND);
    long job =
        world.submit(
            spec()
                .setRangePartitioned(true)
                .setKeptForm("form")
                .setInPieces(inPieces)
                .setMaps(groups),
            IntStream.rangeClosed(1, groups)
                .mapToObj(i -> file("/in/" + i, extent(i, 1, 0, 16 * MIB)))
                .toList());
    trouble.accept(world);
    double seconds = (double) world.runUntil(() -> world.ended(job), 500 * SECOND * ideal) / SECOND;
    System.out.printf(
        "%d workers, %d pieces, %d divided, %d attempts, one worker %s, %s: %.0f s%n",
        workers,
        world.log.jobs.get(job).getReport().getPieces(),
        world.log.jobs.get(job).getReport().getPiecesDivided(),
        world.launched.size(),
        name,
        dear,
        seconds);
    return seconds;
  }
}
