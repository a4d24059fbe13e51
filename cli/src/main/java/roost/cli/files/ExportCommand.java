package roost.cli.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.Connection;
import roost.client.RoostClient;
import roost.client.tree.LocalDraft;
import roost.scan.export.TableExport;
import roost.scan.export.TableExport.Part;
import roost.scan.export.TableExport.Tally;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** {@code roost export}. */
@Command(
    name = "export",
    description = {
      "Save a phenotype's table from a scan as one local bgzip file, which tabix can index.",
      "Never overwrites."
    },
    footer = {
      "%nExample:",
      "  roost export /results/HEIGHT height.tsv.gz",
      "  tabix -S1 -s1 -b2 -e2 height.tsv.gz"
    })
public final class ExportCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Parameters(index = "0", paramLabel = "PATH", description = "The folder of the table's parts.")
  String path = "";

  @Parameters(index = "1", paramLabel = "LOCAL", description = "The new file.")
  String local = "";

  @Option(
      names = "--ssf",
      description = "Write GWAS-SSF's columns. Rows that it can't hold are left out, and counted.")
  boolean ssf;

  @Override
  public Integer call() throws IOException {
    Path file = LocalPaths.of(local);
    Path folder = file.toAbsolutePath().resolveSibling("");
    if (Files.exists(file, NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(local);
    }
    if (!Files.isDirectory(folder)) {
      throw new NoSuchFileException(folder.toString());
    }
    Path draft = folder.resolve(".roost-" + UUID.randomUUID());
    draft.toFile().deleteOnExit();
    Tally tally;
    try (RoostClient client = connection.open();
        OutputStream out = Files.newOutputStream(draft, CREATE_NEW)) {
      List<Part> parts = parts(client);
      tally = ssf ? TableExport.asSsf(parts, out) : TableExport.asScanned(parts, out);
    }
    LocalDraft.publishDurably(draft, file);
    System.err.printf("Wrote %,d rows to %s.%n", tally.rows(), file);
    tally.leftOut().forEach((why, rows) -> System.err.printf("Left out %,d: %s.%n", rows, why));
    return 0;
  }

  private List<Part> parts(RoostClient client) throws IOException {
    if (!client.stat(path).folder()) {
      throw new RoostException(
          ErrorCode.INVALID, path + " is a file. Name the folder that holds all of the parts.");
    }
    return Parts.of(client, path).stream().<Part>map(part -> part::open).toList();
  }
}
