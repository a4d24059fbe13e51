package roost.cli.jobs;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.files.HiddenWriters;
import roost.cli.options.Connection;
import roost.client.MemoryFile;
import roost.client.RoostClient;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.client.cluster.Workers;
import roost.client.tree.UnfinishedFiles;
import roost.runner.imports.Buckets;
import roost.runner.imports.ImportJob;
import roost.runner.imports.ImportOrder;
import roost.runner.imports.ImportOrder.Flag;
import roost.wire.Versions;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.JobSpec;

/** {@code roost import}. */
@Command(
    name = ImportCommand.NAME,
    description = {
      "Have the workers copy a bucket, or a folder that they all mount.",
      "Only files that are not stored yet are copied, so run it again to resume, or to add new"
          + " files. Exits 1 if a file was left out or has changed since it was stored."
    },
    footer = {
      "%nExamples:",
      "  roost import /mnt/archive/cohort /cohort",
      "  roost import s3://deliveries/cohort /cohort --update --delete"
    })
public final class ImportCommand implements Callable<Integer> {
  static final String NAME = "import";
  private static final int TAGS_SINCE_FORMAT = 7;

  @Mixin Connection connection = new Connection();
  @Mixin Submission submission = new Submission();

  @Parameters(
      index = "0",
      paramLabel = "SOURCE",
      description = "s3://BUCKET/PREFIX, or a folder that has this path on every worker.")
  String source = "";

  @Parameters(index = "1", paramLabel = "PATH", description = "Where its content lands.")
  String path = "";

  @Option(
      names = "--report",
      paramLabel = "PATH",
      description = "A folder to make in Roost, whose parts name every problem.")
  String report = "";

  @Option(
      names = "--exclude",
      paramLabel = "LOCAL",
      description = "Pass over this file or folder, named from SOURCE. May be repeated.")
  List<String> excluded = new ArrayList<>();

  @Option(
      names = "--exclude-from",
      paramLabel = "FILE",
      description = "A local file with one such path a line.")
  List<Path> exclusionLists = new ArrayList<>();

  @Option(names = "--with-purged", description = "Store files again that were purged from PATH.")
  boolean withPurged;

  @Option(names = "--update", description = "Replace files that have changed in SOURCE.")
  boolean update;

  @Option(names = "--delete", description = "Remove files that have vanished from SOURCE.")
  boolean delete;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "The address of an S3 store other than Amazon's.")
  String endpoint = "";

  @Override
  public Integer call() throws IOException {
    checkSource();
    UnfinishedFiles.probeWith(new HiddenWriters());
    boolean remote = Buckets.isUrl(source);
    String target = RoostPaths.normalize(path);
    Path root = remote ? Path.of("/" + source) : Path.of(source).toAbsolutePath();
    List<Path> exclusions = exclusions(root.normalize());
    List<MemoryFile> keys =
        remote
            ? List.of(
                new MemoryFile(
                    ImportOrder.KEYS, ByteBuffer.wrap(Buckets.provider().keysOfUser(endpoint))))
            : List.of();
    try (RoostClient client = connection.open()) {
      int workers = Workers.near(client.meta(), null).heads().size();
      if (workers == 0) {
        throw Workers.noneLive();
      }
      var order =
          new ImportOrder(
              remote ? source : root.toString(),
              target,
              workers,
              exclusions,
              remote ? List.of() : UnfinishedFiles.below(root, exclusions),
              flags(client));
      // Refuses a file in the way. The workers make the folder, once they have seen the source.
      new Namespace(client.meta()).folderAt(target);
      JobSpec.Builder spec =
          JobSpec.newBuilder()
              .setName(NAME)
              .setJobClass(ImportJob.class.getName())
              .addAllArgs(order.toArgs())
              .setOutput(report);
      ImportJob job = new ImportJob();
      Shapes.addTo(spec, job, job.stages(order.toArgs()));
      return submission.follow(
          client,
          submission.submit(client, spec.build(), List.of(), keys.toArray(MemoryFile[]::new)));
    }
  }

  /** The messages leave out what was given, since that may hold a key. */
  private void checkSource() {
    if (source.isEmpty()) {
      throw new IllegalArgumentException("SOURCE is empty. Write . for the working folder.");
    }
    if (source.matches("(?s)\\w+://.*") && !source.matches("(?s)s3://[\\w.-]+(/.*)?")) {
      throw new IllegalArgumentException(
          "The only URL that SOURCE can be is s3://BUCKET/PREFIX, without keys. Name another store with --endpoint.");
    }
    if (!endpoint.isEmpty() && !Buckets.isUrl(source)) {
      throw new IllegalArgumentException("--endpoint needs a SOURCE that starts with s3://.");
    }
  }

  private Set<Flag> flags(RoostClient client) throws IOException {
    int format =
        client.meta().call(UpgradeMethods.STATE, Empty.getDefaultInstance()).getActiveFormat();
    if (update || delete || Buckets.isUrl(source)) {
      Versions.requireFormat(TAGS_SINCE_FORMAT, format, "An import from S3, --update or --delete");
    }
    Map<Flag, Boolean> wanted =
        Map.of(
            Flag.WITH_PURGED, withPurged,
            Flag.TAGGED, format >= TAGS_SINCE_FORMAT,
            Flag.UPDATE, update,
            Flag.DELETE, delete);
    return wanted.keySet().stream().filter(wanted::get).collect(Collectors.toSet());
  }

  /** Relative to the source. */
  private List<Path> exclusions(Path root) throws IOException {
    List<String> given = new ArrayList<>(excluded);
    for (Path list : exclusionLists) {
      try {
        Files.readAllLines(list).stream().filter(line -> !line.isBlank()).forEach(given::add);
      } catch (CharacterCodingException e) {
        throw new IllegalArgumentException(list + " is not UTF-8", e);
      }
    }
    List<Path> exclusions = new ArrayList<>();
    for (String text : given) {
      Path file = root.resolve(text).normalize();
      if (!file.startsWith(root) || file.equals(root)) {
        throw new IllegalArgumentException(
            "Cannot exclude '%s': name a file or a folder inside %s"
                .formatted(text, Buckets.isUrl(source) ? source : root));
      }
      exclusions.add(root.relativize(file));
    }
    return exclusions;
  }
}
