package roost.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static roost.system.UserJars.tool;

import com.google.gson.JsonObject;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What earlier jobs kept of an input changes no answer, and goes with that input. */
class ReuseTest {
  /** A log and a run. There is a mirror too where both are on one worker. */
  private static final int COPIES = 2;

  private static final String SMALL_TABLE = "IID PHENO1\nA 1.5\nB 2.25\nC 4\nD 3\n";

  private record Answer(String text, long reused) {}

  @TempDir static Path scratch;
  private static TestCluster cluster;
  private static int jobs;

  @BeforeAll
  static void start() throws IOException {
    cluster =
        TestCluster.start(scratch, "--racks=2", "--workers-per-rack=2", "--shuffle-memory=1m");
    cluster.ok("put", Files.writeString(scratch.resolve("table"), SMALL_TABLE), "/table");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void theAnswerIsTheSameWithAllSomeOrDamagedCopies() throws Exception {
    Path cohort = scratch.resolve("cohort");
    cluster.ok("generate", cohort, "--bytes=40m", "--files=30", "--samples=2000");
    cluster.ok("put", cohort, "/cohort");
    long size = filesBelow(cohort.resolve("vcf").toFile()).mapToLong(File::length).sum();
    String input =
        "--input=/cohort/vcf --pheno=/cohort/pheno.tsv --covar-name=COV1,COV2 --reduces=4";
    String expected = scan(input + " --no-reuse").text();

    assertThat(scan(input + " --maps=7")).isEqualTo(new Answer(expected, 0));
    String[] row = expected.lines().skip(100).findFirst().orElseThrow().split("\t", -1);
    String followUp = "%s --region=%s:%s-%3$s".formatted(input, row[0].replace("|", ""), row[1]);
    String found = scan(followUp + " --no-reuse").text();
    assertThat(found).contains(String.join("\t", List.of(row).subList(1, row.length)));
    assertThat(reusedBy(followUp, found)).isEqualTo(size);
    assertThat(reusedBy(input + " --maps=23", expected)).isEqualTo(size);
    String inParts = input.replace("--reduces=4", "--reduces=7");
    assertThat(reusedBy(inParts, scan(inParts + " --no-reuse").text())).isEqualTo(size);
    assertThat(scan(input + " --no-reuse")).isEqualTo(new Answer(expected, 0));

    cluster.stopNodes();
    cluster.startNodes();
    assertThat(reusedBy(input, expected)).isEqualTo(size);

    cluster.stopNodes();
    List<Path> kept = keptFiles();
    for (int i = 0; i < kept.size(); i++) {
      damage(kept.get(i), i);
    }
    cluster.startNodes();
    assertThat(reusedBy(input, expected)).isLessThan(size);
    assertThat(reusedBy(input, expected)).isEqualTo(size);
  }

  @Test
  void aWorkersDeathChangesNoAnswerAndIsMendedByLaterNights() throws Exception {
    Path cohort = scratch.resolve("mortal");
    cluster.ok("generate", cohort, "--bytes=20m", "--files=60", "--samples=1000", "--seed=3");
    cluster.ok("put", cohort, "/mortal");
    long size = filesBelow(cohort.resolve("vcf").toFile()).mapToLong(File::length).sum();
    String input =
        "--input=/mortal/vcf --pheno=/mortal/pheno.tsv --half-call=r --maps=24 --reduces=8";
    String expected = scan(input).text();

    JsonObject victim =
        cluster.nodes().stream()
            .filter(node -> node.get("role").getAsString().equals("worker"))
            .findFirst()
            .orElseThrow();
    ProcessHandle process = ProcessHandle.of(victim.get("pid").getAsLong()).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
    assertThat(reusedBy(input, expected)).isStrictlyBetween(0L, size);
    await(() -> reusedBy(input, expected) == size);
    cluster.startNodes();
    assertThat(reusedBy(input, expected)).isEqualTo(size);
  }

  private static void damage(Path file, int how) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    // A worker that was stopped as it began a file leaves it empty.
    switch (bytes.length == 0 ? 3 : how % 4) {
      case 0 -> bytes[bytes.length - 1] ^= 1;
      case 1 -> bytes[20] ^= 1;
      case 2 -> bytes = Arrays.copyOf(bytes, bytes.length / 2);
      default -> {
        Files.delete(file);
        return;
      }
    }
    Files.write(file, bytes);
  }

