package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.wire.health.HealthView;
import roost.wire.health.Status;
import roost.wire.health.Vitals;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.WorkerInfo;

class HealthViewTest {
  private static final Heartbeat REPORT = Heartbeat.getDefaultInstance();

  private final HealthView health = new HealthView(Duration.ofMinutes(2), 0);
  private final Vitals worker = join(0);
  private long now;

  @Test
  void aDeathShowsToStorageAndToJobsAfterThreeSeconds() {
    pass(2900, () -> health.pingTheQuiet((_, quiet) -> quiet));
    assertStanding(Status.LIVE, false);
    pass(100, () -> {});
    assertStanding(Status.SILENT, true);
  }

  @Test
  void aWorkerThatIsBackFromAnOutageHasTimeToAttachAgain() {
    join(1);
    join(2);
    pass(6000, health::weighReports);
    worker.hearReport(REPORT, now);

    assertThat(worker.isInOutage(now)).isFalse();
    assertThat(worker.isInOrAfterOutage(now + 1000)).isTrue();
    assertThat(worker.isInOrAfterOutage(now + Vitals.FIRST_CONTACT_MILLIS)).isFalse();
  }

  @Test
  void reportsExcuseAQuietSessionButNotForEver() {
    pass(29_900, () -> worker.hearReport(REPORT, now));
    assertStanding(Status.LIVE, false);
    pass(100, () -> worker.hearReport(REPORT, now));
    assertStanding(Status.LIVE, true);
  }

  @Test
  void aSessionExcusesLateReportsButNotForEver() {
    pass(29_900, () -> worker.hearSession(now));
    assertStanding(Status.LIVE, false);
    pass(100, () -> worker.hearSession(now));
    assertStanding(Status.SILENT, false);
  }

  @Test
  void nothingExcusesASessionThatHasEnded() {
    worker.detach(now);
    pass(500, () -> worker.hearReport(REPORT, now));
    assertStanding(Status.LIVE, true);
  }

  @Test
  void oneWhoseReportsAreTooLargeToArriveStaysUnfitForJobsUntilItIsMended() {
    Vitals other = join(1);
    Heartbeat complaint = REPORT.toBuilder().addOutOfReach("w0").addSmallPacketsOnly("w0").build();
    pass(
        40_000,
        () -> {
          worker.hearSession(now);
          other.hearReport(complaint, now);
        });
    health.weighReports();
    assertStanding(Status.SILENT, false);
    assertThat(health.links().losingLargePackets()).containsExactly("w0");
    assertThat(health.unfitForJobs()).containsExactly("w0");

    other.hearReport(REPORT, now);
    health.weighReports();
    assertThat(health.unfitForJobs()).isEmpty();
  }

  @Test
  void aRackAndTwoMoreAreDeathsAndOneMoreMakesAMass() {
    Function<Integer, Stream<WorkerInfo>> rackAnd =
        more ->
            IntStream.concat(IntStream.range(0, 25), IntStream.of(25, 50, 51).limit(more))
                .mapToObj(HealthViewTest::info);
    assertThat(HealthView.isMass(rackAnd.apply(2))).isFalse();
    assertThat(HealthView.isMass(rackAnd.apply(3))).isTrue();
  }

  @Test
  void theFirstOfAMassToLapseIsNotGivenUp() {
    for (int rack = 1; rack < 8; rack++) {
      pass(100, () -> {});
      join(25 * rack);
    }
    pass(
        10_000,
        () -> {
          health.weighSessions(now);
          assertThat(health.isGone(worker, now)).isFalse();
        });
  }

  @Test
  void linksThatSeemLostCountOnlyOnceAnOverloadIsOver() {
    Vitals other = join(1);
    for (boolean overloaded : new boolean[] {true, false}) {
      pass(
          5000,
          () -> {
            worker.hearReport(REPORT.toBuilder().setOverloaded(overloaded).build(), now);
            other.hearReport(REPORT.toBuilder().addOutOfReach("w0").build(), now);
          });
      health.weighReports();
      assertThat(health.unfitForJobs()).hasSize(overloaded ? 0 : 1);
    }
  }

