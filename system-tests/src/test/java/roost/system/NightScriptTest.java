package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.system.web.Http;
import roost.testing.KnownBug;

/**
 * The script that the archive's timer runs, and the shipped alerts on the metrics that it leaves.
 */
class NightScriptTest {
  private static final int SAMPLES = 200;

  @TempDir static Path shared;
  private static TestCluster cluster;

  @TempDir Path scratch;
  private Path source;
  private Path conf;
  private String owner;
  private String cohort;
  private final Map<String, String> settings = new HashMap<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(shared, "--racks=3", "--workers-per-rack=1");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void setUpANight() throws IOException {
    source = Files.createDirectories(scratch.resolve("the source/vcf")).getParent();
    Random random = new Random(1);
    StringBuilder table = new StringBuilder("IID\tY\n");
    for (int i = 0; i < SAMPLES; i++) {
      table.append("S%d\t%s\n".formatted(i, 3 * (i % 2) + random.nextGaussian()));
    }
    Files.writeString(source.resolve("pheno.tsv"), table);
    deliver("1");
    owner = "n" + scratch.getFileName().toString().replaceAll("\\D", "");
    cohort = owner + "/the cohort";
    conf = scratch.resolve("night.conf");
    cluster.ok("credential", owner, conf);
    cluster.ok("put", source.resolve("pheno.tsv"), "/" + owner + "/README");
    cluster.ok("share", "/" + owner, "--write", owner, "--read", owner);
    settings.put("PATH", TestCluster.CHECKOUT.resolve("bin") + ":" + System.getenv("PATH"));
    settings.put("ROOST_CONF", conf.toString());
    settings.put("SOURCE", source.toString());
    settings.put("COHORT", "/" + cohort);
    settings.put("RESULTS", "/" + owner + "/results");
    settings.put(
        "SCAN", "--input '/%1$s/vcf' --pheno '/%1$s/pheno.tsv' --pheno-name Y".formatted(cohort));
    settings.put("DEADLINE", "06:30");
  }

  @Test
  void eachNightFollowsTheDeliveriesAndSaysWhatIsNew() throws Exception {
    Path bad = Files.writeString(source.resolve("vcf/bad.vcf"), "");
    run("2030-01-01", 1);
    Files.delete(bad);
    run("2030-01-01", 0);
    deliver("2");
    Files.delete(source.resolve("vcf/1.vcf"));
    run("2030-01-02", 0);
    run("2030-01-02", 0);

    assertThat(news("2030-01-02")).containsExactly("CHROM CHANGE", "1 unscanned", "2 new");
    assertThat(jobs("night")).hasSize(3);
    assertAlerts();

    // A restore takes the import back together with the results.
    cluster.ok("rm", "-r", "/" + owner + "/results/2030-01-02");
    cluster.ok("rm", "/" + cohort + "/vcf/2.vcf");
    run("2030-01-02", 0);
    assertThat(news("2030-01-02")).containsExactly("CHROM CHANGE", "1 unscanned", "2 new");
  }

  @Test
  void aFirstNightThatDiesAfterItsScanRaisesAnAlert() throws Exception {
    Path killer = Files.createDirectory(scratch.resolve("tools")).resolve("mv");
    Files.writeString(killer, "#!/bin/sh\nkill -KILL $PPID\n");
    assertThat(killer.toFile().setExecutable(true)).isTrue();
    settings.put("PATH", killer.getParent() + ":" + settings.get("PATH"));
    run("2030-01-01", 137);

    assertThat(jobs("night")).hasSize(1);
    assertAlerts("RoostNightStopped");
  }

  @Test
  void everyStepThatFailsRaisesAnAlertFromTheFirstNightOn() throws Exception {
    settings.put("SOURCE", "ftp://refused");
    run("2030-01-01", 1);
    assertAlerts("RoostNightFailed");

    settings.put("SOURCE", source.toString());
    Files.move(source.resolve("pheno.tsv"), scratch.resolve("pheno.tsv"));
    run("2030-01-01", 1);
    assertAlerts("RoostNightFailed", "RoostNightStopped");

    Files.move(scratch.resolve("pheno.tsv"), source.resolve("pheno.tsv"));
    Path inTheWay = Files.createDirectory(scratch.resolve("loci.tmp"));
    run("2030-01-01", 1);
    assertThat(jobs("news").getLast().get("error").getAsString()).contains("writing its loci");
    assertAlerts("RoostNightFailed", "RoostNightStopped");

    Files.delete(inTheWay);
    run("2030-01-01", 0);
    assertAlerts();

    // All that is left of a script whose machine died after the import.
    cluster.ok("import", source, "/" + cohort, "--label=import", "--conf", conf);
    assertAlerts("RoostNightStopped");
  }

