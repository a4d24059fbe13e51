package roost.cli.jobs;

import static roost.cli.options.Usage.refuseIf;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.api.FileId;
import roost.client.RoostClient;
import roost.client.cluster.RoostPaths;
import roost.scan.genome.Fasta;
import roost.scan.vcf.RefSource;
import roost.wire.RoostException;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;

/** The options that say which allele is REF. */
final class RefChoices {
  /** Workers of earlier formats would pass over these options. */
  private static final int SINCE_FORMAT = 7;

  @Option(
      names = "--fasta",
      paramLabel = "PATH",
      description = "Check REF against this reference genome in Roost, and left-align indels.")
  @Nullable String path;

  @Option(names = "--ref-first", description = "A BGEN's first allele is REF, as in UK Biobank.")
  boolean first;

  @Option(
      names = "--ref-last",
      description = "A BGEN's last allele is REF, as PLINK 2 writes by default.")
  boolean last;

  private @Nullable Fasta fasta;

  /** Finds the reference genome, and has the job pin it. */
  void pin(RoostClient client, JobOptions job) throws IOException {
    if (path != null || first || last) {
      requireFormat(client, "--fasta, --ref-first and --ref-last work");
    }
    if (path != null) {
      String file = RoostPaths.normalize(path);
      FileData data = client.dataOf(file);
      refuseIf(data.getSize() == 0, file + " is empty. Give --fasta the reference genome");
      Extent start = data.getExtents(0);
      fasta = new Fasta(file, new FileId(start.getBlock(), start.getOffset()), data.getCrc32C());
      job.pin(file);
    }
  }

  static void requireFormat(RoostClient client, String whatWorks) throws IOException {
    if (client.meta().call(UpgradeMethods.STATE, Empty.getDefaultInstance()).getActiveFormat()
        < SINCE_FORMAT) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE, whatWorks + " once an admin has run roost upgrade finish.");
    }
  }

  /** It has the reference genome only after {@link #pin}. */
  RefSource source() {
    return new RefSource(RefSource.InBgen.of(first, last), fasta);
  }
}
