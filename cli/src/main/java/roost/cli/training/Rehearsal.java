package roost.cli.training;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import roost.cli.HeadStart;
import roost.cli.Main;
import roost.cli.local.OneOfEachRole;
import roost.cli.nodes.Jvm;
import roost.cohort.Shape;

/**
 * Everyday commands on a small cluster, which {@code bin/train} records for the start-up caches.
 *
 * <p>A recording JVM writes its record when it exits in good order. One record of each role is
 * enough, so the other processes are killed.
 */
public final class Rehearsal {
  private static final int SCANS = 3;

  private Rehearsal() {}

  /** Takes an empty folder to work in. */
  public static void main(String[] args) throws IOException, InterruptedException {
    HeadStart.begin();
    Path dir = Path.of(args[0]);
    Path folder = dir.toRealPath().resolve("cluster");
    Path clientFile = folder.resolve("client.conf");
    // Nodes outlive their starter, so they must end after a failure or Ctrl-C too.
    Runtime.getRuntime().addShutdownHook(new Thread(Rehearsal::killNodes));
    roost(List.of("cluster", "start", "--dir=" + folder));
    rehearse(dir, "--conf=" + clientFile);
    SmallFilesRehearsal.run(clientFile);
    TlsRehearsal.run(dir, UUID.randomUUID().toString());
    endInGoodOrder(OneOfEachRole.in(folder));
    System.exit(0);
  }

  private static void rehearse(Path dir, String conf) throws IOException {
    String cohort = dir.resolve("cohort").toString();
    roost(List.of("generate", cohort, "--shape=demo", "--bytes=40m"));
    roost(List.of("put", conf, cohort, "/in"));
    for (int i = 0; i < SCANS; i++) {
      List<String> scan = new ArrayList<>(List.of("scan", conf, "--json", "--input=/in/vcf"));
      scan.addAll(List.of("--pheno=/in/pheno.tsv", "--output=/scan" + i));
      scan.addAll(Shape.named("demo").scanArguments().subList(0, 1 + i % 2));
      roost(scan);
    }
    rehearseParquet(conf);
    rehearseDiseases(dir, conf);
    // Enough plain text for the parser's profile to be complete.
    String plain = dir.resolve("small").toString();
    roost(List.of("generate", plain, "--shape=small", "--bytes=200m", "--files=1000"));
    roost(List.of("put", conf, plain, "/plain"));
    for (int i = 0; i < SCANS; i++) {
      List<String> scan = new ArrayList<>(List.of("scan", conf, "--input=/plain/vcf"));
      scan.addAll(List.of("--pheno=/plain/pheno.tsv", "--output=/plain/scan" + i));
      scan.addAll(i == 0 ? List.of() : List.of("--no-reuse"));
      scan.addAll(Shape.named("small").scanArguments());
      roost(scan);
    }
    String table = "/in/pheno.tsv";
    roost(List.of("stream", conf, "--input", table, "--output=/s", "--mapper=cat", "--reducer=wc"));
    roost(List.of("get", conf, "/scan0", dir.resolve("result").toString()));
    roost(List.of("ls", conf, "/in"));
    roost(List.of("status", conf));
    roost(List.of("import", conf, dir.resolve("result").toString(), "/imported"));
    roost(List.of("cat", conf, table));
    roost(List.of("mv", conf, table, "/table"));
    roost(List.of("rm", "--purge", conf, "/table"));
  }

  /** Large enough for the quick tiers, whose classes and profiles a night needs most. */
  private static void rehearseDiseases(Path dir, String conf) throws IOException {
    String cohort = dir.resolve("diseases").toString();
    roost(
        List.of(
            "generate",
            cohort,
            "--shape=genomes",
            "--samples=20000",
            "--bytes=30m",
            "--case-control=4",
            "--case-rate=0.1"));
    roost(List.of("put", conf, cohort, "/diseases"));
    List<String> scan = new ArrayList<>(List.of("scan", conf, "--input=/diseases/vcf"));
    scan.addAll(List.of("--pheno=/diseases/pheno.tsv", "--output=/diseases/scan", "--reduces=8"));
    scan.addAll(List.of("--all-phenotypes", Shape.named("genomes").scanArguments().getLast()));
    roost(scan);
  }

  /** Reads in a process of its own, so that other commands needn't load Parquet's classes. */
  private static void rehearseParquet(String conf) throws IOException {
    List<String> scan = new ArrayList<>(List.of("scan", conf, "--input=/in/vcf"));
    scan.addAll(List.of("--pheno=/in/pheno.tsv", "--format=parquet", "--output=/parquet"));
    scan.addAll(Shape.named("demo").scanArguments());
    roost(scan);
    List<String> results = new ArrayList<>(Jvm.command("results", List.of()));
    results.addAll(List.of(conf, "/parquet", "--region=1"));
    if (new ProcessBuilder(results).inheritIO().start().onExit().join().exitValue() != 0) {
      throw new IOException("Failed: " + String.join(" ", results));
    }
  }

  private static void roost(List<String> args) throws IOException {
    if (Main.run(args.toArray(String[]::new)) != 0) {
      throw new IOException("Failed: roost " + String.join(" ", args));
    }
  }

  private static void endInGoodOrder(OneOfEachRole recorders) {
    ProcessHandle leader = recorders.leader();
    ProcessHandle worker = recorders.worker();
    List<ProcessHandle> runners = worker.children().toList();
    ProcessHandle.current()
        .children()
        .filter(node -> !node.equals(leader) && !node.equals(worker))
        .forEach(ProcessHandle::destroyForcibly);
    leader.destroy();
    runners.forEach(ProcessHandle::destroy);
    // A worker that ends takes its runners with it, without notice.
    runners.forEach(runner -> runner.onExit().join());
    worker.destroy();
    worker.onExit().join();
    leader.onExit().join();
  }

  private static void killNodes() {
    ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
  }
}
