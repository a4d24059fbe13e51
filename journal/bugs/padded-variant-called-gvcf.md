# A padded variant passed for a gVCF, and a failed gVCF record did not

Found by an independent model tester (`runners7`). Both came with the fix for [gVCFs with a record for each base](gvcf-for-each-base.md).

**How it showed.** A joint-called `CA CG,<NON_REF>` beside another batch's SNP was refused. With `--pass-only`, a gVCF whose reference records fail FILTER was scanned, and variants were tested among their carriers alone.

**Cause.** `Locus.onlyReference` saw only the records that passed and stayed at their position. The SNP's shortest form moves on, and leaves `<NON_REF>` behind.

**Fix.** A batch also lists the variants that it wrote at a position, which their traces show. A failed record now leaves a trace too, and its `<NON_REF>` counts like any other.

**Test.** `VariantIdentityTest.aPaddedVariantBesideAnyOtherAlleleIsNoGvcf` and `aGvcfIsRefusedThoughItsReferenceRecordsFail`. **Cost.** Kept output is made again once.
