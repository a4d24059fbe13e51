package roost.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.ListedFile;
import roost.client.RoostClient;
import roost.client.cluster.Namespace;
import roost.system.TestCluster.Outcome;
import roost.system.web.Http;
import roost.wire.proto.FileData;

/** Imports from S3, and imports that follow their source's changes. */
class BucketImportTest {
  private static final String SECRET = "not-for-anyone-else";
  private static final String DIGITS = "123456789";
  private static final String NO_MD5 = "0".repeat(32);

  /** The checksums of {@link #DIGITS}, from the algorithms' own definitions and from Python. */
  private static final Map<String, Map<String, String>> CHECKSUMS =
      Map.of(
          "crc32", Map.of("x-amz-checksum-crc32", "y/Q5Jg==", "ETag", NO_MD5),
          "crc32c", Map.of("x-amz-checksum-crc32c", "4waSgw=="),
          "crc64", Map.of("x-amz-checksum-crc64nvme", "rosUhgp5mIg="),
          "sha256", Map.of("x-amz-checksum-sha256", "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="),
          "etag", Map.of("ETag", "25f9e794323b453885f5181f1b624d0b"),
          "even-parts", Map.of("x-amz-checksum-crc32", "+vEo6Q==-3"),
          "uneven-parts", Map.of("ETag", "9d5d127d21d8fc5ba5b85db16883d1a1-3"));

  @TempDir static Path scratch;
  private static TestCluster cluster;
  private static TestCluster ann;

  private final MadeUpBucket bucket = new MadeUpBucket();

  BucketImportTest() throws IOException {}

  @BeforeAll
  static void start() {
    cluster =
        TestCluster.unstarted(scratch)
            .with(Map.of("AWS_ACCESS_KEY_ID", "WORKERS", "AWS_SECRET_ACCESS_KEY", "theirs"));
    cluster.startNodes("--racks=3", "--workers-per-rack=1");
    cluster.ok("credential", "ann", scratch.resolve("ann.conf"));
    cluster.ok("put", "-", "/ann/first");
    cluster.ok("share", "/ann", "--write=ann");
    ann = annWith("ANN");
  }

  private static TestCluster annWith(String keyId) {
    return cluster.with(
        Map.of(
            "ROOST_CONF", scratch.resolve("ann.conf").toString(),
            "AWS_ACCESS_KEY_ID", keyId,
            "AWS_SECRET_ACCESS_KEY", SECRET,
            "AWS_CONFIG_FILE", scratch.resolve("none").toString(),
            "AWS_SHARED_CREDENTIALS_FILE", scratch.resolve("none").toString()));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void stopBucket() {
    bucket.close();
  }

  private void put(String name, String text) {
    bucket.objects.put("in/" + name, text.getBytes(UTF_8));
  }

  private Outcome importAs(TestCluster who, String target, String... more) {
    return who.roost(
        Stream.concat(
                Stream.of("import", "s3://b/in", target, "--endpoint", bucket.endpoint()),
                Stream.of(more))
            .toArray());
  }

  private static Map<String, String> stored(String folder) throws IOException {
    Map<String, String> files = new TreeMap<>();
    try (RoostClient client = cluster.client()) {
      for (ListedFile file : client.snapshot(folder, true, entry -> !entry.folder())) {
        try (InputStream in = file.open()) {
          files.put(
              file.path().substring(folder.length() + 1), new String(in.readAllBytes(), UTF_8));
        }
      }
    }
    return files;
  }

  @Test
  void objectsArriveWholeThroughFaultsOrAreReported() throws IOException {
    Map<String, String> expected = new TreeMap<>();
    for (int i = 0; i < 30; i++) {
      expected.put("batch" + i % 3 + "/f" + i, ("line " + i + "\n").repeat(1000 * i));
    }
    expected.put("odd é+%20 &<\n", "odd");
    expected.forEach(this::put);
    Stream.of("", "empty/", "a//b", "../up", "secret/x", "moving").forEach(key -> put(key, ""));
    put("moving", "old ".repeat(50_000));
    bucket.objects.put("inside-not", new byte[1]);
    bucket.breaking.add("in/batch2/f29");
    bucket.busy.add("in/batch1/f1");
    bucket.changing.put("in/moving", "new ".repeat(50_000).getBytes(UTF_8));

    Outcome first = importAs(ann, "/ann/faults", "--exclude=secret");

    assertThat(first.exitCode()).as(first.err()).isEqualTo(1);
    assertThat(first.err())
        .contains(
            "All are stored but 3",
            "s3://b/in/a//b: its key is no valid path",
            "s3://b/in/moving: it changed during the import");
    assertThat(stored("/ann/faults")).isEqualTo(expected);
    assertThat(bucket.breaking).isEmpty();
    assertThat(bucket.signers).containsExactly("ANN");
    cluster.ok("ls", "/ann/faults/empty");

    assertThat(importAs(ann, "/ann/faults", "--exclude=secret").err()).contains("of which 1 ");
    assertThat(stored("/ann/faults")).containsEntry("moving", "new ".repeat(50_000));
    assertThat(cluster.ok("job", "list", "--json").out() + cluster.ok("audit").out())
        .doesNotContain(SECRET);
    try (Stream<Path> files = Files.walk(cluster.dir().resolve("logs"))) {
      for (Path log : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(log, ISO_8859_1)).doesNotContain(SECRET);
      }
    }
  }

