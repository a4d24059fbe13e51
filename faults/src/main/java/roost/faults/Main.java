package roost.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import roost.faults.check.Checker;
import roost.faults.history.History;
import roost.faults.nemesis.Cluster;
import roost.faults.nemesis.Nemesis;
import roost.faults.workload.Cli;
import roost.faults.workload.Workload;

/** {@code bin/faults}. */
@Command(
    name = "faults",
    description = "Checks Roost's promises on real processes. Exits 0 only if all of them held.",
    showDefaultValues = true,
    footer = "%nExample:%n  sudo bin/faults run --dir /tmp/faults --seed 7")
public final class Main {
  private static final String DIR = "A new folder for the record and the logs.";
  private static final String RECORD = "history.jsonl";

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Main()).execute(args));
  }

  @Command(
      name = "run",
      description = "Start a cluster, and inflict faults under the workload. Needs root.")
  int run(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = DIR) Path dir,
      @Option(names = "--seed", defaultValue = "1", paramLabel = "N") long seed,
      @Option(names = "--faults", split = ",", paramLabel = "NAME", description = "Default: all.")
          @Nullable List<String> chosen,
      @Option(
              names = "--rounds",
              defaultValue = "1",
              paramLabel = "N",
              description = "Times to inflict each.")
          int rounds,
      @Option(names = "--workers-per-rack", defaultValue = "2", paramLabel = "N")
          int workersPerRack,
      @Option(
              names = "--all-clients",
              description = "Also use rights, snapshots, S3, Hadoop, stages and follow-ups.")
          boolean allClients)
      throws IOException, InterruptedException {
    List<String> faults = chosen == null ? Nemesis.faults() : chosen;
    if (!Nemesis.faults().containsAll(faults) || workersPerRack < 2) {
      System.err.println("Give two or more workers per rack, and faults of " + Nemesis.faults());
      return 2;
    }
    Path home = create(dir);
    Cli cli = new Cli(property("checkout"), home.resolve("client.conf"));
    try (History history = new History(home.resolve(RECORD));
        Cluster cluster =
            new Cluster(cli, property("disks"), home.resolve("logs"), workersPerRack)) {
      Nemesis nemesis = new Nemesis(cluster, history, seed);
      if (nemesis.heal("the start")) {
        try (Workload workload = new Workload(cli, history, home.resolve("inputs"), seed)) {
          if (allClients) {
            // First, since its failure-free runs are quickest on an idle cluster.
            workload.startStudy();
          }
          workload.start();
          workload.startImports(home.resolve("source"));
          workload.startLongWrites(cluster.deaths());
          if (allClients) {
            workload.startConnectors(home.resolve("logs"));
            workload.startSharing();
          }
          nemesis.run(workload, faults, rounds);
          workload.stopAndAudit();
          workload.removeAll();
          nemesis.finishIdle();
        }
      }
    }
    return check(home.resolve(RECORD));
  }

  @Command(
      name = "workload",
      description = "Run the clients against any cluster, and check their record.")
  int workload(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = DIR) Path dir,
      @Option(
              names = "--conf",
              required = true,
              paramLabel = "FILE",
              description = "The client file.")
          Path conf,
      @Option(names = "--seed", defaultValue = "1", paramLabel = "N") long seed,
      @Option(
              names = "--seconds",
              defaultValue = "60",
              paramLabel = "N",
              description = "From READY until the audit.")
          int seconds,
      @Option(names = "--nights", description = "Also scan a cohort that changes.") boolean nights)
      throws IOException, InterruptedException {
    Path home = create(dir);
    Cli cli = new Cli(property("checkout"), conf.toAbsolutePath());
    try (History history = new History(home.resolve(RECORD));
        Workload workload = new Workload(cli, history, home.resolve("inputs"), seed)) {
      workload.start();
      if (nights) {
        workload.startNights();
      }
      System.out.println("READY");
      Thread.sleep(Duration.ofSeconds(seconds));
      workload.stopAndAudit();
      workload.removeAll();
    }
    return check(home.resolve(RECORD));
  }

  @Command(name = "check", description = "Check a record.")
  int check(@Parameters(paramLabel = "FILE") Path record) throws IOException {
    return Checker.judge(History.load(record), System.out) ? 0 : 1;
  }

  private static Path create(Path dir) throws IOException {
    Path absolute = dir.toAbsolutePath();
    Files.createDirectories(Objects.requireNonNull(absolute.getParent()));
    return Files.createDirectory(absolute);
  }

  private static Path property(String name) {
    return Path.of(Objects.requireNonNull(System.getProperty("faults." + name), "Use bin/faults"));
  }
}
