package roost.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code roost mount}, with the real tools. Ann's is at {@code m}, and Bob's at {@code b}. */
class MountTest extends AnalystsTools {
  /** The exit file is opened at once, since a mount may end while its folder is being deleted. */
  private static final String MOUNT =
      """
      start() {
        mkdir -p $1
        { roost mount $1 --conf $2.conf & echo $! >$1.pid; wait $! && echo 0 >&3; } 3>>$1.exit >$1.log 2>&1 &
        await mountpoint -q $1
      }
      """;

  @BeforeAll
  static void mount() throws Exception {
    assumeThat(HAS_FUSE).isTrue();
    run(MOUNT + "start m ann; start b bob");
  }

  @AfterAll
  static void unmount() throws Exception {
    run("for each in m b; do ! mountpoint -q $each || fusermount3 -uz $each; done");
  }

  @Test
  void toolsGiveTheBytesThatTheyDoOnALocalDisk() throws Exception {
    String tools =
        """
        plink2 --bfile $c/large --freq --out local >/dev/null && md5sum <local.afreq
        bcftools view -H -r 1:5001-5010 $c/large.vcf.gz 2>&1 | md5sum
        "$digest" $c/large.bed
        """;
    assertThat(run("c=m/ann/c\n" + tools)).isEqualTo(run("c=c\n" + tools));
  }

