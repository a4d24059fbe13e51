# A PLINK batch that was all G was missing for A>T

Found by the project's own review.

**How it showed.** `G .` with PR counted for A>G, but not for A>T at the same site.

**Cause.** Once turned round, it was no longer shared out as a record without ALT.

**Fix.** It counts as no copies for the other variants with that REF.

**Test.** `VariantIdentityTest.aProvisionalBatchWithOneAlleleLacksTheSitesOthers`. **Cost.** None known.
