package roost.scan.join;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import roost.api.Bytes;
import roost.api.FileId;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.LocusKey;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * What shows whether batches fit together. Reducers collect it, and the finisher judges the sum.
 */
public final class BatchEvidence {
  private final Strands strands = new Strands();
  private final LoneSamples loneSamples = new LoneSamples();
  private final Builds builds;

  /** For one of so many tasks. */
  public BatchEvidence(int tasks) {
    builds = new Builds(tasks);
  }

  /** Takes a position before it is joined. */
  public void compare(Bytes key, Locus locus, Batches batches) {
    if (batches.count() > 1) {
      strands.compare(locus.records(), shownAt(key));
      strands.comparePalindromes(locus, shownAt(key));
      builds.compare(locus, LocusKey.contig(key), batches.count(), shownAt(key));
    }
  }

  /** The same, for one that --region tests. */
  public void demandStrand(Bytes key, Locus locus) {
    if (locus.hasProvisional()) {
      strands.demandEvidence(locus.records(), shownAt(key));
    }
  }

  private static Function<Alleles, String> shownAt(Bytes key) {
    return alleles -> LocusKey.shown(key) + " " + alleles;
  }

  /** Takes each of its variants afterwards. */
  public void addJoined(Bytes key, List<Listing> records, Locus locus, Batches batches) {
    loneSamples.add(key, records, locus, batches);
  }

  public void write(ByteWriter out) {
    strands.write(out);
    builds.write(out);
    loneSamples.write(out);
  }

  public void addWritten(ByteReader in) {
    strands.addWritten(in);
    builds.addWritten(in);
    loneSamples.addWritten(in);
  }

  public void findOtherStrands(BiConsumer<FileId, String> findings) {
    strands.judge(findings);
  }

  public void findFlippedPalindromes(BiConsumer<FileId, String> findings) {
    strands.judgePalindromes(findings);
  }

  public void findSwappedAlleles(BiConsumer<FileId, String> findings) {
    strands.judgeOrder(findings);
  }

  public void findUnconfirmedStrands(BiConsumer<FileId, String> findings) {
    strands.findUnconfirmed(findings);
  }

  public void findOtherBuilds(BiConsumer<FileId, String> findings) {
    builds.judge(findings);
  }

  public boolean showsSamplesCalledAlone() {
    return loneSamples.wereCalledAlone();
  }

  /** Whether these few positions leave no reason to compare the others. */
  public boolean showsAgreement(Batches batches) {
    return batches.count() <= 1 || (strands.areConfirmed() && builds.areConfirmed(batches.count()));
  }
}