  @Test
  void followsFilesThatAreMovedReplacedAndWithdrawn() throws Exception {
    Path batch = Files.createDirectory(scratch.resolve("batch"));
    for (int position = 1; position <= 9; position++) {
      Files.writeString(batch.resolve(position + ".vcf"), vcf(position, "first" + position, "0/1"));
    }
    cluster.ok("put", batch, "/batch");
    String input = "--input=/batch --pheno=/table";
    String before = scan(input).text();
    await(() -> copiesOf("first5") >= COPIES && copiesOf("first6") >= COPIES);

    cluster.ok("mv", "/batch/6.vcf", "/batch/moved.vcf");
    cluster.ok("rm", "--purge", "/batch/5.vcf");
    await(() -> copiesOf("first5") == 0);
    put(vcf(5, "second", "1/1"), "/batch/5.vcf");
    Answer after = scan(input);
    assertThat(after.text()).isNotEqualTo(before).isEqualTo(scan(input + " --no-reuse").text());
    assertThat(after.reused()).isPositive();

    put(vcf(6, "twice", "0/0"), "/batch/again.vcf");
    assertThat(scan(input).text())
        .contains("both /batch/again.vcf and /batch/moved.vcf")
        .isEqualTo(scan(input + " --no-reuse").text());

    cluster.ok("rm", "--purge", "-r", "/batch");
    await(() -> copiesOf("first") + copiesOf("second") + copiesOf("twice") == 0);
  }

  @Test
  void nothingStaysOfAnInputThatIsPurgedWhole() throws Exception {
    put(vcf(1, "only", "0/1"), "/whole/1.vcf");
    // The option gives it a shuffle of its own.
    scan("--input=/whole --pheno=/table --half-call=h");
    // Its folder has one name on all workers. Earlier tests' shuffles may still be spreading.
    Set<Path> own = new HashSet<>();
    await(
        () -> {
          keptFiles().stream()
              .filter(file -> copiesIn(file, "only") > 0)
              .forEach(file -> own.add(file.getParent().getFileName()));
          return !own.isEmpty() && copiesOf("only") >= COPIES;
        });

    cluster.ok("rm", "--purge", "-r", "/whole");
    await(
        () -> keptFiles().stream().noneMatch(file -> own.contains(file.getParent().getFileName())));
    await(() -> copiesOf("only") == 0);
  }

  @Test
  void everyOutputOfManyMapsIsKept() throws Exception {
    int files = 1300;
    Path wide = Files.createDirectory(scratch.resolve("wide"));
    for (int position = 1; position <= files; position++) {
      Files.writeString(wide.resolve(position + ".vcf"), vcf(position, "wide" + position, "0/1"));
    }
    cluster.ok("put", wide, "/wide");
    long size = filesBelow(wide.toFile()).mapToLong(File::length).sum();
    String input = "--input=/wide --pheno=/table";

    Answer first = scan(input + " --maps=" + files);
    await(() -> copiesOf("wide") >= (long) COPIES * files);
    assertThat(scan(input + " --maps=" + files)).isEqualTo(new Answer(first.text(), size));
    // A map that would adopt hundreds of outputs decodes a sixteenth of its input again.
    assertThat(reusedBy(input, first.text())).isBetween(size * 7 / 8, size);
    cluster.ok("rm", "--purge", "-r", "/wide");
  }

