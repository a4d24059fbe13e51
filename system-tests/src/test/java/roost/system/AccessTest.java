package roost.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static roost.system.TestCluster.await;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import roost.client.ClientConfig;
import roost.client.ListedFile;
import roost.client.ReadMeter;
import roost.client.RoostClient;
import roost.client.RoostInputStream;
import roost.client.Upload;
import roost.client.cluster.Namespace;
import roost.client.jobs.JobClient;
import roost.system.TestCluster.Outcome;
import roost.wire.methods.AccessMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.ReadTicket;
import roost.wire.proto.StatReply;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AccessTest extends Institutions {
  @Test
  void aFolderIsPrivateUntilItIsShared() {
    assertThat(cluster.roost("cat", as("bob"), "/ann/shared/b").exitCode()).isEqualTo(5);
    cluster.ok("group", "lab", "--add=bob,carl");
    cluster.ok("share", as("ann"), "/ann/shared", "--read=@lab");

    assertThat(cluster.ok("share", as("bob"), "/ann/shared").out())
        .containsPattern("owner +ann +/ann\nread +@lab +/ann/shared\n");
    assertThat(cluster.ok("ls", "-R", as("bob"), "/").out())
        .contains("/ann/shared/b")
        .doesNotContain("private", "eve");
    cluster.ok("get", as("bob"), "/ann", scratch.resolve("got"));
    assertThat(scratch.resolve("got/shared/b")).hasContent("shared");
    assertThat(scratch.resolve("got/private")).doesNotExist();
    assertThat(
            cluster.roost("put", as("bob"), scratch.resolve("got"), "/ann/shared/stray").exitCode())
        .isEqualTo(5);
  }

  @Test
  void thePageNamesASnapshotsSourceOnlyToThoseWhoMayReadIt() throws Exception {
    put("ann", "/ann/hiv-positive/a", SECRET);
    cluster.ok("snapshot", as("ann"), "/ann/hiv-positive", "/papers/first");
    cluster.ok("share", as("ann"), "/papers", "--read=bob");

    assertThat(page("ann", "api/folder?path=/papers").body()).contains("hiv-positive");
    assertThat(page("bob", "api/folder?path=/papers").body())
        .contains("first")
        .doesNotContain("hiv-positive");
    cluster.ok("rm", "-r", "--purge", as("ann"), "/papers");
    cluster.ok("rm", "-r", "--purge", as("ann"), "/ann/hiv-positive");
  }

  @Test
  void aClosedSnapshotIsNotCopiedAsAnEmptyFolder() throws Exception {
    put("ann", "/ann/closed/a", SECRET);
    cluster.ok("snapshot", as("ann"), "/ann/closed", "/handout/frozen");
    cluster.ok("share", as("ann"), "/handout", "--read=bob");

    Path copy = scratch.resolve("handout");
    assertThat(cluster.roost("get", as("bob"), "/handout", copy).err()).contains("/handout/frozen");
    assertThat(copy).doesNotExist();
    assertThat(cluster.roost("md5sum", as("bob"), "/handout").exitCode()).isEqualTo(5);
    assertThat(cluster.ok("ls", "-R", as("bob"), "/handout").out()).contains("frozen");
    cluster.ok("share", as("ann"), "/ann/closed", "--read=bob");
    cluster.ok("get", as("bob"), "/handout", copy);
    assertThat(copy.resolve("frozen/a")).hasContent(SECRET);
    assertThat(cluster.ok("md5sum", as("bob"), "/handout").out()).contains("frozen/a");
    cluster.ok("rm", "-r", "--purge", as("ann"), "/handout");
    cluster.ok("rm", "-r", "--purge", as("ann"), "/ann/closed");
  }

  @Test
  void aWorkerServesOnlyWhatTheCallersOwnTicketsCover() throws IOException {
    StatReply anns = new Namespace(client("ann").meta()).stat("/ann/private/a");
    FileData file = anns.getEntry().getData();
    ReadTicket ticket = file.getTickets(0);
    Extent longer = file.getExtents(0).toBuilder().setLength(file.getSize() + 1).build();
    Map<FileData.Builder, String> refused =
        Map.of(
            file.toBuilder(), "bob",
            file.toBuilder().clearTickets(), "ann",
            file.toBuilder().setExtents(0, longer), "ann",
            file.toBuilder()
                    .setExtents(0, longer)
                    .setTickets(0, ticket.toBuilder().setEnd(ticket.getEnd() + 1)),
                "ann");

    refused.forEach(
        (data, who) ->
            assertDenied(
                () ->
                    client(who)
                        .openShared(data.build(), anns.getLocationsList(), new ReadMeter())
                        .read()));
    assertThat(client("ann").openShared(file, anns.getLocationsList(), new ReadMeter()))
        .hasContent(SECRET);
  }

  @Test
  void anOpenFileOutlastsOthersRevocationsButNotItsOwn() throws Exception {
    put("ann", "/ann/lent/deep/e", "lent\n");
    client("ann").access().share("/ann/lent", List.of("bob", "eve"), List.of());
    ListedFile bobs = client("bob").snapshot("/ann/lent", true, _ -> true).getFirst();
    ListedFile eves = client("eve").snapshot("/ann/lent", true, _ -> true).getFirst();
    RoostInputStream anns = client("ann").open("/ann/lent/deep/e");
    assertThat(bobs.open()).hasContent("lent\n");

    client("ann").access().revoke("/ann/lent", List.of("bob"));
    await(() -> isDenied(() -> bobs.open().read()));
    assertThat(eves.open()).hasContent("lent\n");
    assertThat(anns).hasContent("lent\n");
  }

  @Test
  void aMoveOutOfAShareEndsOpenReadsOfJustWhatWasMoved() throws Exception {
    for (String name : List.of("a", "b/deep/f", "c", "d", "e")) {
      put("ann", "/moving/lent/" + name, "lent\n");
    }
    client("ann").access().share("/moving/lent", List.of("bob"), List.of());
    client("bob").snapshots().take("/moving/lent", "/bob/unmoved");
    List<ListedFile> anns = client("ann").snapshot("/moving/lent", true, _ -> true);
    List<ListedFile> live = client("bob").snapshot("/moving/lent", true, _ -> true);
    List<ListedFile> frozen = client("bob").snapshot("/bob/unmoved", true, _ -> true);

    client("ann").move("/moving/lent/c", "/moving/lent/sub/c");
    client("ann").move("/moving/lent/d", "/moving/lent/stays/d");
    for (String name : List.of("sub", "b", "a")) {
      client("ann").move("/moving/lent/" + name, "/moving/private/" + name);
    }

    for (List<ListedFile> open : List.of(live, frozen)) {
      for (ListedFile gone : open.subList(0, 3)) {
        await(() -> isDenied(() -> gone.open().read()));
        assertThat(open.get(3).open()).hasContent("lent\n");
        assertThat(open.get(4).open()).hasContent("lent\n");
      }
    }
    for (ListedFile hers : anns) {
      assertThat(hers.open()).hasContent("lent\n");
    }
    assertDenied(() -> client("bob").snapshot("/bob/unmoved", true, _ -> true));
    cluster.ok("rm", "-r", "--purge", as("bob"), "/bob/unmoved");
  }

  @Test
  void aJobsCodeOpensWhatItsOwnerMayAndFailsOnTheRest() throws Exception {
    Function<String, Outcome> opening =
        path ->
            cluster.roost(
                "run",
                as("bob"),
                TestCluster.CHECKOUT.resolve("build/roost-examples.jar"),
                "roost.examples.ReadEverywhere",
                "--maps=1",
                "--output=/bob/opened" + path,
                "--",
                path);

    assertThat(opening.apply("/bob/in/c").exitCode()).isZero();
    Outcome refused = opening.apply("/ann/private/a");
    assertThat(refused.exitCode()).isEqualTo(5);
    assertThat(refused.err()).contains("lack that right");
    await(
        () ->
            trail("ann", "bob", "/ann/private/a").stream()
                .anyMatch(entry -> entry.getRefused() && entry.getJob() != 0));
  }

  @Test
  void aQuotaRefusesAWriteAndFailsAJob() throws Exception {
    put("bob", "/limited/a", "12345");
    assertThat(cluster.roost("quota", as("bob"), "/limited", "--bytes=1g").exitCode()).isEqualTo(5);
    cluster.ok("quota", "/limited", "--bytes=1k");
    Path large = Files.write(scratch.resolve("large"), new byte[1020]);

    assertThat(cluster.roost("put", as("bob"), large, "/limited/b").exitCode()).isEqualTo(5);
    Outcome job =
        cluster.roost(
            "stream",
            as("bob"),
            "--input=/bob/in",
            "--output=/limited/out",
            "--reduces=0",
            "--mapper=seq 1000");
    assertThat(job.exitCode()).as(job.err()).isEqualTo(5);
    assertThat(job.err()).contains("quota of 1,024 bytes");
    Path source = Files.createDirectories(scratch.resolve("source"));
    Files.copy(large, source.resolve("large"));
    Outcome imported = cluster.roost("import", as("bob"), source, "/limited/in");
    assertThat(imported.exitCode()).isEqualTo(5);
    assertThat(imported.err())
        .contains("quota of 1,024 bytes")
        .doesNotContain("Nothing was changed");
    assertThat(cluster.ok("quota", as("bob"), "/limited").out()).startsWith("5 of 1,024 bytes");
    assertThat(page("bob", "metrics").body()).contains("roost_owner_bytes{owner=\"ann\"}");
  }

  @Test
  void anImportThatMeetsAQuotaHalfwaySaysWhatStays() throws Exception {
    put("bob", "/half/a", "1");
    cluster.ok("quota", "/half", "--bytes=4m");
    Path source = Files.createDirectories(scratch.resolve("half"));
    for (int i = 0; i < 60; i++) {
      Files.write(source.resolve(i + ".vcf"), new byte[100_000]);
    }

    Outcome imported = cluster.roost("import", as("bob"), source, "/half");

    assertThat(cluster.ok("ls", "/half").out()).contains(".vcf");
    assertThat(imported.exitCode()).isEqualTo(1);
    assertThat(imported.err()).contains("quota", "already saved");
  }

  @Test
  void aReadmittedAnalystIsServedAtOnce() throws Exception {
    ListedFile open = client("eve").snapshot("/eve/in", true, _ -> true).getFirst();
    for (int i = 0; i < 3; i++) {
      client("admin").access().withdraw("eve");
      await(() -> isDenied(() -> open.open().read()));

      client("admin").access().readmit("eve");

      assertThat(open.open()).hasContent("eve's\n");
      put("eve", "/eve/back" + i, "back\n");
    }
  }

  @Test
  void aSnapshotGivesTheSameScanUntilAPurgeChangesIt() throws Exception {
    try (Shell shell = new Shell(scratch, cluster)) {
      String said =
          shell.run(
              """
          export ROOST_CONF=ann.conf
          scan() {
            roost scan --input=$1/vcf --pheno=$1/pheno.tsv --pheno-name=PHENO1 --output=/study/$2 --json "${@:3}" > $2.json
            roost get /study/$2 $2
          }
          roost generate cohort --bytes=2m --files=8 --samples=200
          roost put cohort /study/cohort
          roost snapshot /study/cohort /study/frozen
          scan /study/cohort live
          roost mv /study/cohort/vcf /study/elsewhere
          roost rm -r /study/cohort
          scan /study/frozen first
          diff -r live first
          eval "$(roost s3 env ENDPOINT)"
          rclone copy roost:roost/study/frozen by-s3
          diff -r cohort by-s3
          roost rm --purge /study/elsewhere/$(find cohort/vcf -name '*.vcf*' -printf '%P\\n' | sort | tail -1) 2>&1
          scan /study/frozen second
          scan /study/frozen fresh --no-reuse
          diff -r second fresh
          """
                  .replace("ENDPOINT", shell.serve("s3")));
      assertThat(said).contains("changed a snapshot");
    }
    assertThat(scratch.resolve("first.json"))
        .content()
        .containsPattern("\"reused_input_bytes\":[1-9]");
    assertThat(
            Files.mismatch(
                scratch.resolve("first/_summary.txt"), scratch.resolve("second/_summary.txt")))
        .isNotNegative();
    assertThat(cluster.ok("inputs", "/study/first").out())
        .contains("/study/frozen/vcf", "/study/frozen/pheno.tsv", "of /study/cohort", "unchanged");
    assertThat(cluster.ok("inputs", "/study/second", "--json").out())
        .contains("\"purged_files\":1");
    assertThat(trail("admin", "ann", "/study/frozen"))
        .anyMatch(entry -> entry.getAction().equals("snapshot"));
  }

  @Test
  void aRevocationAtTheSourceEndsOpenReadsOfASnapshot() throws Exception {
    put("ann", "/lent/deep/e", "lent\n");
    client("ann").access().share("/lent", List.of("bob"), List.of());
    client("bob").snapshots().take("/lent", "/borrowed");
    ListedFile open = client("bob").snapshot("/borrowed/deep", true, _ -> true).getFirst();
    assertThat(open.open()).hasContent("lent\n");

    client("ann").access().revoke("/lent", List.of("bob"));
    await(() -> isDenied(() -> open.open().read()));
    assertThat(cluster.ok("snapshot", as("ann")).out()).contains("/borrowed");
    cluster.ok("rm", "-r", "--purge", as("bob"), "/borrowed");
  }

  @Test
  void thePageShowsAVisitorOnlyWhatIsHers() throws Exception {
    assertThat(page("ann", "api/folder?path=/ann/private").body()).contains("/ann/private/a");
    assertThat(page("bob", "api/folder?path=/ann/private").statusCode()).isEqualTo(403);
    assertThat(page("bob", "api/stat?path=/ann/private/a").statusCode()).isEqualTo(403);
    assertThat(page("bob", "api/folder?path=/").body()).contains("/bob").doesNotContain("/eve");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void aWithdrawalEndsConnectionsTokensAndJobs() throws Exception {
    String job =
        cluster
            .ok(
                "stream",
                as("eve"),
                "--input=/eve/in",
                "--output=/eve/out",
                "--mapper=sleep 600",
                "--detach")
            .out()
            .strip();
    ListedFile open = client("eve").snapshot("/eve/in", true, _ -> true).getFirst();
    cluster.ok("withdraw", "eve");

    assertDenied(() -> client("eve").stat("/eve"));
    await(() -> isDenied(() -> open.open().read()));
    assertThat(page("eve", "metrics").statusCode()).isEqualTo(401);
    assertThat(new JobClient(client("admin")).status(Long.parseLong(job)).getReport().getError())
        .contains("withdrawn");
    await(
        () ->
            cluster.processes(names("worker")).stream()
                .flatMap(ProcessHandle::descendants)
                .noneMatch(
                    process -> process.info().commandLine().orElse("").endsWith("sleep 600")));
  }

  @Test
  void aRefusedResumeIsInTheTrail() throws Exception {
    assertThat(cluster.roost("meta", "resume", "--conf", scratch.resolve("ann.conf")).err())
        .contains("admin");

    await(() -> cluster.ok("audit", "--who=ann", "--json").out().contains("\"action\":\"resume\""));
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void rightsAndTheTrailOutlastAFailoverAndARestore() throws Exception {
    client("admin").access().withdraw("eve");
    put("ann", "/ann/lasting/f", "lasts\n");
    client("ann").access().share("/ann/lasting", List.of("bob"), List.of());
    put("ann", "/ann/lasting/removed", "frozen\n");
    client("bob").snapshots().take("/ann/lasting", "/bob/frozen");
    client("ann").remove("/ann/lasting/removed", false);
    assertThat(client("bob").open("/ann/lasting/f")).hasContent("lasts\n");
    assertDenied(() -> client("bob").open("/ann/private/a"));
    await(
        () ->
            trail("ann", "bob", "/ann/lasting/f").stream()
                .anyMatch(entry -> entry.getAction().equals("read")));

    TestCluster.kill(
        cluster.processes(
            cluster.nodes().stream()
                .filter(node -> node.get("leader").getAsBoolean())
                .map(node -> node.get("name").getAsString())
                .toList()));
    assertStillHolds();

    put("ann", "/ann/revoked/f", SECRET);
    client("ann").access().share("/ann/revoked", List.of("bob"), List.of());
    put("ann", "/ann/forgotten/f", SECRET);
    put("ann", "/ann/lasting/purged", SECRET);
    client("ann").access().share("/ann/forgotten", List.of("bob"), List.of());
    restoreABackupFromBeforeAWithdrawal();
    assertThat(client("ann").open("/ann/lasting/f")).hasContent("lasts\n");
    assertDenied(() -> client("bob").open("/ann/revoked/f"));
    assertDenied(() -> client("eve").stat("/eve"));
    client("ann").access().revoke("/ann/revoked", List.of("bob"));
    cluster.ok("rm", "--purge", "/ann/lasting/purged");
    cluster.ok("meta", "resume");
    assertThat(client("ann").exists("/ann/lasting/purged")).isFalse();
    assertDenied(() -> client("bob").open("/ann/forgotten/f"));
    assertDenied(() -> client("bob").open("/ann/revoked/f"));
    assertStillHolds();
    client("ann").access().revoke("/ann/lasting", List.of("bob"));
    assertDenied(() -> client("bob").open("/ann/lasting/f"));
  }

  /**
   * The writer reads her synced bytes back from a block that has lost a holder, and has no name for
   * them yet.
   */
  @Test
  @Order(Order.DEFAULT + 1)
  void anAnalystsWriteOutlastsAHoldersDeath() throws Exception {
    byte[] bytes = new byte[1 << 20];
    new Random(1).nextBytes(bytes);
    try (RoostClient ann =
            RoostClient.connect(ClientConfig.load(scratch.resolve("ann.conf")), "r1w1");
        Upload upload = ann.upload()) {
      try (OutputStream out = upload.create("big")) {
        out.write(bytes);
      }
      Set<FileData> places = new HashSet<>();
      upload.commit(
          files -> {
            if (places.isEmpty()) {
              TestCluster.kill(cluster.processes(List.of("r1w1")));
              cluster.startNodes();
            }
            places.add(files.getFirst().getData());
            return Namespace.create(
                List.of(files.getFirst().toBuilder().setPath("/ann/big").build()), List.of());
          });
      assertThat(places).hasSizeGreaterThan(1);
    }
    assertThat(client("ann").open("/ann/big")).hasBinaryContent(bytes);
  }

  private static void restoreABackupFromBeforeAWithdrawal() throws Exception {
    Path backup = scratch.resolve("backup.gz");
    cluster.ok("meta", "backup", backup);
    client("ann").access().revoke("/ann/forgotten", List.of("bob"));
    client("admin").access().withdraw("latecomer");
    await(
        () ->
            Files.readString(cluster.dir().resolve("r1w1/spent-ids"), ISO_8859_1)
                .contains("latecomer"));
    cluster.restore(backup);
    await(
        () ->
            client("admin")
                .meta()
                .call(AccessMethods.PEOPLE, Empty.getDefaultInstance())
                .getWithdrawnList()
                .contains("latecomer"));
  }

  private static void assertStillHolds() throws IOException {
    assertThat(cluster.ok("audit", "--who=bob", "--path=/ann/lasting/f", "--json").out())
        .contains("\"action\":\"read\",\"path\":\"/ann/lasting/f\"");
    assertThat(trail("bob", "ann", "/ann/lasting")).isEmpty();
    assertThat(client("bob").open("/bob/frozen/removed")).hasContent("frozen\n");
    assertThat(client("bob").open("/ann/lasting/f")).hasContent("lasts\n");
    assertDenied(() -> client("bob").open("/ann/private/a"));
    assertDenied(() -> client("eve").stat("/eve"));
  }
}