  private void putWithChecksums(String folder, int damagedAnswers) {
    CHECKSUMS.forEach(
        (name, headers) -> {
          put(folder + name, DIGITS);
          bucket.headers.put("in/" + folder + name, headers);
          bucket.damaged.put("in/" + folder + name, damagedAnswers);
        });
    bucket.partSizes.put("in/" + folder + "even-parts", List.of(4, 4, 1));
    bucket.partSizes.put("in/" + folder + "uneven-parts", List.of(3, 4, 2));
  }

  @Test
  void anObjectThatFailsItsChecksumIsReadAgainAndNeverStoredSo() throws IOException {
    putWithChecksums("sound/", 0);
    putWithChecksums("once/", 1);
    putWithChecksums("resumed/", 1);
    CHECKSUMS.keySet().forEach(name -> bucket.breaking.add("in/resumed/" + name));
    putWithChecksums("always/", Integer.MAX_VALUE);
    Stream.of("kms", "opaque", "parts-untold").forEach(name -> put(name, DIGITS));
    bucket.headers.put("in/kms", Map.of("ETag", NO_MD5, "x-amz-server-side-encryption", "aws:kms"));
    bucket.headers.put("in/opaque", Map.of("ETag", NO_MD5 + "-1"));
    bucket.damaged.put("in/opaque", 1);
    bucket.headers.put("in/parts-untold", Map.of("ETag", NO_MD5 + "-2"));

    Outcome outcome = importAs(ann, "/ann/sums");

    assertThat(stored("/ann/sums"))
        .allSatisfy((name, text) -> assertThat(text).as(name).isEqualTo(DIGITS))
        .hasSize(3 * CHECKSUMS.size() + 3);
    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.err())
        .contains("All are stored but 7", "always/crc64: its bytes don't fit the store's CRC64");
  }

  @Test
  void aStoreThatGivesNoObjectFailsTheImportAndNothingIsRemoved() throws IOException {
    IntStream.range(0, 12).forEach(i -> put("old" + i, "x"));
    assertThat(importAs(ann, "/ann/outage").exitCode()).isZero();
    bucket.objects.clear();
    put("a", "x");
    bucket.keysHaveExpired = true;

    Outcome outage = importAs(ann, "/ann/outage", "--delete", "--json");

    assertThat(outage.out()).contains("\"state\":\"failed\"");
    assertThat(outage.err())
        .contains("Cannot read s3://b/in/a: the store answered 400 ExpiredToken");
    assertThat(stored("/ann/outage")).hasSize(12);
  }

  @Test
  void withoutKeysOfHerOwnAnAnalystIsNobody() {
    put("public", "x");

    assertThat(importAs(annWith(""), "/ann/public").exitCode()).isZero();
    assertThat(bucket.signers).containsExactly("");
    Outcome refused = ann.roost("import", "s3://id:" + SECRET + "@b/in", "/ann/no");
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.err()).doesNotContain(SECRET);
  }

  @Test
  void updateAndDeleteTouchOnlyWhatThisSourceStored() throws Exception {
    Stream.of("same", "changed", "emptied", "gone", "hidden", "purged", "moving")
        .forEach(name -> put(name, "one"));
    assertThat(importAs(ann, "/ann/t").exitCode()).isZero();
    Path hers = Files.writeString(scratch.resolve("hers"), "hers");
    ann.ok("put", hers, "/ann/t/hers");
    ann.ok("put", hers, "/ann/t/clash");
    ann.ok("rm", "--purge", "/ann/t/purged");
    put("changed", "two");
    put("emptied", "");
    put("clash", "theirs");
    put("moving", "two ".repeat(50_000));
    bucket.changing.put("in/moving", "new ".repeat(50_000).getBytes(UTF_8));
    bucket.objects.remove("in/gone");
    bucket.unlisted.add("in/hidden");

    Outcome night =
        importAs(ann, "/ann/t", "--update", "--delete", "--label=import", "--report=/ann/report");

    String metrics =
        cluster.ok("status").out().replaceFirst("(?s).*?(http://[\\d.:]+/).*", "$1metrics");
    assertThat(Http.get(metrics, cluster.ok("token", "--metrics").out().strip()).body())
        .contains("roost_label_problems{label=\"import\",owner=\"ann\"} 3");
    assertThat(night.err())
        .contains("Replaced 2 that had changed, and removed 1", "clash: it has changed")
        .contains("purged: it was purged");
    assertThat(stored("/ann/t"))
        .isEqualTo(
            Map.of(
                "same", "one", "changed", "two", "emptied", "", "hidden", "one", "hers", "hers",
                "clash", "hers", "moving", "one"));
    assertThat(ann.ok("cat", "/ann/report").out())
        .hasLineCount(3)
        .contains("purged: it was purged");
    assertThat(ann.ok("trash").out()).contains("/ann/t/changed", "/ann/t/gone");
    assertThat(cluster.ok("audit", "--path=/ann/t/gone", "--who=ann").out()).contains("remove");
  }

  @Test
  void aListingThatIsCutOrEmptyRemovesNothing() throws IOException {
    for (int i = 0; i < 20; i++) {
      put("f" + i, "x");
    }
    assertThat(importAs(ann, "/ann/cut").exitCode()).isZero();
    bucket.objects.remove("in/f0");

    bucket.forgetsTokens = true;
    assertThat(importAs(ann, "/ann/cut", "--delete").err()).contains("broke off");
    bucket.objects.clear();
    assertThat(importAs(ann, "/ann/cut", "--delete").err()).contains("no object below");
    put("folder/", "");
    assertThat(importAs(ann, "/ann/cut", "--delete").err()).contains("removed nothing");

    assertThat(stored("/ann/cut")).hasSize(20);
  }

  @Test
  void aFolderIsFollowedTooAndWhatCannotBeLookedForStays(@TempDir Path folder) throws IOException {
    Path source = folder.resolve("source");
    write(folder, "mount/far");
    write(source, "changed", "gone", "later", "now-a-folder", "now-a-file/x");
    Files.createSymbolicLink(source.resolve("mounted"), folder.resolve("mount"));
    cluster.ok("import", source, "/local");
    Files.writeString(source.resolve("changed"), "three");
    Files.delete(source.resolve("gone"));

    cluster.ok("import", source, "/local", "--update", "--delete");
    assertThat(stored("/local"))
        .isEqualTo(
            Map.of(
                "changed",
                "three",
                "later",
                "one",
                "now-a-folder",
                "one",
                "now-a-file/x",
                "one",
                "mounted/far",
                "one"));

    for (String name : List.of("later", "now-a-folder", "now-a-file/x", "now-a-file")) {
      Files.delete(source.resolve(name));
    }
    write(source, "now-a-folder/x", "now-a-file");
    Files.move(folder.resolve("mount"), folder.resolve("away"));
    assertThat(cluster.roost("import", source, "/local", "--delete").err())
        .contains("mounted/far: its copy stays");
    assertThat(stored("/local")).containsOnlyKeys("changed", "mounted/far");
  }

  @Test
  void aLinkThatIsSwitchedToAnOlderFileOfEqualSizeAndTimeIsSeen(@TempDir Path top)
      throws IOException {
    for (String version : List.of("two", "one")) {
      Path file = Files.writeString(top.resolve(version), version);
      Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    }
    Path source = Files.createDirectory(top.resolve("source"));
    Path link = Files.createSymbolicLink(source.resolve("f"), top.resolve("one"));
    // With a second name it is stored without a ctime, as by an earlier release.
    Path backup = Files.createLink(top.resolve("backup"), top.resolve("one"));
    cluster.ok("import", source, "/switched");
    Files.delete(backup);
    cluster.ok("import", source, "/switched");
    cluster.ok("put", source, "/switched-put");
    cluster.ok("put", link, "/switched-file");
    Files.delete(link);
    Files.createSymbolicLink(link, top.resolve("two"));

    cluster.ok("import", source, "/switched", "--update");

    assertThat(stored("/switched")).isEqualTo(Map.of("f", "two"));
    assertThat(cluster.roost("put", "--resume", source, "/switched-put").err())
        .contains("it has changed");
    assertThat(cluster.roost("put", "--resume", link, "/switched-file").err())
        .contains("it has changed");
  }

  @Test
  void aChangeThatKeepsSizeAndTimeIsSeenAndAChmodIsComparedOnce(@TempDir Path source)
      throws IOException {
    write(source, "rewritten", "chmod");
    cluster.ok("import", source, "/sly");
    cluster.ok("put", source, "/sly-put");
    FileTime time = Files.getLastModifiedTime(source.resolve("rewritten"));
    Files.setLastModifiedTime(Files.writeString(source.resolve("rewritten"), "two"), time);
    Files.setPosixFilePermissions(
        source.resolve("chmod"), PosixFilePermissions.fromString("r--r--r--"));

    assertThat(cluster.roost("put", "--resume", source, "/sly-put").err())
        .contains("rewritten: it has changed")
        .doesNotContain("chmod");
    cluster.ok("import", source, "/sly", "--update");

    assertThat(stored("/sly")).isEqualTo(Map.of("rewritten", "two", "chmod", "one"));
    FileTime ctime = (FileTime) Files.getAttribute(source.resolve("chmod"), "unix:ctime");
    try (RoostClient client = cluster.client()) {
      FileData file = new Namespace(client.meta()).look("/sly/chmod").getEntry().getData();
      assertThat(Instant.EPOCH.plusNanos(file.getSourceCtimeNanos())).isEqualTo(ctime.toInstant());
    }
  }

  @Test
  void deleteSparesWhatIsExcludedUnderAnyName(@TempDir Path source) throws IOException {
    write(source, "kept", "batch/a");
    Files.createSymbolicLink(source.resolve("latest"), Path.of("batch"));
    cluster.ok("import", source, "/excluded");
    Files.delete(source.resolve("batch/a"));

    cluster.ok("import", source, "/excluded", "--delete", "--exclude=batch");

    assertThat(stored("/excluded")).containsOnlyKeys("kept", "batch/a", "latest/a");
  }

  @Test
  void deleteNamesAFileThatWasMovedToItsPathAndTakesOneThatWasRestored(@TempDir Path source)
      throws IOException {
    write(source, "moved");
    cluster.ok("import", source, "/incoming");
    Files.delete(source.resolve("moved"));
    write(source, "kept", "restored");
    cluster.ok("import", source, "/cohort");
    cluster.ok("mv", "/incoming/moved", "/cohort/moved");
    cluster.ok("rm", "/cohort/restored");
    cluster.ok("restore", "/cohort/restored");
    Files.delete(source.resolve("restored"));

    Outcome outcome = cluster.roost("import", source, "/cohort", "--delete");

    assertThat(stored("/cohort")).containsOnlyKeys("kept", "moved");
    assertThat(outcome.err()).contains("All are stored but 1", "/cohort/moved stays");
  }

  @Test
  void aSlowImportUndoesNothingOfALaterOne() throws Exception {
    Stream.of("b.changed", "b.removed").forEach(name -> put(name, "one"));
    assertThat(importAs(ann, "/ann/two").exitCode()).isZero();
    Stream.of("b.changed", "b.removed", "b.new", "b.passing", "b.slow")
        .forEach(name -> put(name, "two"));
    bucket.stalled = "SLOW in/b.slow";
    String[] flags = {"--update", "--delete"};
    String[] detached = {"--update", "--delete", "--detach", "--report=/ann/two-report"};
    String first = importAs(annWith("SLOW"), "/ann/two", detached).out().strip();
    bucket.hasStalled.await();
    Stream.of("b.changed", "b.new").forEach(name -> put(name, "three"));
    Stream.of("in/b.removed", "in/b.passing").forEach(bucket.objects::remove);

    assertThat(importAs(ann, "/ann/two", flags).exitCode()).isZero();
    bucket.goesOn.countDown();

    assertThat(ann.roost("job", "wait", first).err()).contains("succeeded");
    assertThat(stored("/ann/two"))
        .isEqualTo(Map.of("b.changed", "three", "b.new", "three", "b.slow", "two"));
  }

  /** To a listing that runs again after a death, its own job's files look just like these. */
  @Test
  void aListingCountsWhatWasStoredSinceItsJobBegan() throws Exception {
    Stream.of("same", "changed").forEach(name -> put(name, "one"));
    assertThat(importAs(ann, "/ann/count").exitCode()).isZero();
    Stream.of("changed", "new").forEach(name -> put(name, "two"));
    bucket.stalled = "SLOW ";
    String first = importAs(annWith("SLOW"), "/ann/count", "--update", "--detach").out().strip();
    bucket.hasStalled.await();
    assertThat(importAs(ann, "/ann/count", "--update").exitCode()).isZero();
    bucket.goesOn.countDown();

    assertThat(ann.ok("job", "wait", first).err()).contains("of which 1 ", "Replaced 1 ");
  }

  @Test
  void anIndexFromTheSameSecondIsNoOlderThanItsFile() throws IOException {
    IntStream.range(0, 9).forEach(i -> put("f" + i, "bytes " + i));
    assertThat(importAs(ann, "/ann/times").exitCode()).isZero();

    try (RoostClient client = cluster.client()) {
      for (int i = 0; i < 9; i++) {
        FileData file = new Namespace(client.meta()).look("/ann/times/f" + i).getEntry().getData();
        assertThat(Instant.EPOCH.plusNanos(file.getSourceModifiedNanos()).truncatedTo(MILLIS))
            .isEqualTo("2020-01-01T00:00:00Z");
      }
    }
    assertThat(importAs(ann, "/ann/times").exitCode()).isZero();
  }

  private static void write(Path folder, String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(folder.resolve(name).resolveSibling(""));
      Files.writeString(folder.resolve(name), "one");
    }
  }
}
