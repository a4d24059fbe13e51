package roost.system;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import roost.client.ClientConfig;
import roost.client.FileLocation;
import roost.client.Progress;
import roost.client.RoostClient;
import roost.client.tree.ImportEntry;
import roost.client.tree.ImportSource;
import roost.client.tree.TreeImport;

/** Disks are slow here, so that an import can be stopped in the middle. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ImportTest {
  private static final int WORKERS = 4;

  @TempDir static Path scratch;
  private static TestCluster cluster;

  @TempDir Path source;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(scratch, "--racks=2", "--workers-per-rack=2", "--disk-mib-s=8");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void theNextNightCopiesOnlyNewFilesAndReportsChangedOnes() throws IOException {
    for (int i = 0; i < 300; i++) {
      file("batch" + i % 3 + "/f" + i, i);
    }
    file("odd \u00e9\n/name", 5);
    Files.createDirectories(source.resolve("empty/inner"));
    assertThat(counter(cluster.ok("import", source, "/nightly", "--json"), "files new"))
        .isEqualTo(301);
    Map<String, Integer> firstNight = contents(source);
    assertThat(stored("/nightly")).isEqualTo(firstNight);

    file("batch3/new", 1000);
    file("batch1/f7", 70);
    Files.write(source.resolve("batch2/f8"), new byte[8]);
    Files.delete(source.resolve("batch0/f9"));
    file("batch0/f9/below", 1);
    Files.createSymbolicLink(source.resolve("dangling"), source.resolve("nothing"));
    TestCluster.Outcome second =
        cluster.roost("import", source, "/nightly", "--json", "--report=/problems");

    assertThat(second.exitCode()).isEqualTo(1);
    assertThat(counter(second, "files new")).isEqualTo(1);
    assertThat(counter(second, "problems")).isEqualTo(4);
    cluster.ok("stream", "--input=/problems", "--output=/joined", "--mapper=cat", "--reduces=1");
    String report = cluster.ok("cat", "/joined/part-00000").out();
    for (String text : List.of(second.err(), report)) {
      assertThat(text)
          .contains("batch1/f7: it has changed", "batch2/f8: it has changed", "dangling: ")
          .contains("the file /nightly/batch0/f9 is in its way");
    }
    firstNight.put("batch3", 0);
    firstNight.put("batch3/new", hash(source.resolve("batch3/new")));
    assertThat(stored("/nightly")).isEqualTo(firstNight);
  }

  @Test
  void whatWasPurgedComesBackOnlyOnRequest() throws IOException {
    file("batch/stays", 1);
    file("batch/withdrawn", 2);
    for (List<String> command : List.of(List.of("import", "--json"), List.of("put", "--resume"))) {
      String verb = command.getFirst();
      cluster.ok(verb, command.getLast(), source, "/consent");
      cluster.ok("rm", "--purge", "/consent/batch/withdrawn");

      TestCluster.Outcome again = cluster.roost(verb, command.getLast(), source, "/consent");
      assertThat(stored("/consent")).containsOnlyKeys("", "batch", "batch/stays");
      assertThat(again.exitCode()).isEqualTo(1);
      assertThat(again.err()).contains("withdrawn: it was purged");

      cluster.ok(verb, "--with-purged", source, "/consent");
      assertThat(stored("/consent")).isEqualTo(contents(source));
      cluster.ok("rm", "-r", "--purge", "/consent");
    }
  }

  @Test
  void theTargetIsMadeOnlyIfTheWorkersSeeTheSource() throws IOException {
    // Each process has its own working folder, and only the command's has this one.
    TestCluster.Outcome unseen = cluster.roost("import", "/proc/self/cwd/src", "/unseen");
    assertThat(unseen.err()).contains("Mount it on every worker");
    assertThat(cluster.roost("ls", "/unseen").exitCode()).isEqualTo(3);

    file("withdrawn", 1);
    cluster.ok("import", source, "/all-excluded", "--exclude=withdrawn");
    assertThat(cluster.ok("ls", "/all-excluded").out()).isEmpty();
  }

  @Test
  void aFileThatCameByPutIsReportedOnceItIsRewrittenAtTheSameSize() throws IOException {
    Instant now = Instant.now();
    for (String name : List.of("same", "corrected")) {
      Files.writeString(source.resolve(name), "0/1");
      Files.setLastModifiedTime(source.resolve(name), FileTime.from(now.minusSeconds(3600)));
    }
    cluster.ok("put", source, "/by-put");
    Files.writeString(source.resolve("corrected"), "1/1");
    Files.setLastModifiedTime(source.resolve("corrected"), FileTime.from(now.plusSeconds(3600)));

    TestCluster.Outcome outcome = cluster.roost("import", source, "/by-put", "--json");

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(counter(outcome, "problems")).isEqualTo(1);
    assertThat(outcome.err()).contains("corrected: it has changed");
  }

  @Test
  void anOlderReplacementIsReportedWhetherOrNotATimeWasStored() throws IOException {
    Files.writeString(source.resolve("put"), "0/1");
    cluster.ok("put", source, "/replaced");
    try (RoostClient client = cluster.client()) {
      for (String name : List.of("piped", "piped and same")) {
        Files.writeString(source.resolve(name), "0/1");
        try (InputStream bytes = Files.newInputStream(source.resolve(name))) {
          client.put(bytes, "/replaced/" + name, new Progress());
        }
      }
    }
    for (String name : List.of("put", "piped")) {
      Files.writeString(source.resolve(name), "1/1");
      Files.setLastModifiedTime(source.resolve(name), FileTime.fromMillis(1_000_000));
    }

    TestCluster.Outcome outcome = cluster.roost("import", source, "/replaced", "--json");

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(counter(outcome, "problems")).isEqualTo(2);
    assertThat(counter(outcome, "files new")).isZero();
    assertThat(outcome.err()).contains("put: it has changed", "piped: it has changed");
  }

  @Test
  void eachFolderIsSpreadOverTheWorkersAndJobsCanReadIt() throws IOException {
    for (int i = 0; i < 200; i++) {
      Path file = source.resolve("d" + i / 100 + "/f" + i);
      Files.createDirectories(file.resolveSibling(""));
      Files.writeString(file, "x".repeat(40_000) + "\n");
    }
    JsonObject report = cluster.ok("import", source, "/spread", "--json").json();
    assertThat(report.get("metadata_calls").getAsLong()).isBetween(1L, 50L);
    assertThat(report.getAsJsonObject("cross_rack_bytes").get("output").getAsLong())
        .isBetween(8_000_000L, 16_000_000L);

    try (RoostClient client = cluster.client()) {
      Map<String, Integer> filesByHead = new TreeMap<>();
      for (int i = 0; i < 100; i++) {
        FileLocation first = client.locate("/spread/d0/f" + i).getFirst();
        filesByHead.merge(first.replicas().getFirst().getName(), 1, Integer::sum);
      }
      assertThat(filesByHead.values()).hasSize(WORKERS).allMatch(files -> files <= 50);
    }
    cluster.ok(
        "stream",
        "--input=/spread",
        "--output=/lines",
        "--mapper=cut -c1",
        "--reducer=wc -l",
        "--reduces=1");
    assertThat(cluster.ok("cat", "/lines/part-00000").out().strip()).isEqualTo("200");
  }

  @Test
  @Order(Integer.MAX_VALUE) // It leaves a worker dead.
  void itResumesAfterACancelAndOutlastsAKilledWorkerAndARival() throws IOException {
    for (int i = 0; i < 400; i++) {
      file("d" + i % 4 + "/f" + i, 300_000 + i);
    }
    String first = cluster.ok("import", source, "/big", "--detach").out().strip();
    while (!cluster.roost("ls", "-R", "/big").out().contains("/f")) {
      assertThat(cluster.ok("job", "status", first, "--json").json().get("error").getAsString())
          .isEmpty();
    }
    cluster.roost("job", "cancel", first);
    assertThat(contents(source)).containsAllEntriesOf(stored("/big"));

    String second = cluster.ok("import", source, "/big", "--detach").out().strip();
    String rival = cluster.ok("import", source, "/big", "--detach").out().strip();
    JsonObject victim = cluster.nodes().getLast();
    assertThat(victim.get("role").getAsString()).isEqualTo("worker");
    ProcessHandle.of(victim.get("pid").getAsLong()).orElseThrow().destroyForcibly();
    assertThat(counter(cluster.ok("job", "wait", second, "--json"), "files new")).isLessThan(400);
    cluster.ok("job", "wait", rival);
    assertThat(stored("/big")).isEqualTo(contents(source));
    assertThat(counter(cluster.ok("import", source, "/big", "--json"), "files new")).isZero();
  }

  @Test
  void aFileThatChangesWhileItIsReadIsLeftForTheNextImport() throws IOException {
    Path file = file("torn", 1_000_000);
    List<ImportEntry> entries = new ArrayList<>();
    List<String> problems = new CopyOnWriteArrayList<>();
    Progress meddler =
        new Progress() {
          @Override
          protected void advanced() {
            if (bytesCopied() > 0 && bytesCopied() < 100_000) {
              overwriteStart(file);
            }
          }

          @Override
          public void skipped(String problem) {
            problems.add(problem);
          }
        };
    ClientConfig config = ClientConfig.load(cluster.dir().resolve("client.conf"));
    try (RoostClient client = RoostClient.connect(config, "r1w1")) {
      TreeImport importer = client.importer(ImportSource.of(source), "/meddled", meddler);
      importer.deal(0, 1, List.of(), (_, entry) -> entries.add(entry));
      importer.copy(entries.iterator(), 0, 1, 0);

      assertThat(problems).singleElement().asString().contains("changed during the import");
      assertThat(client.exists("/meddled/torn")).isFalse();
    }
    cluster.ok("import", source, "/meddled");
    assertThat(stored("/meddled")).isEqualTo(contents(source));
  }

  @Test
  void aTaskThatOutlivesItsJobSavesNothing() throws IOException {
    file("early", 10);
    long ended = cluster.ok("import", source, "/late", "--json").json().get("id").getAsLong();
    file("late", 10);
    ClientConfig config = ClientConfig.load(cluster.dir().resolve("client.conf"));
    try (RoostClient client = RoostClient.connect(config, "r1w1")) {
      TreeImport importer = client.importer(ImportSource.of(source), "/late", new Progress());
      List<ImportEntry> entries = new ArrayList<>();
      importer.deal(0, 1, List.of(), (_, entry) -> entries.add(entry));

      assertThatThrownBy(() -> importer.copy(entries.iterator(), 0, 1, ended))
          .hasMessageContaining("Job " + ended + " is not running");
      assertThat(client.exists("/late/late")).isFalse();
    }
  }

  @Test
  void aSourceThatIsNotMountedFailsTheJob() {
    TestCluster.Outcome outcome = cluster.roost("import", source, "/unmounted");
    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.err()).contains("Mount it on every worker");
    assertThat(cluster.roost("ls", "/unmounted").exitCode()).isEqualTo(3);
  }

  private static void overwriteStart(Path file) {
    try {
      Files.write(file, new byte[200_000], WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long counter(TestCluster.Outcome outcome, String name) {
    JsonObject counters = outcome.json().getAsJsonObject("counters");
    return counters.has(name) ? counters.get(name).getAsLong() : 0;
  }

  private Path file(String name, int size) throws IOException {
    byte[] content = new byte[size];
    new Random(name.hashCode()).nextBytes(content);
    Path file = source.resolve(name);
    Files.createDirectories(file.resolveSibling(""));
    return Files.write(file, content);
  }

  private static Map<String, Integer> stored(String path) throws IOException {
    Path copy = Files.createTempDirectory(scratch, "copy");
    cluster.ok("get", path, copy);
    return contents(copy);
  }

  /** A hash of each file, and 0 for each folder. */
  private static Map<String, Integer> contents(Path root) throws IOException {
    Map<String, Integer> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        hashes.put(root.relativize(path).toString(), Files.isDirectory(path) ? 0 : hash(path));
      }
    }
    return hashes;
  }

  private static int hash(Path file) throws IOException {
    return Arrays.hashCode(Files.readAllBytes(file));
  }
}
