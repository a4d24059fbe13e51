# Records without ALT gave samples genotypes that they lack

Found by an independent model tester (`clients9`), with a generator of honest batches of one true cohort.

**How it showed.** False hits, such as P = 5e-11 for 0.43, in three ways. A batch with `G>C` and `C .`, both with `PR`, was 0/0 in another's `C>G`.
PLINK's `CA .` was 0/0 at `C>CA` once any batch had `CA .` without `PR`. And `C .` was 0/0 at PLINK's `C>CA`, which is how it writes a common deletion.

**Cause.** A record without ALT counted wherever its REF fitted, with exceptions added one by one, and one of them judged all batches together.

**Fix.** Every such record passes through `Joining.addReference`, which leaves missing the samples that may have the variant's ALT. The exception for padded REFs is gone.

**Test.** `VariantIdentityTest.noAltDoesNotCountWhereItsBatchMayHaveTheAlt` and the three after it.

**Cost.** An indel that only PLINK's batches list mostly lacks the batches without carriers.
Where a repeat has both an insertion and a deletion of the same bases, PLINK's record of one can still join the other: the files don't say which it is.
