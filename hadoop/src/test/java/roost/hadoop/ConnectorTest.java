package roost.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.MD5MD5CRC32CastagnoliFileChecksum;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.io.MD5Hash;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.tools.CopyFilter;
import org.apache.hadoop.tools.DistCp;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What docs/hadoop.md promises beyond Hadoop's contract. */
class ConnectorTest {
  private static final byte[] EMPTY = {};
  private static final byte[] SMALL = bytes(1000);
  private static final byte[] LARGE = bytes(20 << 20);

  private final String folder = "/" + UUID.randomUUID();
  private final Path file = path("file");
  private FileSystem fs;

  @BeforeEach
  void connect() throws IOException {
    fs = with("fs.roost.overwrite", "false");
  }

  @AfterEach
  void close() throws IOException {
    admin().delete(new Path(folder), true);
    // One that stayed in Hadoop's cache would give later tests its settings.
    FileSystem.closeAll();
  }

  @Test
  void overwritingReplacesOnlyAnEmptyFile() throws IOException {
    write(fs, file, EMPTY);
    write(fs, file, EMPTY);
    write(fs, file, LARGE);

    assertThatThrownBy(() -> fs.create(file, true))
        .isInstanceOf(FileAlreadyExistsException.class)
        .hasMessageContaining("fs.roost.overwrite");
    assertHolds(file, LARGE);
    assertThat(Cluster.succeeds("restore", folder + "/file", "--to", folder + "/old")).isTrue();
    assertHolds(path("old"), EMPTY);
  }

  @Test
  void aSnapshotKeepsARemovedFileAndTakesNoChange() throws IOException {
    write(fs, path("live/file"), SMALL);
    assertThat(Cluster.succeeds("snapshot", folder + "/live", folder + "/frozen")).isTrue();
    fs.delete(path("live"), true);

    assertHolds(fs.listFiles(new Path(folder), true).next().getPath(), SMALL);
    assertThat(fs.getContentSummary(path("frozen")).getLength()).isEqualTo(SMALL.length);
    assertThatThrownBy(() -> fs.delete(path("frozen/file"), false))
        .hasMessageContaining("read-only");
  }

  @Test
  void ofTwoWritersTheFirstToCloseWins() throws IOException {
    write(fs, file, EMPTY);
    FSDataOutputStream late = fs.create(file, true);
    write(fs, file, SMALL);

    assertThatThrownBy(late::close)
        .isInstanceOf(FileAlreadyExistsException.class)
        .hasMessageContaining("already exists");
    assertHolds(file, SMALL);
  }

  @Test
  void aLargeLoserHearsTheSameFromItsWrite() throws IOException {
    FSDataOutputStream late = fs.create(file, false);
    write(fs, file, SMALL);

    assertThatThrownBy(() -> late.write(LARGE)).isInstanceOf(FileAlreadyExistsException.class);
    late.abort();
    assertHolds(file, SMALL);
  }

  @Test
  void withTheSettingTheOldFileLastsUntilTheCloseAndGoesToTheTrash() throws IOException {
    write(fs, file, SMALL);
    try (FSDataOutputStream out = with("fs.roost.overwrite", "true").create(file, true)) {
      out.write(LARGE);
      assertHolds(file, SMALL);
    }

    assertHolds(file, LARGE);
    assertThat(fs.getContentSummary(new Path(folder)).getLength()).isEqualTo(LARGE.length);
    assertThat(Cluster.succeeds("restore", folder + "/file", "--to", folder + "/old")).isTrue();
    assertHolds(path("old"), SMALL);
  }

