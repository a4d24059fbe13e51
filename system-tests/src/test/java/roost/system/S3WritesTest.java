package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.client.RoostClient;
import roost.testing.KnownBug;
import roost.wire.Checksums;

/** The real boto3 and rclone write through the S3 endpoint, and copies are checked. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class S3WritesTest {
  @TempDir static Path scratch;
  private static TestCluster cluster;
  private static Shell shell;
  private static String asAnn;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(scratch, "--racks=2", "--workers-per-rack=2", "--block-size=8m");
    shell = new Shell(scratch, cluster);
    cluster.ok("credential", "ann", scratch.resolve("ann.conf"));
    cluster.ok("credential", "bob", scratch.resolve("bob.conf"));
    shell.run("roost s3 env --write --conf bob.conf > bob.env");
    asAnn = shell.run("roost s3 env --write --conf ann.conf " + shell.serve("s3"));
  }

  @AfterAll
  static void stop() {
    shell.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "objects",
        "bad_bodies",
        "parts",
        "folders",
        "presigned",
        "owners",
        "repeats",
        "repeats_beside_deletes",
        "abandoned",
        "superseded",
        "held_up",
        "guests",
        "folder_locks",
        "moved_times",
        "repeat_in_the_trail",
        "dates_of_two_versions",
        "short_body"
      })
  void boto3(String check) throws Exception {
    shell.run(asAnn + Shell.python("writes.py", check));
  }

  @Test
  void aDeleteThatWasHeldUpRemovesNothingNewer() throws Exception {
    assertThat(shell.run(asAnn + Shell.python("writes.py", "held_up_whole here")))
        .contains("ann/here");
  }

  @Test
  @KnownBug(
      "A late request looks like a wanted one if its close is lost and its repeat goes elsewhere")
  void norIfItsRepeatWentThroughAnotherEndpoint() throws Exception {
    String check = "held_up_whole there " + shell.serve("s3 --conf ann.conf");
    assertThat(shell.run(asAnn + Shell.python("writes.py", check))).contains("ann/there");
  }

  @Test
  void aFolderFromPutGoesWithItsKeysAndComesBackAsItLastWas() throws Exception {
    shell.run(
        asAnn
            + """
            export ROOST_CONF=ann.conf
            mkdir -p earlier current/one current/two && echo 0 > earlier/old
            for name in one/a one/b two/c; do echo $name > current/$name; done
            roost put earlier /ann/remade && roost rm -r /ann/remade
            roost put current /ann/remade
            rclone delete roost:roost/ann/remade
            if roost ls /ann/remade; then exit 1; fi

            for name in one/new two/new; do
              echo new > current/$name && rclone copyto current/$name roost:roost/ann/remade/$name
            done
            roost restore /ann/remade
            roost get /ann/remade remade && diff -r current remade
            """);
  }

  @Test
  void aRestoreGoesOnPastAnothersKeysAndSaysSo() throws Exception {
    shell.run(
        asAnn
            + """
            roost credential cy cy.conf
            echo | roost put - /ann/mixed/b --conf ann.conf
            roost share /ann/mixed --read cy --write cy
            for name in a c; do echo | roost put - /ann/mixed/$name --conf cy.conf; done
            for name in a b c; do rclone deletefile roost:roost/ann/mixed/$name; done
            roost restore /ann/mixed --conf cy.conf 2> said || test $? = 1
            grep 'Restored 2 of the 3 keys.*belongs to ann' said
            if grep 'Nothing was changed' said; then exit 1; fi
            test "$(roost ls /ann/mixed | wc -l)" = 2
            """);
  }

  @Test
  void anEndpointThatOverwritesKeepsTheOldFileInTheTrashAndHeedsConditions() throws Exception {
    String url = shell.serve("s3 --conf ann.conf --overwrite");
    shell.run(
        asAnn
            + """
            export RCLONE_CONFIG_ROOST_ENDPOINT=%s
            for text in old newer; do echo $text | rclone rcat roost:roost/ann/replaced; done
            roost restore /ann/replaced --to /ann/restored
            cmp <(roost cat /ann/restored /ann/replaced) <(printf 'old\\nnewer\\n')
            """
                .formatted(url));
    shell.run(
        asAnn + "export AWS_ENDPOINT_URL=" + url + "\n" + Shell.python("writes.py", "conditions"));
  }

  @Test
  void aFolderThatWasDeletedKeyByKeyIsRestoredWhole() throws Exception {
    shell.run(
        asAnn
            + """
            mkdir -p batch/sub && for name in a b c sub/d sub/e; do echo $name > batch/$name; done
            rclone copy batch roost:roost/ann/batch
            roost rm /ann/batch/c --conf ann.conf && rm batch/c
            rclone delete roost:roost/ann/batch
            roost restore /ann/batch --conf ann.conf 2> said
            roost get /ann/batch back && diff -r batch back
            grep -q 'still holds 1 file' said

            roost put batch /ann/plain --conf ann.conf
            rclone delete roost:roost/ann/plain
            roost restore /ann/plain --to /ann/elsewhere --conf ann.conf
            roost get /ann/elsewhere elsewhere && diff -r batch elsewhere
            """);
  }

  @Test
  void aCorruptedCopyIsCaughtHoweverTheFileWasSaved() throws Exception {
    shell.run(
        asAnn
            + """
            mkdir local && seq 1000 > local/small && seq 2000000 > local/large
            roost put local/small /ann/all/put --conf ann.conf
            roost put local/large /ann/all/in-pieces --conf ann.conf
            rclone copy --s3-upload-cutoff 5M local roost:roost/ann/all/rclone
            touch -d 2020-01-01 local/small
            rclone copy local roost:roost/ann/all/rclone
            roost stream --input /ann/all/put --output /ann/all/job --mapper cat --reduces 0 --conf ann.conf

            rclone copy roost:roost/ann/all offsite
            diff -r local offsite/rclone
            test "$(date -r offsite/rclone/small +%F)" = 2020-01-01
            rclone check roost:roost/ann/all offsite
            roost md5sum /ann/all > sums
            (cd offsite && md5sum -c ../sums)
            find offsite -type f -exec sed -i 1s/1/2/ {} +
            if rclone check roost:roost/ann/all offsite --differ differing; then exit 1; fi
            test "$(wc -l < differing)" = "$(find offsite -type f | wc -l)"
            """);
    try (RoostClient client = cluster.client()) {
      for (String name : List.of("put", "in-pieces", "rclone/large", "job/part-00000")) {
        try (InputStream in = client.open("/ann/all/" + name)) {
          int crc = Checksums.of(ByteBuffer.wrap(in.readAllBytes()));
          assertThat(client.stat("/ann/all/" + name).checksums().crc32c())
              .isEqualTo(HexFormat.of().toHexDigits(crc));
        }
      }
    }
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void aSlowCopyThatFailsSaysSoInItsStatus() throws Exception {
    shell.run(
        asAnn + Shell.python("writes.py", "slow_copy " + pids("r1w1", "r1w2", "r2w1", "r2w2")));
  }

  @Test
  @Order(Integer.MAX_VALUE - 2)
  void forPyarrowASlowCopyBeginsItsAnswerWhichOnlyASuccessCompletes() throws Exception {
    shell.run(
        asAnn
            + Shell.python("writes.py", "impatient_copy " + pids("r1w1", "r1w2", "r2w1", "r2w2")));
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void writesGoOnWhileAWorkerAndTheLeaderDie() throws Exception {
    shell.run(
        asAnn + Shell.python("writes.py", "through_deaths " + pids("r1w1", cluster.leader())));
  }

  private static String pids(String... nodes) throws Exception {
    return cluster.processes(List.of(nodes)).stream()
        .map(node -> Long.toString(node.pid()))
        .collect(Collectors.joining(" "));
  }
}
