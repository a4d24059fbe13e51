package roost.cli;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import roost.cohort.ScanChecker;
import roost.cohort.Shape;
import roost.folders.Trees;

/** {@code roost demo}: the commands that a user would type, each shown before it runs. */
@Command(
    name = "demo",
    description = "Start a cluster, load a made-up cohort, scan it, check the answer and stop.",
    footer = "%nExample:%n  roost demo")
final class DemoCommand implements Callable<Integer> {
  private static final int TOP_HITS = 5;
  private static final int P_COLUMN = 10;

  @Override
  public Integer call() throws IOException {
    Path dir = Files.createTempDirectory("roost-demo");
    String cluster = "--dir=" + dir.resolve("cluster");
    String conf = "--conf=" + dir.resolve("cluster/client.conf");
    String cohort = dir.resolve("cohort").toString();
    Path result = dir.resolve("result");
    // Nodes outlive their starter, so they must be stopped after Ctrl-C too.
    Thread stop = new Thread(() -> Main.run("cluster", "stop", cluster));
    Runtime.getRuntime().addShutdownHook(stop);

    roost(List.of("cluster", "start", cluster, "--racks=3", "--workers-per-rack=2"));
    roost(List.of("generate", cohort, "--shape=demo"));
    roost(List.of("put", conf, cohort, "/cohort"));
    List<String> scan = new ArrayList<>(List.of("scan", conf, "--input=/cohort/vcf"));
    scan.addAll(List.of("--pheno=/cohort/pheno.tsv", "--output=/result"));
    scan.addAll(Shape.named("demo").scanArguments());
    roost(scan);
    roost(List.of("get", conf, "/result", result.toString()));
    roost(List.of("verify", cohort, result.toString()));
    printTopHits(result);
    roost(List.of("cluster", "stop", cluster));

    Runtime.getRuntime().removeShutdownHook(stop);
    Trees.delete(dir);
    return 0;
  }

  private static void roost(List<String> args) throws IOException {
    System.err.println("\n$ roost " + String.join(" ", args));
    if (Main.run(args.toArray(String[]::new)) != 0) {
      throw new IOException("The demo stopped at 'roost " + args.getFirst() + "'");
    }
  }

  private static void printTopHits(Path result) throws IOException {
    List<String> table = ScanChecker.table(result);
    System.out.println("\nTop hits (three variants were given an effect):\n" + table.getFirst());
    table.stream()
        .skip(1)
        .filter(row -> !p(row).equals("NA"))
        .sorted(Comparator.comparing(row -> new BigDecimal(p(row))))
        .limit(TOP_HITS)
        .forEach(System.out::println);
  }

  private static String p(String row) {
    return row.split("\t", -1)[P_COLUMN];
  }
}
