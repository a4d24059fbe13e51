package roost.scan.vcf;

import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.FileId;
import roost.scan.genome.Fasta;

/** What the user says about REF, beyond what the files do. */
public record RefSource(InBgen inBgen, @Nullable Fasta fasta) {
  public static final RefSource FILES = new RefSource(InBgen.UNKNOWN, null);

  /** Which of a BGEN's alleles is REF. */
  public enum InBgen {
    UNKNOWN,
    FIRST,
    LAST;

    /** Only if it is known. */
    public String option() {
      return this == FIRST ? "--ref-first" : "--ref-last";
    }

    public static InBgen of(boolean first, boolean last) {
      if (first && last) {
        throw new IllegalArgumentException("Give --ref-first or --ref-last, not both.");
      }
      return first ? FIRST : last ? LAST : UNKNOWN;
    }
  }

  /** None by default. */
  List<String> toArgs() {
    if (fasta == null) {
      return inBgen == InBgen.UNKNOWN ? List.of() : List.of(inBgen.name());
    }
    return List.of(
        inBgen.name(),
        Long.toString(fasta.id().block()),
        Long.toString(fasta.id().offset()),
        Integer.toString(fasta.checksum()),
        fasta.path());
  }

  static RefSource fromArgs(List<String> args) {
    InBgen inBgen = args.isEmpty() ? InBgen.UNKNOWN : InBgen.valueOf(args.getFirst());
    if (args.size() <= 1) {
      return new RefSource(inBgen, null);
    }
    FileId id = new FileId(Long.parseLong(args.get(1)), Long.parseLong(args.get(2)));
    return new RefSource(inBgen, new Fasta(args.get(4), id, Integer.parseInt(args.get(3))));
  }
}