  @Test
  void oddNamesAndLargeFoldersAreShownWholeAndNothingCanBeWritten() throws Exception {
    assertThat(
            run(
                """
                diff -r odd m/ann/odd
                mkdir wide && (cd wide && seq 9000 | xargs touch)
                roost put wide /ann/wide
                diff <(ls wide) <(ls m/ann/wide)
                long=$(printf 'n%.0s' {1..1000})
                echo long | roost put - /ann/long/$long && cat m/ann/long/*
                echo other | roost put - /ann/long/$'\\uFFFD' && exits 1 cat m/ann/long/$'\\377'
                exits 1 touch m/ann/new
                cat err
                """))
        .startsWith("long\n")
        .contains("Read-only file system");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListingFailsIfItsFolderIsMovedMeanwhile(boolean replaced) throws Exception {
    String folder = "/ann/moving-" + replaced;
    put("ann", folder + "/b", "b");
    try (DirectoryStream<Path> listing = Files.newDirectoryStream(scratch.resolve("m" + folder))) {
      Iterator<Path> names = listing.iterator();
      assertThat(names.next()).hasFileName("b");
      run("roost mv %s %<s.old".formatted(folder));
      if (replaced) {
        put("ann", folder + "/a", "a");
      }
      assertThatThrownBy(names::hasNext).hasMessageContaining("Stale file handle");
    }
  }

  @Test
  void anOpenFileKeepsItsBytesAndItsSuccessorCanBeOpenedAtOnce() throws Exception {
    put("ann", "/ann/versions/f", "old".repeat(400_000));
    Path file = scratch.resolve("m/ann/versions/f");
    assertThat(file.resolveSibling("g")).doesNotExist();
    try (FileChannel old = FileChannel.open(file)) {
      assertThat(old.read(ByteBuffer.allocate(3))).isEqualTo(3);
      client("ann").remove("/ann/versions/f", false);
      put("ann", "/ann/versions/f", "NEW".repeat(300_000));
      put("ann", "/ann/versions/g", "g");

      assertThat(Files.readString(file)).isEqualTo("NEW".repeat(300_000));
      assertThat(file.resolveSibling("g")).hasContent("g");
      assertThat(old.size()).isEqualTo(1_200_000);
      assertThat(Channels.newInputStream(old)).hasContent("old".repeat(399_999));
    }
  }

  @Test
  void aRevocationClosesEvenAnOpenFileThatTheKernelHasCached() throws Exception {
    Path file = scratch.resolve("b/ann/shared/b");
    assertThatThrownBy(() -> Files.readString(file)).isInstanceOf(AccessDeniedException.class);
    client("ann").access().share("/ann/shared", List.of("bob"), List.of());
    assertThat(run("ls b/ann")).isEqualTo("shared\n");
    try (FileChannel open = FileChannel.open(file)) {
      assertThat(open.read(ByteBuffer.allocate(99))).isEqualTo("shared\n".length());
      client("ann").access().revoke("/ann/shared", List.of("bob"));

      assertThatThrownBy(() -> Files.readString(file)).isInstanceOf(AccessDeniedException.class);
      TestCluster.await(() -> catchThrowable(() -> open.read(ByteBuffer.allocate(1), 0)) != null);
    }
    TestCluster.await(
        () ->
            trail("admin", "bob", "/ann/shared/b").stream()
                .anyMatch(entry -> entry.getAction().equals("read") && !entry.getRefused()));
  }

  @Test
  void andOneThatIsOnlySentOn() throws Exception {
    run("echo sent | roost put - /ann/sent/s");
    client("ann").access().share("/ann/sent", List.of("bob"), List.of());
    try (FileChannel open = FileChannel.open(scratch.resolve("b/ann/sent/s"));
        FileChannel sink = FileChannel.open(Path.of("/dev/null"), StandardOpenOption.WRITE)) {
      MappedByteBuffer mapped = open.map(FileChannel.MapMode.READ_ONLY, 0, 5);
      assertThat(open.transferTo(0, 5, sink)).isEqualTo(5);
      assertThat(mapped.isLoaded()).isTrue();
      client("ann").access().revoke("/ann/sent", List.of("bob"));

      TestCluster.await(() -> !mapped.isLoaded());
      assertThatThrownBy(() -> open.transferTo(0, 5, sink)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void aPurgeReachesWhatASnapshotShowsAndAFullQuotaStopsNoRead() throws Exception {
    assertThat(
            run(
                """
                roost put c/small /ann/source && roost snapshot /ann/source /ann/frozen >&2
                admin quota /ann/source --bytes 1 >&2
                roost rm /ann/source/few.fam
                diff -r c/small m/ann/frozen
                roost rm --purge /ann/source/few.fam >&2
                exits 1 cat m/ann/frozen/few.fam
                ls m/ann/frozen
                """))
        .isEqualTo("few.bed\nfew.bim\n");
  }

  @Test
  void aReadGoesOnThroughDeathsAndFailsWhenNoCopyIsLeft() throws Exception {
    String said =
        run(
            """
            for n in 1 2; do roost put c/large.bed /ann/fresh/$n; done
            "$digest" m/ann/fresh/1 gate &
            await test -e gate.reached
            holder=$(roost locate /ann/fresh/1 --json | grep -oP -m1 '"node":"\\K[^"]+' | sed -n 1p)
            kill -KILL $(pid_of "n.get('leader') or n['name'] == '$holder'")
            touch gate
            wait $!
            cmp m/ann/fresh/1 c/large.bed
            kill -KILL $(pid_of "n['role'] == 'worker' and n['state'] == 'up'")
            exits 1 head -c1 m/ann/fresh/2
            cat err
            """);
    cluster.startNodes();
    assertThat(said).startsWith(run("\"$digest\" c/large.bed")).contains("Input/output error");
    run("await cmp m/ann/fresh/2 c/large.bed");
  }

  @Test
  void itEndsWhenUnmountedAndLeavesNoDeadMountWhenKilled() throws Exception {
    assertThat(
            run(
                MOUNT
                    + """
                    start other ann
                    exits 2 roost mount other
                    fusermount3 -u other
                    await test -s other.exit
                    for signal in TERM KILL; do
                      start other ann
                      kill -$signal $(cat other.pid)
                      await eval '! grep -q " $PWD/other " /proc/mounts'
                    done
                    cat other.exit
                    """))
        .isEqualTo("0\n");
  }

  @Test
  void anOldCommandsEndLeavesANewMountOnItsFolder() throws Exception {
    assertThat(
            run(
                MOUNT
                    + """
                    start again ann
                    old=$(cat again.pid)
                    exec 4<again/ann/c/large.bed
                    fusermount3 -uz again
                    start again ann 4<&-
                    kill $old
                    await eval '! kill -0 $old 2>/dev/null'
                    ls again/ann/c/large.bed
                    fusermount3 -u again
                    """))
        .isEqualTo("again/ann/c/large.bed\n");
  }

  @Test
  void aMountThatIsSlowToDieIsRemovedToo() throws Exception {
    String said =
        run(
            MOUNT
                + """
                start slow ann
                python3 "$(dirname "$digest")/slow_death.py" $(cat slow.pid) || kill $(cat slow.pid)
                await eval '! grep -q " $PWD/slow " /proc/mounts'
                """);
    assumeThat(said).doesNotContain("may not borrow");
    assertThat(said).isEqualTo("killed\n");
  }
}
