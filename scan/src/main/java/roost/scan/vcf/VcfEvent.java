package roost.scan.vcf;

import roost.api.Split;

/** What a split of a VCF file holds, in a form that no table or phenotype bears on. */
public sealed interface VcfEvent permits VcfEvent.Start, Variant, VcfEvent.End {
  /** Comes before any variant, and always if the split starts a file that isn't empty. */
  record Start(Split split, VcfHeader header) implements VcfEvent {}

  /** Comes last, with the split's counts. */
  record End(long records, long halfCalls, long polyploidCalls) implements VcfEvent {}
}
