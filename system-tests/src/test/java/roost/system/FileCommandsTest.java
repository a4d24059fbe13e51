package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.testing.KnownBug;

/** The file commands in a shell, with awkward pipes, descriptors and names. */
class FileCommandsTest {
  @TempDir static Path scratch;
  private static TestCluster cluster;

  @TempDir Path work;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void catGivesOneResultWhileAnotherIsMovedIntoPlace() throws Exception {
    for (String night : new String[] {"a", "b"}) {
      Path result = Files.createDirectory(work.resolve(night));
      for (int part = 0; part < 40; part++) {
        Files.writeString(result.resolve("part-%05d".formatted(part)), night.repeat(100_000));
      }
      cluster.ok("put", result, "/" + night);
    }
    Process cat = shell("roost cat /a");
    try (InputStream out = cat.getInputStream()) {
      assertThat(out.read()).isEqualTo('a');
      cluster.ok("mv", "/a", "/old");
      cluster.ok("mv", "/b", "/a");
      String rest = new String(out.readAllBytes(), UTF_8);
      assertThat(rest.chars().filter(letter -> letter == 'a').count()).isEqualTo(3_999_999);
    }
    assertThat(cat.waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "roost put /dev/null $'/M\\xfcller'",
        "mkdir $'\\xfc' && cd $'\\xfc' && roost get / copy; status=$?; rm -r \"$OLDPWD\"/*; exit $status",
        "ROOST_CONF=$'\\xfc' roost ls /"
      })
  void bytesThatAreNotUtf8AreRefused(String script) throws Exception {
    assertThat(run(script, 2)).contains("is not UTF-8");
  }

  @Test
  void aRealReplacementCharacterIsAName() throws Exception {
    run("c=$'\\xef\\xbf\\xbd'; roost put /dev/null /$c && roost rm /$c", 0);
  }

  @Test
  void aClosedStdinIsNoInput() throws Exception {
    run("roost put - /closed <&-", 1);
    run("roost put /dev/stdin /closed <&-", 1);
    run("roost ls /closed <&-", 3);
  }

  @Test
  @KnownBug("A pipe ends in the same way whether its writer has finished or crashed")
  void aPutWhoseProducerCrashesSavesNothing() throws Exception {
    run("sh -c 'echo half; kill -9 $$' | roost put - /half; roost ls /half", 3);
  }

  @Test
  void anImportLeavesOutWhatIsStillWrittenOnTheCommandsMachine() throws Exception {
    String script = "mkdir src; echo >src/whole; exec 3>src/cut; roost import src /paused 3>&-";

    assertThat(run(script, 1)).contains("cut: it is still open for writing");
    assertThat(cluster.ok("ls", "/paused").out()).contains("whole").doesNotContain("cut");
  }

  @Test
  void aWriterWhoseDescriptorCannotBeSeenIsFoundToo() throws Exception {
    Path cut = Files.createDirectory(work.resolve("hidden")).resolve("cut");
    try (Arena writer = Arena.ofConfined()) {
      // A mapping keeps the file open, and shows among no descriptors.
      try (FileChannel file = FileChannel.open(cut, CREATE, READ, WRITE)) {
        file.map(FileChannel.MapMode.READ_WRITE, 0, 1, writer);
      }
      assertThat(run("roost put hidden/cut /hidden-cut", 1)).contains("still open for writing");
      assertThat(run("roost import hidden /hidden", 1)).contains("still open for writing");
    }
    run("roost put hidden/cut /hidden-cut", 0);
  }

  @Test
  void aResultThatCannotBeWrittenFailsTheCommand() throws Exception {
    assertThat(run("roost status --json >/dev/full", 1)).contains("No space left");
    run("roost status --json >&-", 1);
    run("set -o pipefail; roost status --json | true", 0);
  }

