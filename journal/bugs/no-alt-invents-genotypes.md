# Records without ALT gave samples genotypes that they lack

Found by an independent model tester (`clients9`), with a generator of honest batches of one true cohort.

**How it showed.** False hits, such as P = 5e-11 for 0.43, in two ways. A batch with `G>C` and `C .`, both with `PR`, was 0/0 in another's `C>G`.
PLINK's `CA .` was 0/0 at `C>CA` once any batch had `CA .` without `PR`.

**Cause.** A record without ALT counted wherever its REF fitted, with exceptions added one by one, and one of them judged all batches together.

**Fix.** Every such record passes through `Joining.addReference`, which leaves missing a batch that may have the variant's ALT. A padded REF counts only in records without `PR`.

**Undone.** The generator also showed `C .` counted as 0/0 at PLINK's `C>CA` where that was a common deletion turned round, and `d290ecd1` left such batches missing at every indel that only `PR` records have.
That broke the stated rule in the usual case, a rare insertion among PLINK's batches, and lost its non-carriers. The wrong case needs a deletion that most of one batch has and that another's caller does not list at all.
Both cases give the same files, so no rule and no test can tell them apart. It stays a known issue, with that of a repeat that has both an insertion and a deletion.

**Tests.** `VariantIdentityTest.noAltDoesNotCountWhereItsBatchMayHaveTheAlt` and the two after it.

**Cost.** None.
