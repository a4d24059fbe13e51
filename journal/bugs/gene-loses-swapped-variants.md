# Genes and lists lost variants whose REF was a guess

**Found by** an independent tester (a model).

**How it showed.** With a BGEN as PLINK 2 writes it by default, a gene had 10 of its 20 variants, and the summary said 20. `--extract` missed 23 of 60 SNPs of a `.bed`, and counted nothing.

**Cause.** The gene test counted the printed ALT, which was the common allele, and dropped the variant as too common. Names were compared only with the printed order of the alleles.

**Fix.** A name also matches a provisional SNP turned round. The test counts the allele that the name gives as ALT, or else the rarer. Every listed variant that is in no row is counted by reason, and so are the names of `--extract` that match nothing.

**Test.** `NamesOfVariantsTest.aProvisionalRefMayBeTheAlleleThatIsMeant`, `aTurnedNameCountsNoThirdAllele` and `eachListedVariantInNoMaskIsCountedWithItsReason`.

**Cost.** A provisional variant that a set names by a plain ID is decoded twice. Not measured.