  @Test
  void aNightHasOneDeadlineThoughItHasPassed() throws Exception {
    ZonedDateTime due = ZonedDateTime.now(ZoneOffset.UTC).minusHours(1).withSecond(0).withNano(0);
    DateTimeFormatter unpadded = DateTimeFormatter.ofPattern("H:mm");
    settings.put("TZ", "UTC");
    settings.put("STARTS", unpadded.format(due.minusHours(8)));
    settings.put("DEADLINE", unpadded.format(due));

    run("", 0);

    assertThat(scratch.resolve("loci-" + due.minusHours(8).toLocalDate() + ".tsv")).exists();
    assertThat(List.of("import", "night", "news"))
        .map(label -> jobs(label).getFirst().get("deadline").getAsString())
        .containsOnly(due.toInstant().toString());
  }

  @Test
  void aRunningScanIsJoinedWhateverHasChangedSince() throws Exception {
    Path calls = scratch.resolve("calls");
    String id =
        cluster
            .ok(
                "stream",
                "--input=/" + owner + "/README",
                "--output=/" + owner + "/results/2030-01-01",
                "--mapper=sleep 600",
                "--label=night",
                "--detach",
                "--conf",
                conf)
            .out()
            .strip();
    settings.put("RESULTS", "/" + owner + "//results/");
    // The job ends just when the script waits for it.
    program(
        "roost",
        """
        echo "$1 $2 $3" >>'%s'
        [ "$2" != wait ] || '%2$s' job cancel "$3"
        exec '%2$s' "$@"
        """
            .formatted(calls, TestCluster.CHECKOUT.resolve("bin/roost")));

    run("2030-01-01", 1);

    assertThat(Files.readAllLines(calls))
        .containsExactly("job list --label", "job wait " + id, "job record --label");
    assertAlerts("RoostNightFailed");
  }

  @Test
  void lociAreWrittenThoughTheEarlierNightCannotBeRead() throws Exception {
    cluster.ok("put", source.resolve("pheno.tsv"), "/" + owner + "/results/2030-01-01/other");
    Files.createFile(scratch.resolve("loci-2030-01-01.tsv"));
    run("2030-01-02", 1);
    assertThat(scratch.resolve("loci-2030-01-02.tsv")).isNotEmptyFile();

    run("2030-01-03", 0);

    assertThat(news("2030-01-03")).containsExactly("CHROM CHANGE", "1 kept");
    assertAlerts();
  }

  @Test
  void anEarlierNightIsNotPassedOverForAnOutage() throws Exception {
    Files.createFile(scratch.resolve("loci-2030-01-01.tsv"));
    program(
        "roost",
        """
        case "$*" in
          "ls "*2030-01-01) [ -e failed ] || { touch failed; echo "No leader" >&2; exit 5; } ;;
        esac
        """);

    run("2030-01-02", 5);

    assertThat(scratch.resolve("night.log")).content().contains("No leader");
    assertThat(scratch.resolve("loci-2030-01-02.tsv")).doesNotExist();
  }

  @Test
  @KnownBug("Only the cluster has metrics, so a night that can't reach it leaves none")
  void aNightThatCannotReachTheClusterRaisesAnAlert() throws Exception {
    settings.put("ROOST_CONF", Files.createFile(scratch.resolve("empty.conf")).toString());
    start("2030-01-01").waitFor();

    assertAlerts("RoostNightFailed");
  }

