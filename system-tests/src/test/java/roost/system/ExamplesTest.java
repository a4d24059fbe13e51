package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.system.TestCluster.Outcome;

class ExamplesTest {
  private static final Path JAR = TestCluster.CHECKOUT.resolve("build/roost-examples.jar");
  private static final Path PYTHON = TestCluster.CHECKOUT.resolve("examples/python");
  private static final Map<String, Integer> COUNTS = new TreeMap<>();

  @TempDir static Path scratch;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    Path books = Files.createDirectory(scratch.resolve("books"));
    Random random = new Random(1);
    for (int book = 0; book < 20; book++) {
      OutputStream file = Files.newOutputStream(books.resolve("book" + book));
      try (OutputStream out = book % 2 == 0 ? file : new GZIPOutputStream(file)) {
        for (int i = book * book * 20; i > 0; i--) {
          String word = "wörd" + random.nextInt(1 + random.nextInt(2000));
          COUNTS.merge(word, 1, Integer::sum);
          out.write((word + (i % 9 == 0 ? "\n" : " ")).getBytes(UTF_8));
        }
      }
    }
    Files.writeString(books.resolve("_notes"), "not input");
    cluster = TestCluster.start(scratch, "--block-size=1m");
    cluster.ok("put", books, "/books");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void wordCountInJava() throws IOException {
    cluster.ok(
        "run",
        JAR,
        "roost.examples.WordCount",
        "--input=/books",
        "--output=/java",
        "--maps=4",
        "--reduces=3");
    assertCountsWords("/java");
  }

  @Test
  void wordCountInPython() throws IOException {
    Outcome job =
        cluster.ok(
            "stream",
            "--input=/books",
            "--output=/python",
            "--maps=4",
            "--reduces=3",
            "--file",
            PYTHON.resolve("words.py"),
            "--file",
            PYTHON.resolve("add.py"),
            "--mapper=./words.py",
            "--combiner=./add.py",
            "--reducer=./add.py");
    assertCountsWords("/python");
    assertThat(job.err()).contains("words.lines");
  }

  @Test
  void theSortGivesOneSortedWholeInEvenParts() throws IOException {
    String sort = "roost.examples.sort.";
    cluster.ok("run", JAR, sort + "Generate", "--output=/random", "--maps=3", "--", 100_001);
    cluster.ok(
        "run",
        JAR,
        sort + "Sort",
        "--input=/random",
        "--output=/sorted",
        "--maps=7",
        "--reduces=4");

    List<byte[]> parts = parts("/sorted");
    List<byte[]> expected = records(parts("/random"));
    expected.sort(Arrays::compareUnsigned);
    assertThat(expected).hasSize(100_001);
    assertThat(Arrays.deepEquals(records(parts).toArray(), expected.toArray())).isTrue();
    assertThat(parts).hasSize(4).allMatch(part -> part.length > 1_500_000);

    assertThat(
            cluster.ok("run", JAR, sort + "Validate", "--input=/sorted", "--output=/valid").err())
        .containsPattern("100,?001");
    cluster.ok("mv", "/sorted/part-00000", "/sorted/part-00009");
    for (String unsorted : List.of("/random", "/sorted")) {
      assertThat(
              cluster
                  .roost("run", JAR, sort + "Validate", "--input", unsorted, "--output=/no")
                  .err())
          .contains("out of order");
    }
  }

  private static void assertCountsWords(String output) throws IOException {
    List<byte[]> parts = parts(output);
    assertThat(parts).hasSize(3);
    assertThat(parts.stream().flatMap(part -> new String(part, UTF_8).lines()).sorted())
        .isEqualTo(COUNTS.entrySet().stream().map(e -> e.getKey() + "\t" + e.getValue()).toList());
  }

  private static List<byte[]> parts(String output) throws IOException {
    Path local = scratch.resolve("got" + output.substring(1));
    cluster.ok("get", output, local);
    List<byte[]> parts = new ArrayList<>();
    try (Stream<Path> files = Files.list(local)) {
      for (Path file : files.sorted().toList()) {
        parts.add(Files.readAllBytes(file));
      }
    }
    return parts;
  }

  private static List<byte[]> records(List<byte[]> parts) {
    List<byte[]> records = new ArrayList<>();
    for (byte[] part : parts) {
      for (int at = 0; at < part.length; at += 100) {
        records.add(Arrays.copyOfRange(part, at, at + 100));
      }
    }
    return records;
  }
}