  @Test
  void aFileThatIsRefusedIsRefusedEveryNight() throws Exception {
    put(vcf(1, "sound", "0/1") + "1\t2\t.\tA\tC\t.\t.\t.\tGT\t0/0\n", "/bad.vcf");
    put(vcf(1, "witness", "0/1"), "/good.vcf");
    Answer first = scan("--input=/bad.vcf --pheno=/table");
    scan("--input=/good.vcf --pheno=/table");
    await(() -> copiesOf("witness") >= COPIES);

    assertThat(first.text()).contains("/bad.vcf, line 3");
    assertThat(scan("--input=/bad.vcf --pheno=/table").text()).isEqualTo(first.text());
    cluster.ok("rm", "--purge", "/bad.vcf");
    await(() -> copiesOf("sound") == 0);
  }

  @Test
  void aUsersPipelineIsReusedUntilItsArgumentsOrItsCodeChange() throws Exception {
    String classes = scratch.resolve("classes").toString();
    String jar = scratch.resolve("jobs.jar").toString();
    String path = System.getProperty("java.class.path");
    tool("javac", "-cp", path, "-d", classes, "src/test/resources/user-jobs/Lengths.java");
    tool("jar", "-c", "-f", jar, "-e", "Lengths", "-C", classes, ".");
    put("a\nbbb\n", "/lines");
    String command = "run " + jar + " --input=/lines";

    assertThat(run(command, "1")).isEqualTo(new Answer("1\n3\n|", 0));
    assertThat(run(command, "1")).isEqualTo(new Answer("1\n3\n|", 6));
    assertThat(run(command, "1", "more")).isEqualTo(new Answer("2\n4\n|", 0));
    assertThat(run(command, "1", "--plus")).isEqualTo(new Answer("+1\n+3\n|", 6));
    assertThat(run(command + " --no-reuse", "1", "--plus")).isEqualTo(new Answer("+1\n+3\n|", 0));
    assertThat(run(command, "2")).isEqualTo(new Answer("2\n6\n|", 0));

    String source = Files.readString(Path.of("src/test/resources/user-jobs/Lengths.java"));
    Path changed = scratch.resolve("Lengths.java");
    Files.writeString(changed, source.replace("line.length()", "line.length() + 1"));
    tool("javac", "-cp", path, "-d", classes, changed.toString());
    tool("jar", "-c", "-f", jar, "-e", "Lengths", "-C", classes, ".");
    assertThat(run(command, "1")).isEqualTo(new Answer("2\n4\n|", 0));
  }

  @Test
  void aBedIsDecodedAgainOnlyIfASideFileChanges() throws IOException {
    byte[] bed = {0x6C, 0x1B, 1, 0b00_10_11_11};
    cluster.ok("put", Files.write(scratch.resolve("a.bed"), bed), "/plink/in/a.bed");
    put("1 old 0 5 C A\n", "/plink/in/a.bim");
    put("A B C D ".replaceAll("(\\w) ", "0 $1 0 0 0 -9\n"), "/plink/in/a.fam");
    put("IID PHENO1\nA 1.5\nB 2.5\nC 4\nD 3\n", "/plink/pheno.tsv");
    String first = scan("--input=/plink/in --pheno=/plink/pheno.tsv").text();
    assertThat(first).contains("5\told\tA\tC");

    cluster.ok("mv", "/plink/in", "/plink/moved");
    String moved = "--input=/plink/moved --pheno=/plink/pheno.tsv";
    assertThat(reusedBy(moved, first)).isEqualTo(bed.length);
    cluster.ok("rm", "/plink/moved/a.bim");
    put("1 new 0 5 C A\n", "/plink/moved/a.bim");
    assertThat(reusedBy(moved, first.replace("\told\t", "\tnew\t"))).isZero();
  }