  @Test
  void amongManyReplacementsAtOnceOnlyThatOfSomebodyElsesFileFails() throws Exception {
    FileSystem replacing = with("fs.roost.overwrite", "true");
    byte[] newer = bytes(500);
    int theirs = 30;
    // She could replace anything in a folder of her own.
    admin().mkdirs(new Path(folder));
    List<Callable<Path>> writes = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      Path path = path("f" + i);
      write(i == theirs ? admin() : fs, path, SMALL);
      writes.add(
          () -> {
            write(replacing, path, newer);
            return path;
          });
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<Path>> outcomes = threads.invokeAll(writes);
    threads.shutdown();

    assertThatThrownBy(outcomes.remove(theirs)::get).hasMessageContaining("belongs to admin");
    assertHolds(path("f" + theirs), SMALL);
    for (Future<Path> outcome : outcomes) {
      assertHolds(outcome.get(), newer);
    }
  }

  @Test
  @Timeout(120)
  void aLookAtAFileIsNotAuditedAsARead() throws IOException {
    write(fs, path("seen"), SMALL);
    write(fs, path("opened"), SMALL);
    assertThat(fs.getFileStatus(path("seen")).getLen()).isEqualTo(SMALL.length);
    assertHolds(path("opened"), SMALL);

    String trail;
    do {
      trail = Cluster.audit(path("opened").getParent().toUri().getPath());
    } while (trail.lines().noneMatch(line -> line.matches(".* read +/.*/opened"))
        && !Thread.interrupted());
    assertThat(trail).containsPattern(" read +/.*/opened").doesNotContainPattern(" read +/.*/seen");
  }

  @Test
  void somebodyElsesFileStays() throws IOException {
    write(admin(), file, EMPTY);

    assertThatThrownBy(() -> write(fs, file, SMALL)).hasMessageContaining("belongs to admin");
    assertThatThrownBy(() -> fs.delete(file, false)).isInstanceOf(AccessControlException.class);
    assertThatThrownBy(() -> fs.rename(file, path("mine")))
        .isInstanceOf(AccessControlException.class);
    assertThat(fs.getFileStatus(file).getOwner()).isEqualTo("admin");
  }

  @Test
  void locationsNameTheMachinesAndComeWithALongListing() throws IOException {
    for (int i = 0; i < 40; i++) {
      write(fs, path("f" + i), SMALL);
    }

    FileStatus[] listed = fs.listStatus(new Path(folder));
    assertThat(listed).hasSize(40);
    for (FileStatus status : listed) {
      BlockLocation[] asked = fs.getFileBlockLocations(status, 1, Long.MAX_VALUE);
      for (var blocks : List.of(asked, ((LocatedFileStatus) status).getBlockLocations())) {
        assertThat(blocks).hasSize(1);
        assertThat(blocks[0].getLength()).isEqualTo(SMALL.length);
        assertThat(blocks[0].getHosts()).containsExactlyInAnyOrderElementsOf(Cluster.MACHINES);
      }
    }
  }

  @Test
  void readsAreRightAfterJumpsInAndOutOfReadAhead() throws IOException {
    write(fs, file, LARGE);
    Random random = new Random(1);
    try (FSDataInputStream in = fs.open(file)) {
      for (int jump = 0; jump < 6; jump++) {
        int at = random.nextInt(8 << 20);
        in.seek(at);
        for (int end = at + (jump % 2 == 0 ? 10 << 20 : 1); at < end; at += 100_000) {
          assertThat(Arrays.mismatch(in.readNBytes(100_000), 0, 100_000, LARGE, at, at + 100_000))
              .isEqualTo(-1);
        }
      }
    }
  }

  @Test
  void aLongReadAtAPositionIsRightAndStopsAtTheEnd() throws IOException {
    write(fs, file, LARGE);
    byte[] read = new byte[LARGE.length];
    int rest = LARGE.length - 777;
    try (FSDataInputStream in = fs.open(file)) {
      assertThat(in.read(777, read, 0, read.length)).isEqualTo(rest);
    }
    assertThat(Arrays.mismatch(read, 0, rest, LARGE, 777, LARGE.length)).isEqualTo(-1);
  }

  @Test
  void hsyncDoesNotPretendToSave() throws IOException {
    try (FSDataOutputStream out = fs.create(file)) {
      assertThatThrownBy(out::hsync).isInstanceOf(UnsupportedOperationException.class);
    }
  }

