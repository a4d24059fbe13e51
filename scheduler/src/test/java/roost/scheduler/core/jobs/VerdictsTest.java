package roost.scheduler.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.wire.proto.DiskReport;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.PullProgress;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/** Each of 24 workers in four racks has run a map, and a usual home has pulled 100 MB in 10 s. */
class VerdictsTest {
  private static final long MB = 1_000_000;
  private static final String WITNESS = "d5";

  private final List<String> workers =
      IntStream.range(0, 24).mapToObj(i -> "abcd".charAt(i % 4) + "" + i / 4).toList();
  private final Script script = new Script(workers.toArray(String[]::new));
  private final Map<String, Long> pulled = new HashMap<>();
  private final Map<String, Heartbeat.Builder> sick = new HashMap<>();

  @BeforeEach
  void runTheMaps() {
    script.submit(spec().clearInput().setMaps(24).setReduces(24));
    script.running(MAP).forEach(script::finish);
  }

  @Test
  void aHomeThatHardlyPullsLosesItsPartitionButNotItsMapsOutput() {
    allAreWholeBut(List.of("a0"));
    pull(List.of("a0"), MB / 10, 7);

    assertThat(homes()).hasSize(23).doesNotContain("a0");
    assertThat(mappers()).contains("a0");
    assertThat(script.running(MAP)).isEmpty();
    assertThat(spared()).containsExactly("a0");
  }

  @Test
  void aWorkerThatWasSetAsideGetsNoRefillWhenItsTermEnds() {
    allAreWholeBut(List.of("a0"));
    pull(List.of("a0"), MB / 10, 7);
    homes().forEach(this::makeWhole);
    pass(125);
    assertThat(spared()).isEmpty();

    script.kill("b1");

    assertThat(homes()).doesNotContain("a0", "b1");
  }

  @Test
  void aHomeThatHasMoreToPullKeepsIt() {
    allAreWholeBut(List.of("a0"));
    pull(List.of("a0"), 4 * MB, 300);

    assertThat(spared()).isEmpty();
  }

  @Test
  void soDoesOneThatWaitsForRoom() {
    allAreWholeBut(List.of("a0"));
    say("a0", PullProgress.newBuilder().setOutOfSpace(true));
    pass(60);

    assertThat(spared()).isEmpty();
  }

  @Test
  void homesThatWaitForOneSourceKeepTheirPartitionsAndItsMapRunsAgain() {
    List<String> waiting = workers.subList(1, 20);
    waitOnlyFor("a0", waiting);
    pull(waiting, MB / 100, 12);

    assertThat(spared()).containsExactly("a0");
    assertThat(script.running(MAP)).hasSize(1);
  }

  @Test
  void aFewStreamsThatStandStillAsOnAFullLinkAreBorneForLong() {
    waitOnlyFor("a0", List.of("b1", "c1"));
    pass(45);
    assertThat(spared()).isEmpty();

    pass(45);
    assertThat(spared()).containsExactly("a0");
  }

  @Test
  void aRackOfSlowHomesIsSetAsideButNotAsManyAllOverTheCluster() {
    List<String> scattered = workers.subList(0, 6);
    allAreWholeBut(scattered);
    pull(scattered, MB / 10, 120);
    assertThat(spared()).isEmpty();

    scattered.forEach(this::makeWhole);
    List<String> rack = workers.stream().filter(name -> name.startsWith("a")).toList();
    rack.forEach(name -> sick.put(name, withDisk(1)));
    pass(2);
    assertThat(spared()).isEqualTo(rack);
  }

  @Test
  void amongManySlowDisksOnlyOneThatIsFarSlowerStillIsSetAside() {
    allAreWholeBut(List.of());
    workers.subList(0, 10).forEach(name -> sick.put(name, withDisk(4)));
    pass(10);
    assertThat(spared()).isEmpty();

    sick.put("b1", withDisk(1));
    pass(2);
    assertThat(spared()).containsExactly("b1");
  }

  @Test
  void aWorkerWhoseCoresOtherProgramsTakeIsSetAsideThoughNoDiskIsMeasured() {
    allAreWholeBut(List.of());
    workers.forEach(name -> sick.put(name, Heartbeat.newBuilder()));
    sick.put("a0", Heartbeat.newBuilder().setCoreWaitMicros(100_000).setOthersTakeCores(true));
    pass(2);

    assertThat(spared()).containsExactly("a0");
  }

  @Test
  void nobodyIsSetAsideWhileTheClusterIsStrained() {
    allAreWholeBut(List.of());
    workers.subList(4, 14).forEach(script::disconnect);
    script.pass(Duration.ofSeconds(1));
    sick.put("a0", withDisk(1));
    pass(20);

    assertThat(spared()).isEmpty();
  }

  @Test
  void aVerdictOutlastsAShortRecovery() {
    allAreWholeBut(List.of());
    sick.put("a0", withDisk(1));
    pass(2);
    sick.clear();
    pass(110);
    assertThat(spared()).containsExactly("a0");

    pass(15);
    assertThat(spared()).isEmpty();
  }

  private void allAreWholeBut(List<String> late) {
    workers.stream().filter(name -> !late.contains(name)).forEach(this::makeWhole);
  }

  private void waitOnlyFor(String source, List<String> homes) {
    allAreWholeBut(homes);
    PartitionsReady.Builder ready = PartitionsReady.newBuilder().setJob(JOB).addLastSources(source);
    for (String home : homes) {
      pulled.put(home, 96 * MB);
      script.say(home, WorkerEvent.newBuilder().setReady(ready));
    }
  }

  private void makeWhole(String home) {
    say(home, PullProgress.newBuilder().setBytes(100 * MB).setMillis(10_000));
    int reduce = script.setupOf(home).getHomes(homes().indexOf(home)).getPartitions(0);
    script.collectAt(home, Map.of(reduce, 100 * MB));
  }

  private void pull(List<String> homes, long bytesPerSecond, int seconds) {
    for (int second = 1; second <= seconds; second++) {
      for (String home : homes) {
        long bytes = pulled.merge(home, bytesPerSecond, Long::sum);
        say(home, PullProgress.newBuilder().setBytes(bytes).setMillis(10_000 + 1000L * second));
      }
      pass(1);
    }
  }

  private void say(String home, PullProgress.Builder progress) {
    script.say(home, WorkerEvent.newBuilder().setPulled(progress.setJob(JOB)));
  }

  private static Heartbeat.Builder withDisk(long megabytesPerSecond) {
    return Heartbeat.newBuilder()
        .addDisks(DiskReport.newBuilder().setBytesPerSecond(megabytesPerSecond * MB));
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      workers.forEach(
          name -> script.report(sick.getOrDefault(name, withDisk(100)).setWorker(name)));
      script.health.weighReports();
      script.pass(Duration.ofSeconds(1));
    }
  }

  private List<String> homes() {
    return script.setupOf(WITNESS).getHomesList().stream()
        .map(home -> home.getWorker().getName())
        .toList();
  }

  private List<String> mappers() {
    return script.setupOf(WITNESS).getMappersList().stream().map(WorkerInfo::getName).toList();
  }

  private List<String> spared() {
    return script.core.report(JOB).getWaitingList().stream()
        .filter(line -> line.startsWith("Too slow"))
        .flatMap(line -> List.of(line.substring(line.indexOf(": ") + 2).split(", ")).stream())
        .toList();
  }
}
