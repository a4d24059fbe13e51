package roost.scan.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import roost.api.FileId;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Piece;
import roost.scan.genotype.PieceCalls;
import roost.scan.genotype.WholePiece;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.Alleles;
import roost.scan.vcf.DosageCheck;

/**
 * Finds ALTs that a tool has split from one record, giving each the same dosages. A map compares
 * only those that it reads itself. See journal/dosages-and-calls.md. It is reused.
 */
public final class SharedDosages {
  /** Equal dosages have these alike, which spares other records their decoding. */
  private record Outline(FileId file, int carriers) {}

  private final Piece piece = new Piece();
  private final WholePiece[] dosages = {new WholePiece(), new WholePiece()};
  private final PieceCalls[] calls = {new PieceCalls(), new PieceCalls()};

  /** Takes a position before it is joined. */
  public void find(Locus locus, BiConsumer<FileId, Alleles> findings) {
    if (locus.records().size() < 2) {
      return;
    }
    Map<Outline, List<Listing>> alike = new HashMap<>();
    for (Map.Entry<Alleles, List<Listing>> variant : locus.records().entrySet()) {
      for (Listing record : Locus.withoutRepeats(variant.getValue())) {
        int carriers = dosagesIn(record, locus);
        if (carriers > 0) {
          List<Listing> earlier =
              alike.computeIfAbsent(new Outline(record.file(), carriers), _ -> new ArrayList<>());
          if (earlier.stream().anyMatch(other -> share(record, other, locus))) {
            findings.accept(record.file(), variant.getKey());
          }
          earlier.add(record);
        }
      }
    }
  }

  private int dosagesIn(Listing record, Locus locus) {
    return locus.hasDosages(record)
        ? piece.mostCopies(locus.genotypes(record), locus.samplesOf(record))
        : 0;
  }

  private boolean share(Listing one, Listing other, Locus locus) {
    int samples = locus.samplesOf(one);
    Genotypes first = dosages[0].read(locus.genotypes(one), samples);
    Genotypes second = dosages[1].read(locus.genotypes(other), samples);
    if (!Arrays.equals(first.useDosages(), 0, samples, second.useDosages(), 0, samples)) {
      return false;
    }
    long[] inFirst = calls[0].read(locus.genotypes(one), samples).carriers();
    long[] inSecond = calls[1].read(locus.genotypes(other), samples).carriers();
    long[] judged = new long[first.words()];
    Arrays.setAll(judged, word -> ~(calls[0].unknown()[word] | calls[1].unknown()[word]));
    return DosageCheck.missEachOther(first, judged, inFirst, inSecond);
  }
}