  @Test
  void oddNamesSurviveAListingAndARename() throws IOException {
    String name = "chr1:2 %41?#é";
    write(fs, path("a/" + name), SMALL);
    fs.mkdirs(path("b"));

    assertThat(fs.rename(fs.listStatus(path("a"))[0].getPath(), path("b"))).isTrue();
    assertHolds(path("b/" + name), SMALL);
  }

  @Test
  void badSettingsAreNamed() {
    assertThatThrownBy(() -> FileSystem.get(URI.create("roost://cohorts/2027"), Cluster.conf()))
        .hasMessageContaining("roost:///cohorts");
    assertThatThrownBy(() -> with("fs.roost.conf", "/none.conf"))
        .hasMessageContaining("/none.conf");
    assertThatThrownBy(() -> with("fs.roost.overwrite", "yes"))
        .hasMessageContaining("true or false");
  }

  @Test
  void aWrongCredentialIsRefused(@TempDir File local) throws IOException {
    File wrong = new File(local, "wrong.conf");
    Files.writeString(
        wrong.toPath(),
        Files.readString(Cluster.clientFile("analyst")).replaceFirst("secret=.*", "$0f"));

    assertThatThrownBy(() -> with("fs.roost.conf", wrong.getPath()).exists(file))
        .isInstanceOf(AccessControlException.class);
  }

  @Test
  void aSecondWriterOfATableCanMarkItsSuccessAndLeavesNoScaffoldingInTheTrash() throws IOException {
    write(admin(), path("_SUCCESS"), EMPTY);
    fs.mkdirs(path("_temporary/0"));

    assertThat(fs.delete(path("_temporary"), true)).isTrue();
    write(fs, path("_SUCCESS"), EMPTY);

    assertThat(Cluster.succeeds("restore", folder + "/_temporary")).isFalse();
  }

  @Test
  void checksumsAreThoseOfHdfsInItsCompositeMode() throws IOException {
    write(fs, file, LARGE);
    CRC32C crc = new CRC32C();
    crc.update(LARGE);

    assertThat(fs.getFileChecksum(file)).isNull();
    assertThat(with("dfs.checksum.combine.mode", "COMPOSITE_CRC").getFileChecksum(file))
        .hasToString("COMPOSITE-CRC32C:0x%08x".formatted(crc.getValue()));

    // As for a file that has none stored, this one takes a read.
    crc.reset();
    crc.update(LARGE, 0, 100_000);
    assertThat(with("dfs.checksum.combine.mode", "COMPOSITE_CRC").getFileChecksum(file, 100_000))
        .hasToString("COMPOSITE-CRC32C:0x%08x".formatted(crc.getValue()));
  }

  /** Otherwise every update would copy everything. The value is from HDFS 3.5.0. */
  @Test
  void theChecksumForUpdatesIsThatOfHdfsByDefault() throws IOException {
    write(fs, file, new byte[9_000_001]);
    HdfsChecksum sum = new HdfsChecksum(with("dfs.blocksize", "4m"), file, 9_000_001, null);
    MD5Hash md5 = new MD5Hash("567178a4966eb87b23df5dad813d5230");

    assertThat((FileChecksum) new MD5MD5CRC32CastagnoliFileChecksum(512, 8192, md5)).isEqualTo(sum);
  }

  @Test
  void distCpCopiesBetweenNamedClusters(@TempDir File local) throws Exception {
    write(fs, path("from/a/large"), LARGE);
    write(fs, path("from/empty"), EMPTY);
    Configuration conf = forDistCp(local);
    conf.set("fs.roost.other.conf", Cluster.clientFile("admin").toString());
    String[] line = {path("from").toString(), "roost://other" + folder + "/to"};

    assertThat(new DistCp(conf, null).run(line)).isZero();

    assertHolds(path("to/a/large"), LARGE);
    assertThat(fs.getFileStatus(path("to/empty")).getOwner()).isEqualTo("admin");
  }

