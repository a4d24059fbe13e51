package roost.faults.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import roost.faults.history.Result;

/**
 * What the jobs read.
 *
 * @param root its folder in Roost
 * @param localLines a local copy of {@link #lines}
 * @param allLines every line of those files; no two are equal
 */
record Inputs(String root, String jar, Path localLines, List<String> allLines) {
  private static final int FILES = 30;
  private static final int LINES_PER_FILE = 2000;

  static Inputs load(Session session, Path scratch, long seed)
      throws IOException, InterruptedException {
    Random random = new Random(seed);
    Path local = Files.createDirectories(scratch.resolve("lines"));
    List<String> all = new ArrayList<>();
    for (int file = 0; file < FILES; file++) {
      List<String> lines = numbers(all.size(), LINES_PER_FILE, random);
      Files.write(local.resolve("file-" + file), lines);
      all.addAll(lines);
    }
    Files.write(scratch.resolve("weights"), numbers(0, 97, random));
    Cli cli = session.cli();
    String cohort = scratch.resolve("cohort").toString();
    String shape = "--shape=demo";
    must(
        cli.run(
            "generate",
            cohort,
            shape,
            "--bytes=3m",
            "--files=24",
            "--samples=300",
            "--seed=" + seed));

    Inputs inputs = new Inputs(session.base() + "/inputs", cli.examples(), local, all);
    session.client().put(scratch, inputs.root());
    String generate = "roost.examples.sort.Generate";
    must(
        cli.run(
            "run",
            inputs.jar(),
            generate,
            "--maps=6",
            "--output=" + inputs.records(),
            "--",
            "20000"));
    return inputs;
  }

  static void must(Result result) throws IOException {
    if (!result.succeeded()) {
      throw new IOException("Setting up, before any fault: " + result);
    }
  }

  private static List<String> numbers(int first, int count, Random random) {
    return IntStream.range(first, first + count)
        .mapToObj(id -> id + " " + random.nextGaussian() * Math.pow(10, random.nextInt(-3, 4)))
        .toList();
  }

  String lines() {
    return root + "/lines";
  }

  String weights() {
    return root + "/weights";
  }

  String cohort() {
    return root + "/cohort/vcf";
  }

  String phenotypes() {
    return root + "/cohort/pheno.tsv";
  }

  String nights() {
    return root + "/nights";
  }

  String nightsInput() {
    return nights() + "/input";
  }

  String nightsSubset() {
    return nightsInput() + "/subset";
  }

  /** Beside the root, which is listed while this cohort's files already move. */
  String study() {
    return root + "-study";
  }

  String records() {
    return root + "/records";
  }
}
