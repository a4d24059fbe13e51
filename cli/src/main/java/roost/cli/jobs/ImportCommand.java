package roost.cli.jobs;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.Connection;
import roost.client.RoostClient;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.client.cluster.Workers;
import roost.client.tree.UnfinishedFiles;
import roost.runner.imports.ImportJob;
import roost.wire.proto.JobSpec;

/** {@code roost import}. */
@Command(
    name = ImportCommand.NAME,
    description = {
      "Have the workers copy a folder that they all mount.",
      "Only files that are not stored yet are copied, so run it again to resume, or to add new"
          + " files. Exits 1 if a file was left out or has changed since it was stored."
    },
    footer = {"%nExample:", "  roost import /mnt/archive/cohort /cohort"})
public final class ImportCommand implements Callable<Integer> {
  static final String NAME = "import";

  @Mixin Connection connection = new Connection();
  @Mixin Submission submission = new Submission();

  @Parameters(
      index = "0",
      paramLabel = "SOURCE",
      description = "A folder that has this path on every worker.")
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

  @Override
  public Integer call() throws IOException {
    if (source.isEmpty()) {
      throw new IllegalArgumentException("SOURCE is empty. Write . for the working folder.");
    }
    String target = RoostPaths.normalize(path);
    Path root = Path.of(source).toAbsolutePath();
    List<Path> exclusions = exclusions(root.normalize());
    try (RoostClient client = connection.open()) {
      int workers = Workers.near(client.meta(), null).heads().size();
      if (workers == 0) {
        throw Workers.noneLive();
      }
      var order =
          new ImportJob.Order(
              root,
              target,
              workers,
              exclusions,
              UnfinishedFiles.below(root, exclusions),
              withPurged);
      // Refuses a file in the way. The workers make the folder, once they have seen the source.
      new Namespace(client.meta()).folderAt(target);
      JobSpec.Builder spec =
          JobSpec.newBuilder()
              .setName(NAME)
              .setJobClass(ImportJob.class.getName())
              .addAllArgs(order.toArgs())
              .setOutput(report)
              .setMaps(1)
              .setReduces(order.reduces())
              .setHasFinisher(true);
      return submission.run(client, spec.build(), List.of());
    }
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
            "Cannot exclude '%s': name a file or a folder inside %s".formatted(text, root));
      }
      exclusions.add(root.relativize(file));
    }
    return exclusions;
  }
}
