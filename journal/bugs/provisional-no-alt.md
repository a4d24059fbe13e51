# A PLINK batch that was all homozygous for ALT was left out

Found by an independent model tester (`inputs`).

**How it showed.** `G .` with PR got an NA row of its own beside A>G. By the same rule, `A .` beside AT>A was lost too.

**Cause.** Only records with two alleles were turned round.

**Fix.** `Joining` turns it round if exactly one vouched variant has its allele as ALT, and none as REF. A record without ALT or PR also vouches for its base.

**Test.** `VariantIdentityTest.aProvisionalRecordWithNoAltMayBeHomozygousForAlt` and `aRecordWithNoAltVouchesForItsRef`. **Cost.** None known.
