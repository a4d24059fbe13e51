package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.RoostClient;

/**
 * Changes a cohort and harms the cluster at random, and holds each night's scan against one that
 * reuses nothing. For longer runs: {@code -Dseed=N -Dnights=200}.
 */
class RandomNightsTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int NIGHTS = Integer.getInteger("nights", 4);
  private static final int BATCHES = 400;
  private static final int SAMPLES = 4;

  /** All that must not depend on what is kept. */
  private record Answer(String error, JsonElement counters, Map<String, String> files) {}

  @TempDir Path scratch;
  private final Random random = new Random(SEED);
  private final List<String> history = new ArrayList<>();
  private final List<String> files = new ArrayList<>();
  private final Map<String, List<String>> removed = new LinkedHashMap<>();
  private TestCluster cluster;
  private RoostClient client;
  private int names;

  /** Apart from the other, so that a seed's changes and faults don't depend on these. */
  private final Random freezes = new Random(~SEED);

  @Test
  void everyNightGivesWhatAFreshScanDoes() throws Exception {
    try (TestCluster started =
            TestCluster.start(scratch, "--racks=2", "--workers-per-rack=3", "--shuffle-memory=1m");
        RoostClient connected = started.client()) {
      cluster = started;
      client = connected;
      StringBuilder table = new StringBuilder("IID PHENO1\n");
      for (int i = 0; i < BATCHES * SAMPLES; i++) {
        table.append("s%d_%d %d.5\n".formatted(i / SAMPLES, i % SAMPLES, random.nextInt(100)));
      }
      write("/table", table.toString().getBytes(UTF_8));
      files.clear();
      for (int batch = 0; batch < 6; batch++) {
        addBatch();
      }
      JsonObject last = night(false);
      Path jar = UserJars.build(scratch, "Columns");
      for (int night = 1; night < NIGHTS; night++) {
        // A bad file would otherwise fail all the nights that follow.
        for (String bad :
            last.get("error").getAsString().isEmpty() ? List.<String>of() : List.copyOf(files)) {
          if (bad.contains("bad")) {
            remove(bad, true);
          }
        }
        for (int changes = random.nextInt(4); changes > 0; changes--) {
          change();
        }
        last = night(random.nextInt(3) == 0);
        if (night % 2 == 1) {
          runBesideASnapshot(jar);
        }
      }
    }
  }

  /** A snapshot within the input is refused, and skipped if it is hidden. */
  private void runBesideASnapshot(Path jar) throws IOException {
    List<String> read =
        files.stream().filter(file -> file.matches("(/[^_/][^/]*)+/\\d+\\.vcf")).toList();
    String file = read.get(freezes.nextInt(read.size()));
    client.snapshots().take(file.substring(0, file.lastIndexOf('/')), "/in/freeze");
    assertThat(errorsOfEveryJob(jar))
        .allMatch(error -> error.contains("which a snapshot shows again"));
    client.move("/in/freeze", "/in/_freeze");
    assertThat(errorsOfEveryJob(jar)).noneMatch(error -> error.contains("snapshot")).contains("");
    client.purge("/in/_freeze", true);
  }

  /** Of a scan and of a job with two kept stages, each of which must not depend on reuse. */
  private List<String> errorsOfEveryJob(Path jar) throws IOException {
    List<String> errors = new ArrayList<>();
    for (String job : List.of("scan --pheno=/table --pheno-name=PHENO1", "run " + jar)) {
      List<Answer> answers = new ArrayList<>();
      for (String reuse : List.of("", " --no-reuse")) {
        String command = job + reuse + " --input=/in --json --output=/beside" + freezes.nextLong();
        answers.add(answer(cluster.roost((Object[]) command.split(" ", -1)).json()));
      }
      assertThat(answers.getFirst()).as("seed %d, %s", SEED, job).isEqualTo(answers.getLast());
      errors.add(answers.getFirst().error());
    }
    return errors;
  }

  private JsonObject night(boolean harmed) throws Exception {
    List<String> options = new ArrayList<>();
    switch (random.nextInt(8)) {
      case 0, 1 ->
          options.add(
              "--region=1:%d-%d"
                  .formatted(100 + random.nextInt(2000), 2100 + random.nextInt(2000)));
      case 2 -> options.add("--exclude=*1.vcf");
      case 3 -> options.add("--maps=" + (1 + random.nextInt(12)));
      default -> {}
    }
    options.add(random.nextBoolean() ? "--format=parquet" : "--reduces=3");
    history.add("scan " + options);
    boolean meanwhile = harmed && random.nextBoolean();
    if (harmed && !meanwhile) {
      harm();
    }
    String fresh = submit(options, "--no-reuse");
    List<String> reusing =
        Stream.generate(() -> submit(options)).limit(1 + random.nextInt(2)).toList();
    if (meanwhile) {
      harm();
    }
    if (random.nextInt(3) == 0) {
      change();
    }
    Answer expected = answer(report(fresh));
    JsonObject report = new JsonObject();
    for (String job : reusing) {
      report = report(job);
      assertThat(answer(report)).as("seed %d, after %s", SEED, history).isEqualTo(expected);
    }
    System.out.println(history + " " + report);
    history.clear();
    if (harmed) {
      cluster.startNodes();
    }
    return report;
  }

  private String submit(List<String> options, String... more) {
    List<String> args =
        new ArrayList<>(
            List.of(
                "scan",
                "--input=/in",
                "--pheno=/table",
                "--pheno-name=PHENO1",
                "--detach",
                "--json"));
    args.add("--output=/out" + names++);
    args.addAll(options);
    args.addAll(List.of(more));
    return cluster.ok(args.toArray()).json().get("id").getAsString();
  }

  private JsonObject report(String job) {
    return cluster.roost("job", "wait", job, "--json").json();
  }

  private Answer answer(JsonObject report) throws IOException {
    String error = report.get("error").getAsString();
    Map<String, String> output = new TreeMap<>();
    if (error.isEmpty()) {
      Path local = scratch.resolve("got" + report.get("id").getAsString());
      client.get(report.get("output").getAsString(), local);
      try (Stream<Path> all = Files.walk(local)) {
        for (Path file : all.filter(Files::isRegularFile).toList()) {
          output.put(
              local.relativize(file).toString(),
              Files.readString(file, StandardCharsets.ISO_8859_1));
        }
      }
    }
    return new Answer(error, error.isEmpty() ? report.get("counters") : new JsonObject(), output);
  }

  private void change() throws IOException {
    String file = files.get(random.nextInt(files.size()));
    String folder = file.substring(0, file.lastIndexOf('/'));
    String entry = folder.equals("/in") || random.nextBoolean() ? file : folder;
    int kind = files.size() < 100 ? 0 : random.nextInt(13);
    history.add(kind + ":" + entry);
    switch (kind) {
      case 0, 1 -> addBatch();
      case 2 -> write(folder + "/single" + names + ".vcf", vcf(names++, 1, 0));
      case 3 -> remove(entry, true);
      case 4 -> remove(entry, false);
      case 5 -> restoreAny();
      case 6 -> move(entry, "/in/deep/er" + names++ + entry.substring(entry.lastIndexOf('/')));
      case 7 -> move(entry, entry.replaceFirst("/([^/]*)$", "/_" + names++ + "$1"));
      case 8 -> move(entry, "/away/" + names++);
      case 9 -> {
        if (file.endsWith(".vcf")) {
          remove(file, random.nextBoolean());
          removed.remove(file);
          write(file, vcf(names++, 2, 0));
        }
      }
      case 10 ->
          write(
              folder + (random.nextBoolean() ? "/_DONE" + names++ : "/bad" + names++ + ".vcf"),
              new byte[0]);
      case 11 -> write(folder + "/bad" + names++ + ".vcf.xz", new byte[] {1});
      default -> addOrChangePlinkSet();
    }
  }

  private void addBatch() throws IOException {
    int batch = names++;
    Path local = Files.createDirectory(scratch.resolve("batch" + batch));
    for (int file = 0, count = 5 + random.nextInt(40); file < count; file++) {
      for (String name : List.of(file + ".vcf", file + ".vcf.tbi")) {
        Files.write(local.resolve(name), vcf(batch, 1 + random.nextInt(20), file));
        files.add("/in/batch" + batch + "/" + name);
      }
    }
    client.put(local, "/in/batch" + batch);
  }

  /** Its side files decide what it holds. */
  private void addOrChangePlinkSet() throws IOException {
    if (!client.exists("/in/plink/bad.bed")) {
      write("/in/plink/bad.bed", new byte[] {0x6C, 0x1B, 1, 0b00_10_11_11});
    }
    for (String side : List.of("/in/plink/bad.bim", "/in/plink/bad.fam")) {
      if (client.exists(side)) {
        remove(side, true);
      }
    }
    write("/in/plink/bad.bim", "2 v%d 0 5 C A\n".formatted(names).getBytes(UTF_8));
    write(
        "/in/plink/bad.fam",
        "0 1 2 3 "
            .replaceAll("(\\w) ", "0 s" + names++ % BATCHES + "_$1 0 0 0 -9\n")
            .getBytes(UTF_8));
  }

  private byte[] vcf(int batch, int records, int region) {
    StringBuilder text = new StringBuilder("#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT");
    for (int sample = 0; sample < SAMPLES; sample++) {
      text.append(" s%d_%d".formatted(batch % BATCHES, sample));
    }
    for (int record = 1; record <= records; record++) {
      text.append("\n1 %d . A C . . . GT".formatted(100 * region + record));
      for (int sample = 0; sample < SAMPLES; sample++) {
        text.append(' ').append(random.nextInt(2)).append('/').append(random.nextInt(2));
      }
    }
    return (text + "\n").replace(' ', '\t').getBytes(UTF_8);
  }

  private void write(String path, byte[] bytes) throws IOException {
    try (OutputStream out = client.create(path)) {
      out.write(bytes);
    }
    files.add(path);
  }

  private List<String> takeOut(String entry) {
    List<String> taken =
        files.stream().filter(file -> (file + "/").startsWith(entry + "/")).toList();
    files.removeAll(taken);
    return taken;
  }

  private void remove(String entry, boolean purge) throws IOException {
    List<String> taken = takeOut(entry);
    if (purge) {
      client.purge(entry, true);
      removed
          .keySet()
          .removeIf(path -> (path + "/").startsWith(entry + "/") || entry.startsWith(path + "/"));
    } else {
      client.remove(entry, true);
      removed.put(entry, taken);
    }
  }

  private void restoreAny() {
    for (String entry : removed.keySet().stream().limit(1).toList()) {
      List<String> taken = requireNonNull(removed.remove(entry));
      if (cluster.roost("restore", entry).exitCode() == 0) {
        files.addAll(taken);
      }
    }
  }

  private void move(String from, String to) throws IOException {
    client.move(from, to);
    takeOut(from).stream()
        .filter(_ -> to.startsWith("/in/"))
        .forEach(file -> files.add(to + file.substring(from.length())));
  }

  private void harm() throws IOException {
    List<String> workers =
        cluster.nodes().stream()
            .filter(node -> node.get("role").getAsString().equals("worker"))
            .map(node -> node.get("name").getAsString())
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(workers, random);
    int kind = random.nextInt(6);
    history.add("harm " + kind + " " + workers.getFirst());
    switch (kind) {
      case 0 -> TestCluster.kill(cluster.processes(List.of(cluster.leader())));
      case 1, 2 -> TestCluster.kill(cluster.processes(workers.subList(0, kind)));
      default -> {
        TestCluster.kill(cluster.processes(workers.subList(0, 1)));
        damageKept(workers.getFirst(), kind == 3 ? 1 : 3);
        cluster.startNodes();
      }
    }
  }

  /** Spoils one file in so many. */
  private void damageKept(String worker, int oneIn) throws IOException {
    try (Stream<Path> all = Files.walk(cluster.dir().resolve(worker).resolve("kept"))) {
      for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
        byte[] bytes = Files.readAllBytes(file);
        // How many files there are depends on timing, which must not change the nights that follow.
        if (bytes.length > 0 && Math.floorMod(file.hashCode(), oneIn) == 0) {
          bytes[bytes.length / 2] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
  }
}
