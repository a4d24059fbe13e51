package roost.scheduler.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.Inputs.extent;
import static roost.scheduler.Inputs.file;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.simulation.Timeline.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import roost.wire.proto.JobReport;
import roost.wire.proto.Locality;
import roost.wire.proto.NamedFile;

/** How close the map phase comes to all disks ending together, on the simulated clock. */
class BalanceTest {
  private static final double DISK = 200 * MIB;
  private static final int IDEAL_SECONDS = 100;

  /** Twelve partitions take one worker from each of twelve racks. */
  private static final int NO_HOME = 15;

  private record Night(double seconds, double localShare, JobReport report) {}

  @Test
  void sixHundredWorkersReadLocallyAndEndTogether() {
    Night night = night("600 clean", 20, 30, _ -> {});

    assertThat(night.report.getMaps()).isEqualTo(15_000);
    assertThat(night.localShare).isGreaterThan(0.99);
    assertThat(night.seconds).isLessThan(1.05 * IDEAL_SECONDS);
  }

  @Test
  void twelveWorkersDoToo() {
    Night night = night("12 clean", 4, 3, _ -> {});

    assertThat(night.localShare).isGreaterThan(0.99);
    assertThat(night.seconds).isLessThan(1.05 * IDEAL_SECONDS);
  }

  @Test
  void whenCoresAreTheLimitTheLastWaveEndsWithinOneTask() {
    Night night = night("12 cores", 4, 3, world -> world.boundByCores = true);

    assertThat(night.seconds).isLessThan(IDEAL_SECONDS * (1 + 4.0 / 25));
  }

  @Test
  void slowWorkersCostLittleMoreThanTheirLostSpeed() {
    Night night =
        night(
            "600 slow",
            20,
            30,
            world -> {
              for (int i = 0; i < 6; i++) {
                world.workers.get(100 * i).slowDown(5);
              }
            });

    assertThat(night.localShare).isGreaterThan(0.99);
    assertThat(night.seconds).isLessThan(1.10 * IDEAL_SECONDS);
  }

  @Test
  void aLateDeathIsMadeGoodByTheWorkersPartners() {
    Night night = night("600 death", 20, 30, world -> silenceOne(world, 95, 0));

    assertThat(night.report.getMapsRerun()).isBetween(15, 25);
    assertThat(night.localShare).isGreaterThan(0.99);
    assertThat(night.seconds).isLessThan(1.15 * IDEAL_SECONDS);
  }

  @Test
  void aDeathRerunsNoMapThatTheHomesHavePulled() {
    Night night = night("600 pulled death", 20, 30, world -> silence(world, NO_HOME, 95));

    assertThat(night.report.getMapsRerun()).isZero();
  }

  @Test
  void aHomesDeathRerunsOnlyItsOwnMaps() {
    Night night = night("12 home death", 4, 3, world -> silenceOne(world, 95, 1));

    assertThat(night.report.getMapsRerun()).isBetween(15, 25);
    assertThat(night.seconds).isLessThan(1.05 * 12 / 11 * IDEAL_SECONDS + 10);
  }

  @Test
  void aFailoverKeepsTheFinishedAndRunningMaps() {
    Simulation world = new Simulation(1, 4, 3, 8, 4, DISK);
    long job = submitNight(world);
    world.runFor(60 * SECOND);
    world.failOver();

    long nanos = world.runUntil(() -> world.ended(job), 1000 * SECOND);

    assertThat(nanos).isLessThan(46 * SECOND);
    assertThat(world.launched).hasSize(12 * 25 + 12);
  }

  @Test
  void smallJobsDoNotWaitForALargeOnesTasks() {
    Simulation world = new Simulation(1, 4, 3, 8, 4, DISK);
    submitNight(world);
    world.runFor(2 * SECOND);
    List<Long> small = new ArrayList<>();
    for (int i = 1; i <= 19; i++) {
      small.add(world.submit(spec(), List.of(file("/in/a", extent(i, 1, 0, MIB)))));
    }

    long nanos = world.runUntil(() -> small.stream().allMatch(world::ended), 1000 * SECOND);

    assertThat(nanos).isLessThan(SECOND);
  }

  /** A measurement, for -DgroupsPerWorker=2,4,8,16. */
  @Test
  @EnabledIfSystemProperty(named = "groupsPerWorker", matches = ".+")
  void readsStayLocalWithAnyNumberOfGroups() {
    Map<String, Consumer<Simulation>> faults = new LinkedHashMap<>();
    faults.put("clean", _ -> {});
    faults.put("death at 95 s, not pulled", world -> silenceOne(world, 95, 0));
    faults.put("death at 95 s, pulled", world -> silenceOne(world, 95, 1));
    faults.put("death at 10 s, pulled", world -> silenceOne(world, 10, 1));
    for (String groups : System.getProperty("groupsPerWorker").split(",", -1)) {
      faults.forEach(
          (name, fault) -> {
            Simulation world = new Simulation(1, 20, 30, Integer.parseInt(groups), 4, DISK);
            assertThat(night(groups + " groups, " + name, world, fault).localShare)
                .isGreaterThan(0.9);
          });
    }
  }

  private static void silenceOne(Simulation world, int atSeconds, double pullChance) {
    world.pullChance = pullChance;
    silence(world, 0, atSeconds);
  }

  private static void silence(Simulation world, int worker, int atSeconds) {
    world.time.after(atSeconds * SECOND, () -> world.workers.get(worker).setRunning(false));
  }

  private static Night night(String name, int racks, int perRack, Consumer<Simulation> faults) {
    return night(name, new Simulation(1, racks, perRack, 8, 4, DISK), faults);
  }

  private static Night night(String name, Simulation world, Consumer<Simulation> faults) {
    long job = submitNight(world);
    faults.accept(world);
    double seconds = (double) world.runUntil(() -> world.ended(job), 1000 * SECOND) / SECOND;
    JobReport report = world.log.jobs.get(job).getReport();
    Locality read = report.getUsage().getInput();
    double local = (double) read.getLocal() / (read.getLocal() + read.getRack() + read.getRemote());
    System.out.printf(
        "%s: %.1f s, %.2f%% local, %d attempts%n",
        name, seconds, 100 * local, world.launched.size());
    return new Night(seconds, local, report);
  }

  /** Twenty-five maps for each worker, over groups that are filled unevenly. */
  private static long submitNight(Simulation world) {
    double[] fills = world.random.doubles(world.groups.size(), 0.5, 1.5).toArray();
    double scale = DISK * IDEAL_SECONDS * world.workers.size() / Arrays.stream(fills).sum();
    List<NamedFile> files = new ArrayList<>();
    for (int i = 0; i < fills.length; i++) {
      files.add(file("/in/" + i, extent(i + 1, 1, 0, (long) (fills[i] * scale))));
    }
    world.runFor(SECOND);
    return world.submit(spec().setMaps(25 * world.workers.size()).setReduces(12), files);
  }
}
