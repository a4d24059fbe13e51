package roost.system;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.system.TestCluster.await;

import java.util.List;
import org.junit.jupiter.api.Test;
import roost.client.ClientConfig;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.FindInputFile;

class AuditTest extends Institutions {
  @Test
  void aFetchOfAPartlySharedTreeIsAuditedAsWhatItGot() throws Exception {
    put("ann", "/partly/open/a", "open");
    put("ann", "/partly/shut/b", "shut");
    cluster.ok("share", as("ann"), "/partly/open", "--read=bob");
    client("bob").get("/partly", scratch.resolve("partly"));

    await(
        () ->
            trail("ann", "bob", "/partly/open/a").stream()
                .anyMatch(entry -> entry.getAction().equals("read")));
    assertThat(trail("ann", "bob", "/partly/shut/b"))
        .noneMatch(entry -> entry.getAction().equals("read"));
  }

  @Test
  void aJobSeesNeitherBlocksNorOthersFilesAndIsOneEntryOfTheTrail() throws Exception {
    String look = "cat - c; grep -rl genotypes " + cluster.dir() + " || true";
    String job =
        cluster
            .ok(
                "stream",
                as("bob"),
                "--input=/bob/in",
                "--ref=/bob/in/c",
                "--output=/bob/out",
                "--reduces=0",
                "--mapper",
                look,
                "--json")
            .json()
            .get("id")
            .getAsString();

    assertThat(client("bob").open("/bob/out/part-00000")).hasContent("bob's\nbob's\n");
    assertThat(cluster.roost("job", "logs", as("eve"), job).exitCode()).isEqualTo(5);
    assertThat(new JobClient(client("eve")).list().toString())
        .contains("bob")
        .doesNotContain("/bob", "grep");
    assertThat(trail("admin", "bob", ""))
        .filteredOn(entry -> entry.getJob() == Long.parseLong(job))
        .hasSize(1);
    assertThat(
            cluster
                .roost(
                    "import", as("bob"), cluster.blockFiles().getFirst().getParent(), "/bob/blocks")
                .exitCode())
        .isNotZero();
    assertThat(client("bob").exists("/bob/blocks")).isFalse();
  }

  @Test
  void refusalsThatNeverReachTheLogAreAudited() throws Exception {
    String job =
        cluster
            .ok(
                "stream",
                as("ann"),
                "--input=/ann/shared/b",
                "--output=/ann/copy",
                "--mapper=cat",
                "--json")
            .json()
            .get("id")
            .getAsString();
    List<String> tries =
        List.of(
            "job cancel " + job,
            "chown eve /ann",
            "quota --owner=eve --bytes=none",
            "group lab --add=eve",
            "withdraw ann",
            "meta recover",
            "meta backup " + scratch.resolve("eves.gz"));
    for (String line : tries) {
      Object[] words = (line + " " + as("eve")).split(" ", -1);
      assertThat(cluster.roost(words).exitCode()).as(line).isEqualTo(5);
    }

    await(
        () ->
            trail("admin", "eve", "").stream()
                .filter(AuditEntry::getRefused)
                .map(AuditEntry::getAction)
                .toList()
                .containsAll(
                    List.of("cancel", "chown", "quota", "group", "withdraw", "recover", "backup")));
  }

  @Test
  void aSideFileIsAuditedUnlessItsJobsEntryCoversIt() throws Exception {
    put("bob", "/bob/side", "side\n");
    long job =
        Long.parseLong(
            cluster
                .ok(
                    "stream",
                    as("bob"),
                    "--input=/bob/in",
                    "--output=/bob/never",
                    "--mapper=sleep 600",
                    "--detach")
                .out()
                .strip());
    ClientConfig node = ClientConfig.load(cluster.dir().resolve("client.conf"));
    Credential ofTask = Security.of(node.credential().secretText()).taskCredential(job, "bob");
    try (RoostClient task = RoostClient.connect(node.with(ofTask), null)) {
      FindInputFile.Builder find = FindInputFile.newBuilder().setJob(job);
      for (String path : List.of("/bob/in/c", "/bob/side", "/ann/private/a")) {
        assertThat(
                isDenied(
                    () ->
                        task.meta()
                            .call(SchedulerMethods.FIND_INPUT_FILE, find.setPath(path).build())))
            .isEqualTo(path.startsWith("/ann"));
      }
      find.setPath("/bob/in/c").addMorePaths("/bob/side");
      task.meta().call(SchedulerMethods.FIND_INPUT_FILE, find.build());
      find.setPath("/bob/in/c").setMorePaths(0, "/ann/private/a");
      assertThat(isDenied(() -> task.meta().call(SchedulerMethods.FIND_INPUT_FILE, find.build())))
          .isTrue();
    } finally {
      cluster.ok("job", "cancel", job);
    }

    await(
        () ->
            trail("admin", "bob", "").stream()
                .filter(entry -> entry.getJob() == job && entry.getAction().equals("read"))
                .map(entry -> entry.getPaths(0) + " " + entry.getRefused())
                .toList()
                // A task's repeats have no entry of their own.
                .equals(List.of("/bob/side false", "/ann/private/a true", "/bob/in/c true")));
  }

  @Test
  void aReadThroughASnapshotShowsInTheTrailOfItsSource() throws Exception {
    put("ann", "/origin/deep/e", "e\n");
    client("ann").access().share("/origin", List.of("bob"), List.of());
    client("bob").snapshots().take("/origin", "/shelf/frozen");

    assertThat(client("bob").open("/shelf/frozen/deep/e")).hasContent("e\n");
    client("bob").get("/shelf", scratch.resolve("shelf"));

    await(
        () ->
            trail("ann", "bob", "/origin").stream()
                .filter(entry -> entry.getAction().equals("read"))
                .map(entry -> entry.getPaths(0))
                .toList()
                .containsAll(List.of("/origin/deep/e", "/origin")));
  }
}