  @Test
  void anOverloadExcusesALostLinkOnlyForAMinute() {
    Vitals other = join(1);
    for (boolean busyOneComplains : new boolean[] {true, false}) {
      Runnable cut =
          () -> {
            worker.hearReport(REPORT.toBuilder().setOverloaded(!busyOneComplains).build(), now);
            other.hearReport(
                REPORT.toBuilder().setOverloaded(busyOneComplains).addOutOfReach("w0").build(),
                now);
            health.weighReports();
          };
      other.hearReport(REPORT, now);
      pass(59_000, cut);
      assertThat(health.unfitForJobs()).isEmpty();
      pass(2000, cut);
      assertThat(health.unfitForJobs()).containsExactly("w0");
    }
  }

  @Test
  void anOverloadedWorkerThatIsReachedNowAndThenIsNeverCutOff() {
    List<Vitals> others = List.of(join(1), join(2));
    Heartbeat complaint = REPORT.toBuilder().addOutOfReach("w0").build();
    pass(
        300_000,
        () -> {
          worker.hearReport(REPORT.toBuilder().setOverloaded(true).build(), now);
          for (int i = 0; i < 2; i++) {
            others.get(i).hearReport(now % 40_000 == i * 20_000L ? REPORT : complaint, now);
          }
          health.weighReports();
          assertThat(health.unfitForJobs()).isEmpty();
        });
  }

  @Test
  void eachChangeOfHealthIsWordedOnceWithItsEvidence() {
    Vitals other = join(1);
    assertVerdicts();
    other.hearReport(REPORT.toBuilder().addOutOfReach("w0").setWhyOutOfReach("MTU").build(), now);
    assertVerdicts(
        "Worker w0 is cut off: it can't reach 0 nodes, and 1 can't reach it. w1 says of w0: MTU");
    worker.hearReport(REPORT.toBuilder().setHung(true).setWhyHung("no writes").build(), now);
    assertVerdicts("Worker w0 is hung: no writes");
    pass(3000, () -> worker.hearReport(REPORT, now));
    assertVerdicts(
        "Worker w0 is ready: it reports, and its disks and links work",
        "Worker w1 is silent: no report for 3000 ms");
    assertVerdicts();
  }

  @Test
  void samplesOfTheLostLinksShowTheSmallerSideOfALargeCut() {
    Random random = new Random(1);
    List<Vitals> all = IntStream.range(1, 2001).mapToObj(this::join).toList();
    for (int i = 1; i <= all.size(); i++) {
      IntStream lost = i <= 800 ? random.ints(64, 801, 2001) : random.ints(64, 1, 801);
      List<String> addresses = lost.mapToObj(other -> info(other).getAddress()).toList();
      all.get(i - 1).hearReport(REPORT.toBuilder().addAllOutOfReach(addresses).build(), now);
    }

    health.weighReports();

    assertThat(health.links().cutOff()).hasSize(800).contains("w1", "w800");
  }

  private static WorkerInfo info(int number) {
    String name = "w" + number;
    return WorkerInfo.newBuilder()
        .setName(name)
        .setAddress(name)
        .setRack("r" + number / 25)
        .build();
  }

  private Vitals join(int number) {
    Vitals vitals = health.of(info(number));
    vitals.expect(info(number), now);
    vitals.hearReport(REPORT, now);
    vitals.attach(now);
    return vitals;
  }

  private void pass(long millis, Runnable atEachTick) {
    for (long end = now + millis; now < end; ) {
      now = health.advance((now + 100) * 1_000_000);
      atEachTick.run();
    }
  }

  private void assertVerdicts(String... lines) {
    health.weighReports();
    assertThat(health.newVerdicts()).containsExactly(lines);
  }

  private void assertStanding(Status status, boolean gone) {
    assertThat(worker.status(now)).isEqualTo(status);
    assertThat(health.isGone(worker, now)).isEqualTo(gone);
  }
}