  /** Systemd's limit counts every kind of start, so the tries are the command's own. */
  @Test
  void theUnitTriesThreeTimesAtEveryStart() throws Exception {
    String unit =
        Files.readString(TestCluster.CHECKOUT.resolve("packaging/systemd/roost-night.service"));
    assertThat(unit).contains("\nStartLimitIntervalSec=0\n", "\nRestart=on-abnormal\n");
    program("sleep", "echo $1");
    program("night", "echo try; exit 1");
    String command =
        unit.replaceFirst("(?s).*\nExecStart=([^\n]*).*", "$1")
            .replace("$$", "$")
            .replace("/opt/roost/share/", "");
    ProcessBuilder start = new ProcessBuilder("sh", "-c", command);
    start.environment().putAll(settings);
    Process tries = start.start();

    assertThat(tries.inputReader().lines()).containsExactly("0", "try", "300", "try", "300", "try");
    assertThat(tries.waitFor()).isOne();
  }

  private void program(String name, String text) throws IOException {
    Path folder = Files.createDirectories(scratch.resolve("bin"));
    Files.writeString(folder.resolve(name), "#!/bin/sh\n" + text).toFile().setExecutable(true);
    settings.put("PATH", folder + ":" + settings.get("PATH"));
  }

  private List<String> news(String night) throws IOException {
    return Files.readAllLines(scratch.resolve("loci-" + night + ".tsv")).stream()
        .map(line -> line.replaceAll("^\\w+\t(\\w+)\t.*\t(\\w+)$", "$1 $2"))
        .toList();
  }

  private List<JsonObject> jobs(String label) {
    return cluster
        .ok("job", "list", "--json", "--label", label)
        .out()
        .lines()
        .map(line -> JsonParser.parseString(line).getAsJsonObject())
        .filter(job -> job.get("owner").getAsString().equals(owner))
        .toList();
  }

  /** The night's alerts that fire if its metrics stay as they are for ten minutes. */
  private void assertAlerts(String... names) throws Exception {
    String url =
        cluster.ok("status").out().replaceFirst("(?s).*?(http://[\\d.:]+/).*", "$1metrics");
    List<Map<String, String>> series =
        Http.get(url, cluster.ok("token", "--metrics").out().strip())
            .body()
            .lines()
            .filter(line -> line.startsWith("roost_label_") && line.contains(owner))
            .map(line -> line.split(" "))
            .map(row -> Map.of("series", row[0], "values", row[1] + "+0x10"))
            .toList();
    Map<String, Object> expectation =
        Map.of(
            "expr",
            "group by (alertname) (ALERTS{alertname=~'RoostNight.*',alertstate='firing'})",
            "eval_time",
            "10m",
            "exp_samples",
            Stream.of(names)
                .map(name -> Map.of("labels", "{alertname=\"" + name + "\"}", "value", 1))
                .toList());
    Map<String, Object> test =
        Map.of("interval", "1m", "input_series", series, "promql_expr_test", List.of(expectation));
    String rules = TestCluster.CHECKOUT.resolve("packaging/prometheus/alerts.yml").toString();
    Path file = scratch.resolve("alerts-test.yml");
    Files.writeString(
        file, new Gson().toJson(Map.of("rule_files", List.of(rules), "tests", List.of(test))));
    Http.assertPromtoolAccepts("", "test", "rules", file.toString());
  }

  private void deliver(String contig) throws IOException {
    StringBuilder vcf =
        new StringBuilder(
            "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT");
    for (int i = 0; i < SAMPLES; i++) {
      vcf.append("\tS").append(i);
    }
    vcf.append("\n" + contig + "\t100\t.\tA\tC\t.\t.\t.\tGT" + "\t0/0\t0/1".repeat(SAMPLES / 2));
    Files.writeString(source.resolve("vcf/" + contig + ".vcf"), vcf.append("\n"));
  }

  private void run(String night, int exitCode) throws Exception {
    int code = start(night).waitFor();
    assertThat(code).as(Files.readString(scratch.resolve("night.log"))).isEqualTo(exitCode);
  }

  private Process start(String night) throws IOException {
    ProcessBuilder script =
        new ProcessBuilder(TestCluster.CHECKOUT.resolve("packaging/night").toString())
            .directory(scratch.toFile())
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve("night.log").toFile());
    script.environment().putAll(settings);
    script.environment().put("NIGHT", night);
    return script.start();
  }
}