  @Test
  void catSleepsWhileANonBlockingStdoutIsFull() throws Exception {
    Files.writeString(
        work.resolve("reader.py"),
        """
        import os, re, select, subprocess, time
        reader, writer = os.pipe()
        os.set_blocking(writer, False)
        cat = subprocess.Popen(["roost", "cat", "/zeros"], stdout=writer)
        os.close(writer)
        def writes():
            return int(re.search(r"syscw: (\\d+)", open(f"/proc/{cat.pid}/io").read())[1])
        select.select([reader], [], [])
        before, start = writes(), time.monotonic()
        while writes() < before + 200 and cat.poll() is None:
            time.sleep(0.05)
        per_second = (writes() - before) / (time.monotonic() - start)
        assert open(reader, "rb").read() == bytes(3_000_000) and cat.wait() == 0
        assert per_second < 5000, per_second
        """);
    run("head -c 3000000 /dev/zero | roost put - /zeros && /usr/bin/python3 reader.py", 0);
  }

  @Test
  void manyFilesFitUnderALongPath() throws Exception {
    for (int i = 0; i < 2100; i++) {
      Files.createFile(work.resolve("f" + i));
    }
    String path = ("/" + "n".repeat(999)).repeat(9);
    // Only an analyst's messages have the lower limit.
    Path analyst = scratch.resolve("ann.conf");
    cluster.ok("credential", "ann", analyst);
    cluster.ok("put", "--conf", analyst, work, path);
    cluster.ok("put", "--conf", analyst, "--resume", work, path);
    assertThat(cluster.ok("du", "--json", path).json().get("files").getAsInt()).isEqualTo(2100);
  }

  @Test
  void aStreamedCommandsLocaleIsUtf8UnlessItIsGivenAnother() throws Exception {
    String stream = "roost stream --input /latin --reduces 0 --mapper 'locale charmap' --output ";
    run(
        "echo | roost put - /latin && %s /usual && %s /given --cmdenv LANG=C"
            .formatted(stream, stream),
        0);
    assertThat(cluster.ok("cat", "/usual", "/given").out()).isEqualTo("UTF-8\nANSI_X3.4-1968\n");
  }

  @Test
  void aPlottedScanLeavesItsOutputAsTheJobWroteIt() throws Exception {
    StringBuilder vcf =
        new StringBuilder("##fileformat=VCFv4.2\n#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT");
    StringBuilder calls = new StringBuilder("\n1 5 . A G . . . GT");
    StringBuilder table = new StringBuilder("IID Y\n");
    for (int sample = 0; sample < 40; sample++) {
      vcf.append(" s" + sample);
      calls.append(sample % 3 == 0 ? " 0/1" : " 0/0");
      table.append("s" + sample + " " + sample % 7 + ".5\n");
    }
    Files.writeString(work.resolve("a.vcf"), (vcf + "" + calls + "\n").replace(' ', '\t'));
    Files.writeString(work.resolve("y.tsv"), table.toString().replace(' ', '\t'));
    cluster.ok("put", work, "/cohort");

    run(
        "roost scan --input /cohort/a.vcf --pheno /cohort/y.tsv --pheno-name Y --output /plotted --max-p 0.01 --plot .",
        0);

    assertThat(work.resolve("Y.qq.png")).exists();
    cluster.ok("ls", "/plotted/_summary.points");

    run(
        "roost scan --input /cohort/a.vcf --pheno /cohort/y.tsv --all-phenotypes --output /all --plot all",
        0);

    assertThat(work.resolve("all/Y.qq.png")).exists();
  }

  private String run(String script, int exitCode) throws Exception {
    Process process = shell(script);
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isEqualTo(exitCode);
    return said;
  }

  private Process shell(String script) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("bash", "-c", script).directory(work.toFile());
    builder.environment().put("ROOST_CONF", cluster.dir().resolve("client.conf").toString());
    builder.environment().merge("PATH", TestCluster.CHECKOUT + "/bin:", (old, bin) -> bin + old);
    return builder.redirectErrorStream(true).start();
  }
}
