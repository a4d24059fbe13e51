package roost.scan.join;

import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.VariantId;

/** A record of an insertion or of the opposite deletion, and which of the two it is taken for. */
final class Indel {
  final Listing record;
  final String id;
  Alleles taken;

  /** Whether it and one other record are its batch's insertion and deletion. */
  boolean paired;

  private final Locus locus;
  private @Nullable Frequency longer;

  Indel(Listing record, Locus locus) {
    this.record = record;
    this.locus = locus;
    id = locus.idOf(record);
    taken = written();
  }

  Alleles written() {
    return record.layout().alleles();
  }

  long batch() {
    return record.batch();
  }

  boolean isCertain() {
    return record.isCertain();
  }

  boolean isTurned() {
    return !taken.equals(written());
  }

  void turnRound() {
    taken = taken.turnedRound();
  }

  List<String> names() {
    return id.equals(VariantId.NONE) ? List.of() : VariantId.names(id);
  }

  /** That of the longer allele, which no order of the alleles changes. */
  Frequency frequency() {
    if (longer == null) {
      longer = frequencyBeside(this);
    }
    return longer;
  }

  /** Among the samples that the other calls too, if they have one list. */
  Frequency frequencyBeside(Indel other) {
    Frequency alt =
        locus.frequencyOf(record, other.record.list() == record.list() ? other.record : record);
    return written().isInsertion() ? alt : alt.ofOtherAllele();
  }

  static Frequency frequencyOf(List<Indel> records) {
    return records.stream().map(Indel::frequency).reduce(Frequency.NONE, Frequency::plus);
  }
}