  @Test
  void distCpUpdatesFromAnOlderFileOfTheSameSize(@TempDir File local) throws Exception {
    write(fs, path("from/file"), SMALL);
    write(fs, path("to/file"), new byte[SMALL.length]);

    new DistCp(forDistCp(local), null)
        .run(new String[] {"-update", path("from").toString(), path("to").toString()});

    assertHolds(path("to/file"), SMALL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MD5MD5CRC", "COMPOSITE_CRC"})
  void distCpUpdatesAFileThatEndsWithItsOwnCrc(String mode, @TempDir File local) throws Exception {
    write(fs, path("from/file"), withOwnCrc(SMALL));
    write(fs, path("to/file"), withOwnCrc(new byte[SMALL.length]));
    Configuration conf = forDistCp(local);
    conf.set("dfs.checksum.combine.mode", mode);

    new DistCp(conf, null)
        .run(new String[] {"-update", path("from").toString(), path("to").toString()});

    assertHolds(path("to/file"), withOwnCrc(SMALL));
  }

  private static byte[] withOwnCrc(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(content);
    ByteBuffer both = ByteBuffer.allocate(content.length + 4).order(ByteOrder.LITTLE_ENDIAN);
    return both.put(content).putInt((int) crc.getValue()).array();
  }

  @Test
  void checksumsThatTakeAReadAreEqualOnlyIfItSucceeds() throws IOException {
    FileChecksum one = new HdfsChecksum(fs, file, SMALL.length, null);
    FileChecksum other = new HdfsChecksum(fs, file, SMALL.length, null);

    assertThat(one).isNotEqualTo(other);
    write(fs, file, SMALL);
    assertThat(one).isEqualTo(other);
  }

  @Test
  void distCpFailsAndDeletesNothingIfAFolderCannotBeListed(@TempDir File local) throws Exception {
    write(fs, path("from/sub/deep/file"), SMALL);
    write(fs, path("to/sub/deep/file"), SMALL);
    Configuration conf = forDistCp(local);
    conf.setClass("distcp.filters.class", ClosingFilter.class, CopyFilter.class);
    conf.setBoolean("distcp.simplelisting.randomize.files", false);
    conf.set("fs.roost.other.conf", Cluster.clientFile("analyst").toString());
    String[] line = {
      "-update", "-delete", "roost://other" + folder + "/from", path("to").toString()
    };

    assertThat(new DistCp(conf, null).run(line)).isNotZero();

    assertHolds(path("to/sub/deep/file"), SMALL);
  }

  /** Cuts DistCp off from its source between two of its listings. */
  public static final class ClosingFilter extends CopyFilter {
    private final FileSystem source;

    public ClosingFilter(Configuration conf) throws IOException {
      source = new Path("roost://other/").getFileSystem(conf);
    }

    @Override
    public boolean shouldCopy(Path path) {
      if (path.getName().equals("deep")) {
        IOUtils.closeStream(source);
      }
      return true;
    }
  }

  @Test
  void aDirectCopyWhoseSourceFailsSavesNothing(@TempDir File local) throws Exception {
    Configuration conf = forDistCp(local);
    Path source = new Path(new File(local, "source").toURI());
    write(FileSystem.getLocal(conf), source, LARGE);
    // Hadoop's own checksum fails the read there.
    try (RandomAccessFile damaged = new RandomAccessFile(new File(local, "source"), "rw")) {
      damaged.seek(1 << 20);
      damaged.write(~LARGE[1 << 20]);
    }
    fs.mkdirs(new Path(folder));
    String[] shell = {"-cp", "-d", source.toString(), path("shell").toString()};
    String[] distCp = {"-direct", source.toString(), path("distcp").toString()};

    assertThatThrownBy(() -> fs.copyFromLocalFile(source, file)).hasMessageContaining("Checksum");
    assertThat(new FsShell(conf).run(shell)).isNotZero();
    assertThat(new DistCp(conf, null).run(distCp)).isNotZero();

    assertThat(admin().listStatus(new Path(folder))).extracting(FileStatus::getPath).isEmpty();
  }

  @Test
  void aCloseFailsIfItsFolderWasRemovedMeanwhile() throws IOException {
    FSDataOutputStream small = fs.create(path("_temporary/task/small"));
    FSDataOutputStream large = fs.create(path("_temporary/task/large"));
    large.write(LARGE);
    write(fs, path("_temporary/task/earlier"), SMALL);
    fs.delete(path("_temporary"), true);

    assertThatThrownBy(small::close).isInstanceOf(FileNotFoundException.class);
    write(fs, path("_temporary/task/later"), SMALL);
    assertThatThrownBy(large::close).isInstanceOf(FileNotFoundException.class);
    assertThat(fs.listStatus(path("_temporary/task"))).hasSize(1);
  }

  @Test
  void aCloseOutlastsTheLastObjectOfAFolderThatS3Implied() throws IOException {
    Cluster.s3("put_object", folder + "/inbox/old");
    try (FSDataOutputStream out = fs.create(path("inbox/new"))) {
      out.write(SMALL);
      Cluster.s3("delete_object", folder + "/inbox/old");
    }

    assertHolds(path("inbox/new"), SMALL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed", "removed above", "renamed", "purged"})
  void aCloseFailsIfAnImpliedFolderWentWhole(String how) throws IOException {
    Cluster.s3("put_object", folder + "/in/box/earlier");
    Cluster.s3("delete_object", folder + "/in/box/earlier");
    Cluster.s3("put_object", folder + "/in/box/old");
    FSDataOutputStream out = fs.create(path("in/box/new"));
    switch (how) {
      case "removed" -> fs.delete(path("in/box"), true);
      case "removed above" -> fs.delete(path("in"), true);
      case "renamed" -> fs.rename(path("in/box"), path("other"));
      default -> assertThat(Cluster.succeeds("rm", "-r", "--purge", folder + "/in/box")).isTrue();
    }

    assertThatThrownBy(out::close).isInstanceOf(FileNotFoundException.class);
    assertThat(fs.exists(path("in/box"))).isFalse();
  }

  @Test
  void aWriterMayAbortOrCloseQuietly() throws IOException {
    try (FSDataOutputStream out = fs.create(file)) {
      out.write(LARGE);
      assertThat(out.hasCapability(StreamCapabilities.ABORTABLE_STREAM)).isTrue();
      assertThat(out.abort().alreadyClosed()).isFalse();
    }
    assertThat(fs.exists(file)).isFalse();

    FSDataOutputStream out = fs.create(file);
    IOUtils.copyBytes(new ByteArrayInputStream(SMALL), out, 512, false);
    IOUtils.closeStream(out);
    assertHolds(file, SMALL);
    IOUtils.copyBytes(fs.open(file), fs.create(path("copy")), 512, true);
    assertHolds(path("copy"), SMALL);
  }

  private static Configuration forDistCp(File local) {
    Configuration conf = Cluster.conf();
    conf.set("hadoop.tmp.dir", local.getPath());
    conf.set("mapreduce.jobtracker.staging.root.dir", local.getPath());
    conf.setInt("mapreduce.client.completion.pollinterval", 100);
    return conf;
  }

  private FileSystem admin() throws IOException {
    return with("fs.roost.conf", Cluster.clientFile("admin").toString());
  }

  private FileSystem with(String key, String value) throws IOException {
    Configuration conf = Cluster.conf();
    conf.set(key, value);
    return FileSystem.newInstance(URI.create("roost:///"), conf);
  }

  private Path path(String name) {
    return new Path("roost://" + folder + "/" + name);
  }

  private void assertHolds(Path path, byte[] content) throws IOException {
    try (FSDataInputStream in = fs.open(path)) {
      assertThat(Arrays.mismatch(in.readAllBytes(), content)).as("first wrong byte").isEqualTo(-1);
    }
  }

  private static void write(FileSystem as, Path path, byte[] content) throws IOException {
    try (FSDataOutputStream out = as.create(path, true)) {
      out.write(content);
    }
  }

  private static byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
