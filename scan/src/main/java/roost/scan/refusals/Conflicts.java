package roost.scan.refusals;

import java.io.IOException;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.stream.Stream;
import roost.api.BadInputException;
import roost.api.FileId;
import roost.api.TaskContext;
import roost.scan.join.BatchEvidence;
import roost.scan.join.ShiftedIndels;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * The faults that show only when files are joined. Reducers find them and the finisher names them,
 * so that one run names them all.
 */
public final class Conflicts {
  private final FileFindings countedTwice = new FileFindings();
  private final FileFindings gvcfs = new FileFindings();
  private final FileFindings sharedDosages = new FileFindings();
  private final ShiftedIndels shifted = new ShiftedIndels();
  private final BatchEvidence evidence;

  /** For one of so many tasks. */
  public Conflicts(int tasks) {
    evidence = new BatchEvidence(tasks);
  }

  public BatchEvidence evidence() {
    return evidence;
  }

  public ShiftedIndels shifted() {
    return shifted;
  }

  /** Two files hold one usable sample and variant, and differ in their samples or calls. */
  public void addCountedTwice(FileId one, FileId other, Supplier<String> example) {
    countedTwice.add(Stream.of(one, other), example);
  }

  /** A file has only a gVCF's reference calls where another batch has a variant. */
  public void addGvcf(FileId file, Supplier<String> example) {
    gvcfs.add(Stream.of(file), example);
  }

  /** A file gives two ALTs the same dosages, which aren't those of their calls. */
  public void addSharedDosages(FileId file, Supplier<String> example) {
    sharedDosages.add(Stream.of(file), example);
  }

  /** Whether no fault is certain yet. The evidence is judged only at the end. */
  public boolean isEmpty() {
    return countedTwice.isEmpty() && gvcfs.isEmpty() && sharedDosages.isEmpty();
  }

  public void write(ByteWriter out) {
    countedTwice.write(out);
    gvcfs.write(out);
    sharedDosages.write(out);
    shifted.write(out);
    evidence.write(out);
  }

  public void addWritten(ByteReader in) {
    countedTwice.addWritten(in);
    gvcfs.addWritten(in);
    sharedDosages.addWritten(in);
    shifted.addWritten(in);
    evidence.addWritten(in);
  }

  /**
   * Names all faults in one refusal.
   *
   * @param compareBatches false if an earlier stage has done so, with more evidence
   */
  public void refuseAny(TaskContext context, boolean compareBatches) throws IOException {
    StringJoiner faults = new StringJoiner("\n");
    if (!gvcfs.isEmpty()) {
      faults.add(
          "Samples without a variant would count as missing, in %s with a gVCF's reference records. First joint-call the gVCFs, or use --exclude, then scan again.%s"
              .formatted(gvcfs.count("file"), gvcfs.lines(context)));
    }
    if (!sharedDosages.isEmpty()) {
      faults.add(
          "Two ALTs have the same dosages and unlike calls, so a tool such as bcftools norm seems to have split them and left DS as it was. Correct the dosages, or scan without --dosage."
              + sharedDosages.lines(context));
    }
    if (!countedTwice.isEmpty()) {
      faults.add(
          "Samples would be counted twice, in %s of files whose samples or calls differ. Remove the sample or the variant from one file of each, or use --exclude, then scan again.%s"
              .formatted(countedTwice.count("pair"), countedTwice.lines(context)));
    }
    if (!shifted.pairs().isEmpty()) {
      faults.add(
          "Batches seem to align an indel differently, so it would get two rows, each without the other's samples. To left-align and join them, give --fasta a reference genome that has these contigs, then scan again. Among the pairs are:\n  "
              + String.join("\n  ", shifted.pairs()));
    }
    if (compareBatches) {
      addStrandsAndBuilds(faults, context);
    }
    if (evidence.showsSamplesCalledAlone()) {
      faults.add(
          "The files of one person each list different sites, mostly those where that person has a variant. Samples without a variant would count as missing. First joint-call the samples, then scan again.");
    }
    if (faults.length() > 0) {
      throw new BadInputException(faults.toString());
    }
  }

  private void addStrandsAndBuilds(StringJoiner faults, TaskContext context) throws IOException {
    FileFindings otherStrand = new FileFindings();
    evidence.findOtherStrands((file, snps) -> otherStrand.add(Stream.of(file), () -> snps));
    FileFindings unconfirmed = new FileFindings();
    evidence.findUnconfirmedStrands((file, snp) -> unconfirmed.add(Stream.of(file), () -> snp));
    if (!otherStrand.isEmpty()) {
      faults.add(
          "A batch seems to be on the other strand, or on another genome build. Its SNPs would get rows of their own, or be joined the wrong way round. Put it on the reference's forward strand, or use --exclude, then scan again."
              + otherStrand.lines(context));
    } else if (!unconfirmed.isEmpty()) {
      faults.add(
          "A batch with provisional REF alleles (PR) shares an A/T or C/G SNP with another, and the SNPs nearby don't show that they are on the same strand. Scan a wider --region."
              + unconfirmed.lines(context));
    }
    FileFindings flipped = new FileFindings();
    evidence.findFlippedPalindromes((file, snps) -> flipped.add(Stream.of(file), () -> snps));
    if (otherStrand.isEmpty() && !flipped.isEmpty()) {
      faults.add(
          "A batch seems to be on the other strand at A/T and C/G SNPs, as when only its other SNPs were flipped. They would be joined the wrong way round. Flip them by the array's strand file, or take them out of that batch, then scan again."
              + flipped.lines(context));
    }
    FileFindings swapped = new FileFindings();
    evidence.findSwappedAlleles((file, snps) -> swapped.add(Stream.of(file), () -> snps));
    if (!swapped.isEmpty()) {
      faults.add(
          "Batches disagree on which allele is REF, so those variants would get two rows with opposite signs. If --ref-first or --ref-last fits only some of the BGEN files, leave it out, and give --fasta. Otherwise correct the batch that is wrong, or use --exclude, then scan again."
              + swapped.lines(context));
    }
    FileFindings otherBuild = new FileFindings();
    evidence.findOtherBuilds((file, snp) -> otherBuild.add(Stream.of(file), () -> snp));
    if (!otherBuild.isEmpty()) {
      faults.add(
          "Two batches have many of the same rsIDs at other places, so they seem to be on two genome builds, or to name their contigs differently. Lift one over or rename its contigs, or use --exclude, then scan again."
              + otherBuild.lines(context));
    }
  }
}