  @Test
  void aConditionIsSoughtOnlyAtItsPlaceUntilAnIdIsMisplaced() throws IOException {
    put(vcf(5, "condition", "0/1").replace("./1", "0/0"), "/places/in/a.vcf");
    put(vcf(6, "tested", "0/0").replace("./1", "0/1"), "/places/in/tested.vcf");
    put(vcf(900_000, "far", "0/0"), "/places/in/b.vcf");
    put(vcf(900_000, "far", "0/0"), "/places/in/refused-if-read.vcf");
    put("IID PHENO1\nA 1.5\nB 2.5\nC 4\nD 3\n", "/places/pheno.tsv");
    String flags =
        "--input=/places/in --pheno=/places/pheno.tsv --region=1:1-9 --condition=1:5:A:C";
    assertThat(scan(flags).text()).contains("Covariates: 1:5:A:C");

    cluster.ok("rm", "/places/in/refused-if-read.vcf");
    put(vcf(700_000, "1:5:A:C", "0/1"), "/places/in/lifted.vcf");
    assertThat(scan(flags).text()).contains("which is 2 variants");
  }

  @Test
  void aFollowUpWithAConditionRunsNoMap() throws IOException {
    put(vcf(5, "given", "0/1").replace("./1", "0/0"), "/followed/a.vcf");
    put(vcf(6, "asked", "0/0").replace("./1", "0/1"), "/followed/b.vcf");
    String flags = "--input=/followed --pheno=/table";
    scan(flags);
    String followUp =
        "scan --json --pheno-name=PHENO1 --output=/given --region=1:1-9 --condition=1:5:A:C "
            + flags;

    assertThat(cluster.roost((Object[]) followUp.split(" ")).json().get("maps").getAsInt())
        .isZero();
  }

  private static String vcf(int position, String id, String firstCall) {
    return "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT A B C D\n1 %d %s A C . . . GT %s 0/0 ./1 1/1\n"
        .formatted(position, id, firstCall)
        .replace(' ', '\t');
  }

  private static void put(String text, String path) throws IOException {
    cluster.ok("put", Files.writeString(scratch.resolve("upload"), text), path);
  }

  private static long reusedBy(String flags, String expected) throws IOException {
    Answer answer = scan(flags);
    assertThat(answer.text().equals(expected)).as("the output is the same").isTrue();
    return answer.reused();
  }

  private static Answer scan(String flags) throws IOException {
    return run("scan --pheno-name=PHENO1 " + flags);
  }

  /** The job's error, or else all its files, the summary included, each with a bar after it. */
  private static Answer run(String command, String... jobArgs) throws IOException {
    String output = "out" + jobs++;
    List<String> args = new ArrayList<>(List.of(command.split(" ")));
    args.addAll(List.of("--json", "--output=/" + output, "--"));
    args.addAll(List.of(jobArgs));
    JsonObject report = cluster.roost(args.toArray()).json();
    StringBuilder text = new StringBuilder(report.get("error").getAsString());
    if (text.isEmpty()) {
      cluster.ok("get", "/" + output, scratch.resolve(output));
      for (File file : filesBelow(scratch.resolve(output).toFile()).sorted().toList()) {
        text.append(Files.readString(file.toPath())).append('|');
      }
    }
    return new Answer(text.toString(), report.get("reused_input_bytes").getAsLong());
  }

  private static long copiesOf(String variantId) {
    return keptFiles().stream().mapToLong(file -> copiesIn(file, variantId)).sum();
  }

  private static long copiesIn(Path file, String variantId) {
    try {
      return Pattern.compile(variantId)
          .matcher(Files.readString(file, ISO_8859_1))
          .results()
          .count();
    } catch (NoSuchFileException e) {
      // Its worker has just removed it.
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Path> keptFiles() {
    return filesBelow(cluster.dir().toFile())
        .map(File::toPath)
        .filter(path -> path.toString().contains("/kept/"))
        .sorted()
        .toList();
  }

  /** Unlike {@link Files#walk}, it bears with files that vanish meanwhile. */
  private static Stream<File> filesBelow(File file) {
    return file.isFile()
        ? Stream.of(file)
        : Stream.of(Objects.requireNonNullElse(file.listFiles(), new File[0]))
            .flatMap(ReuseTest::filesBelow);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(3));
    do {
      assertThat(Instant.now()).isBefore(deadline);
      Thread.sleep(Duration.ofSeconds(1));
    } while (!condition.call());
  }
}
